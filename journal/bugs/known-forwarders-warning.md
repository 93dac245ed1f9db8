# known-forwarders-warning: honest replicas were warned of as forwarders of entries with no effect

## How it showed

While a large market was funded, honest replicas warned eleven times that a peer `has forwarded too many entries that have had no effect`.

## Cause

A peer pays for an entry when it forwards it, and is repaid when a block applies it. So the allowance also runs out when 3 MB of good rows are waiting for their blocks. The refusal is right, since it is flow control, but the warning took it for misconduct.

## Fix

A spent allowance can never show who is at fault, so it accuses nobody. The log says at level `INFO` what is happening, and `korvane_refused_forwards` still counts it.

## Tests

`TestAPeerIsNotAccusedOfForwardingTooMuch` got the warning for entries that were still waiting. The funding of the large market was not run again.

## Cost

A Byzantine forwarder shows only in the metric and in that line.

## The attempt to break it

By reading only. A second reader checked that the allowance, the refusal and the metric are as they were, that the line still comes at most once in an interval for each peer, and that no document or alert looks for the old words. Nothing was found.

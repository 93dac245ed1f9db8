# peers-5: a stranger took three cores with TLS key updates

## How it showed

Four connections to the API, with no auth token, put fifteen key updates before each byte. They took 3.0 cores, where a port's ration is a quarter of one.

## Cause

Only the plain text was metered, and a key update brings none. The links between nodes were metered in the same way.

## Fix

`overhead.Server` and `overhead.Client` follow the records below TLS by their headers. Whatever the records held that did not come out as plain text is charged as key updates, at 25 µs each.
The API, and the peer port until a peer is known, charge the turnstile. A link charges its peer's budget for that lane, whichever side dialled.

## Tests

`TestKeyUpdatesOnAConnectionToTheAPIAreRationed`, the first case, printed "one address with no auth token took 3.1 cores". `TestRecordsThatBringNoPlainTextAreCharged` checks the sums however the bytes are split,
and `TestPlainTextIsNotChargedBelowTLS` that honest traffic pays nothing more.

## Cost

A client that pads its TLS records is charged up to 25 µs for each. No format changed.

## The attempt to break it

By reading only. A second reader tried several key updates in one record, which would be charged as one, but crypto/tls refuses that. Plain text in the same read does not hide an update, since the sum is exact, and empty records are charged.
Nothing was found.

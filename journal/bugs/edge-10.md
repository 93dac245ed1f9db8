# edge-10: a side that was refused for good could be stripped of unsigned fields, and then settled

## How it showed

A member sent a side with `hold` set, and was told `BAD_MODIFICATION`, which is final. Anybody who had seen the row could clear the field. The row was then good, and it matched and settled.

## Cause

`replaces`, `hold` and `urgent` were signed only if `modify` was set. Likewise `withdraw` was not signed in a modification.

## Fix

The byte after the tolerance is a set of flags, and the encoding has every field that is set. PROTOCOL.md tells other clients to sign in the same way.

## Tests

`TestEveryFieldOfAOneSidedRowIsSigned` changes each field of each kind of row. It printed `a seller's side has the same digest with another Hold`, and the like. The first case, on real processes, now ends with the stripped row refused and nothing matched.

## Cost

Signed bytes change only for rows that are refused in any case. The vectors have one such row more.

## The attempt to break it

A second reader went through every field of a row, by reading, for one that can be cleared without changing the digest: `cancel` beside `modify` or `withdraw`, the venue, the shape, the timing, the first cycle, and a side's fields without a sender. Each is in the signed bytes or picks the label. Nothing was found.

# ops-1: a handover stopped a ledger if the old holder was reached under `[peers]`

## How it showed

A replica that had moved was reached at an address under `[peers]`. Its seat was handed over while another replica was down. The log never ordered the handover, and all settlement stopped.

## Cause

Peers dialled the outgoing validator only at the roster's address. An address under `[peers]` stands for the seat, so during a handover it may be the old holder's or the new one's.

## Fix

A link can have a second address, and its dialer tries the two in turn. The pinned key shows which is right. The outgoing validator has the roster's address and the one under `[peers]`.
The runbook now says not to correct `[peers]` before the old node has exited.

## Tests

`TestANodeThatIsReachedUnderPeersCanHandOverItsSeat` is the case that first showed it, on real processes. Before the fix it printed `gave up waiting for the old reserve/1 to stop`.
`TestAPeerIsFoundAtEitherOfTwoAddresses` has another key answer at either address.

## Cost

A wrong key at the first address that is tried delays the link to an outgoing validator by about a second. No format changed.

## The attempt to break it

By reading: `[peers]` pointed at the old holder, at the new one and at neither, and a stranger at either address. The pinned key sorts those out.
After the old node has exited, a peer still dials the newcomer only at its address under `[peers]`. So the newcomer is out of reach until the operator has corrected that, which is the runbook's next step, and a ledger with another replica down waits for it. A test later showed that, and it is [ops-stale-peers](ops-stale-peers.md).

# The independent check, after venues, locks, dates, sides and holds

[The check](../../test/independent/README.md) was extended from the documents and the API's schema, by somebody who wrote none of the service. Its README lists what it
holds and what it cannot see. Every run had four cores of a busy host for all the nodes and the checker, and two authorities with wrong clocks.

| commit of the service | the checker also had | seed, rate | faults | obligations | cycles, amendments, handovers | verdict |
| --- | --- | --- | --- | --- | --- | --- |
| 45ad94e, or a few later | venues | 1, 100 a second, some workers | the 9 of the short run | 14,837 | 148, 36, 3 | No promise was broken, and every doctored record was caught. |
| 9958bb7 | venues | 4001, 200 a second, no workers | all 21 kinds, in 6 m 43 s | 70,754 | 316, 83, 3 | **V6 was broken.** See below. |
| 47a1e2e | dates | 4002, 150 a second, a worker each, `-midnight 2m` | 18 of 25 kinds, in 11 minutes | not counted | not counted | No verdict. It was stopped by hand. |
| 5f801fd | dates, sides | 4003, 100 a second, `-basic -midnight 50s` | 8 | not counted | not counted | No verdict. The last reads could not finish. |
| 5f801fd | dates, sides | 4003, 100 a second, `-basic -midnight 35s` | 6, with no handover | 5,313 | 68, 17, 0 | No promise was broken. |
| 34872ff | dates, sides | 1, 100 a second, some workers | the 9 of the short run | 14,122 | 141, 37, 3 | No promise was broken, and every doctored record was caught. |
| edc3293 | dates, sides, holds | 1, 100 a second, some workers | the 9 of the short run | 18,144 | 178, 36, 3 | No promise was broken. Only the doctored records of sides and holds, and two others, were judged again, and all were caught. |
| a78c532 | dates, sides, holds | 4004, 100 a second, `-basic -midnight 40s` | 11, with no handover | 8,713 | 82, 27, 0 | No promise was broken. |

The runs from 5f801fd on had the fix of V6 on top. Seed 4001 was not run again after it.

The two runs without a verdict had a fault of the checker's. With `-midnight`, a seat's new holder started with the host's own clock, 30 to 50 minutes from the others', and refused every
auth token. Such runs now replace no node. The run with a worker each also had 22 processes on its four cores, which were full.

In the run across midnight with seed 4003, 11 obligations waited, fell due and settled, and 9 were rejected by the last cycle of their last day.

## What was found

- **A venue could pass its limit.** Operators approve that a venue saves "at most" so many obligations in a cycle. With a limit of 33, each of two shards saved 17, because a
  shard's part was rounded up. With 256 shards that is up to 255 too many. The part is now rounded down, but is at least one, and
  `TestTheShardsPartsOfAVenuesLimitAddUpToNoMoreThanTheLimit` failed before that change. The service's code was read to find this cause. A member's obligation limit
  is still rounded up, and PROTOCOL.md now says so. No run reaches it.
- **An authority that lags refuses a mandate whose turn has come**, as `BAD_MANDATE_NUMBER`, while another has it taken. That happened 28 times with seed 4001. PROTOCOL.md said
  that such a refusal "cannot make three", and now says that it can. The SDK's calls that give and revoke a mandate read the number and try again. `SubmitMandates` passes the refusal on.
- **Gaps in PROTOCOL.md**, now filled: the encoding of a bundle's omissions; that a cancellation is no part of a bundle; that the face limit does not judge a purchase; and that either reason
  may be given when a trade is both over a mandate and cancelled or barred in its first cycle.

## What others had changed in the checker since 8bb458b

Three commits touched it, and none made it looser. Two changed only decoding. The third made `WAITING_FOR_LOCK` no answer, as the protocol says, and no longer excuses a
refusal by the next cycle's lock, which is stricter. It left two gaps, now closed: the load did not send a waiting row again, and no rule judged a refused reservation.

## After the last change to the service

Each run had ten cores, and every kind of fault and of row.

| commit | flags | faults | obligations | cycles, amendments, handovers | verdict |
| --- | --- | --- | --- | --- | --- |
| ecc25dd | `-seed 3003 -rate 400 -workers 1` | 34 | 149,566 | 362, 125, 4 | P1, P3 and P4 reported broken, by a fault of the check's client |
| ecc25dd | `-seed 4001 -rate 200 -duration 3m` | 29 | 57,769 | 184, 94, 4 | P1 and P4, by the same fault |
| a1ae0ba | the first again | | | | Stopped before its verdict, because the first repair of the client was too lax. |
| 22a9da5 | `-seed 3003 -rate 400 -workers 1` | 35 | 152,681 | 364, 136, 5 | No promise was broken. |
| 22a9da5 | `-seed 4001 -rate 200 -duration 3m` | 29 | 54,486 | 173, 89, 4 | No promise was broken. |
| 22a9da5 | `-seed 4005 -rate 200 -midnight 2m` | 51 | 79,774 | 393, 144, 0 | No promise was broken. |

Seven sides without a trade id had been left unmatched by one trade, and were rightly matched later by another trade's side with the same terms. The client never asked about them again,
so the judge took them for unmatched. A second reader traced every failure of both records to those seven, and found that each was matched once, oldest first, with a side that agreed.
[The list of changed tests](13-changed-tests.md) has the repair.

## Not covered

The README lists what the check leaves out, which includes urgent marks, fail charges, the limits on sides and on dated obligations, retention, and the shares of flow control.

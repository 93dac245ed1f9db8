# sdk-funding-misses-a-reservation: funding could count as free what the member had just pledged

## How it showed

By reading, and then by a test with set answers. Three replicas sign the receipt of a reservation, and the member is told that it is held. One of the three then reports the version before it, and the fourth replica lags.
A funding read through the same handle counted 24 as free, where 5 were. A member who deposited what it asked for was short, though B3 says that the read counts all that was acknowledged through the handle.

## Cause

A reservation's result has no version. Funding read no older than the second highest of three replicas' versions, and the liar and the one that lagged made that the older one.

## Fix

`CatchUp`, with which funding begins, takes the highest version of some three replicas. Any three include an honest signer of the receipt, and a replica reports a block as applied before it signs for it.
A liar could name a version that never comes, so the SDK goes on asking until a second replica has reached it, or the fourth has given a lower one.

This holds for any handle, so also for `korvane funding` after `korvane reserve`.

## Tests

client: `TestFundingCountsAReservationThatWasJustAnswered` failed in 10 runs of 10 without the fix. `TestOneReplicaCannotKeepAHandleFromCatchingUp` guards the new wait.

## Cost

When the first three replicas differ, a funding read asks once more, and a silent fourth replica then costs it one timeout. It now waits while one replica is down and another names a future version.
That is fewer than the three honest replicas that progress needs, and the client cannot tell it from the case above. No format and no signed bytes changed.

## The same mistake elsewhere

These are by reading. The reads that do not always show it may lag, as the promises have always said, and were left so.

| after | read | shows it? |
| --- | --- | --- |
| a ledger transaction | positions or funding, through the same handle | Yes. Its result has a version. |
| a reservation, a draw or a release | funding, or positions after `CatchUp` | Yes, with this fix. |
| a reservation, a draw or a release | positions without `CatchUp` | Not always. To be sure takes three replicas, and this read needs only two. |
| a reservation, a draw or a release | its state, or the list of reservations | Not always. Two liars and an authority that lags can give those of a moment before. A reservation that a ledger has locked never reads as unknown. |
| a ledger transaction | positions or funding, through another handle | Not always. Two replicas answer a transaction, and only one of them need be honest. Funding does after `AwaitVersion`, and so after a command: see [sdk-funding-misses-a-transfer](sdk-funding-misses-a-transfer.md). |

## The attempt to break it

It held. The table's last row was a bug for the command line, and is fixed.

**By test.** In 551 calls of `CatchUp`, one fake replica of each ledger was silent, refused, or named past and future versions, while an honest one lagged and seats changed hands.
Every version included the receipt and was one that an honest replica had. The slowest call took 1.5 s for both ledgers, on a busy host.

**By reading.** Once all four replicas have answered, the version is always confirmed, so a liar can only be silent, which costs one timeout for each ledger.
A replica raises `applied` before it announces a receipt, and after a restart it is not `signing` until it has caught up. The council answers a request only once it has the receipt.
No fault test has a replica name a false version in `GetInfo`. The liars that the clerks meet fail that call, which counts as before. The tests of funding and the clerks passed.

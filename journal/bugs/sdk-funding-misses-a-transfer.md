# sdk-funding-misses-a-transfer: `korvane funding` could count on what `korvane transfer` had just paid away

## How it showed

On real processes, behind proxies that had two replicas lag and a third lie. `korvane transfer` paid 700 of a member's 1,000,000, and exited with 0.
`korvane funding` then said that the member held 1,000,000, and had nothing to fund for a purchase of that price. B3 says that a member who deposits what the read asks for is short of nothing.

## Cause

Two replicas answer a ledger transaction, and only one of them need be honest. The handle remembers the version, but each command has a new handle. The liar and the two that lagged were three replicas, and agreed on an older version.

## Fix

`Handle.AwaitVersion` returns once three replicas have applied a version. Any three then include an honest one of them, so [`CatchUp`](sdk-funding-misses-a-reservation.md) reaches that version through every handle.
`korvane transfer` and `korvane burn` wait for it before they report success. `korvane mint` does not, since a read that misses a deposit only asks for too much.

`SubmitTransactions` still takes two replicas' word. A program has its own handle, and one that uses several can call `AwaitVersion`.

## Tests

test/office: `TestACommandReportsAPaymentOnlyOnceThreeReplicasShowIt` failed for both commands without the fix. client: `TestAVersionIsAwaitedAtThreeReplicasAndNoMore` guards the wait.
In the case that first showed it, the transfer now exits with 5 for as long as the two replicas lag, and names its id for the repeat.

## Cost

The two commands make one more round of calls, and a silent replica can cost them one timeout. While only two of a ledger's replicas answer, they exit with 5 even for a payment that is applied. No format and no signed bytes changed.

## The attempt to break it

Only its author's, by [random liars](../runs/sixth-hunt.md#liars-at-mandates-ballots-and-holds-and-handovers-amid-a-call). Nothing was found within the fault budget.

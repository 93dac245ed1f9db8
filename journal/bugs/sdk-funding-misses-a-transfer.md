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

Its author's was by [random liars](../runs/sixth-hunt.md#liars-at-mandates-ballots-and-holds-and-handovers-amid-a-call). Nothing was found within the fault budget.

A second attempt found nothing either. By a throwaway test of both commands on real processes, with proxies that changed `GetInfo`:

- One replica reported version 0, the highest version or each in turn, or failed, sent junk, was silent or was slow. It did so in each of the four seats, while an honest one lagged for 1.5 s. All 28 payments exited with 0 within 2 s.
- While two replicas lagged, the timeout gave 5 and an interrupt gave 130, and both named the id. The repeat gave 0, and the amount had left once. `SHORTFALL` and `ID_REUSED` gave 3 without waiting.
- A lagging replica was replaced during the wait, and the command went on with its successor and exited with 0. The first draft of this case timed out, because all four replicas were behind the proxy, which drops the header that tells of a handover. It passed twice with one replica reached directly.

By reading:

- A result's version and `applied` are both block heights of the same log. `GetInfo` takes no auth token, so the issuer waits just as a member does. Neither command takes a file.
- The independent check's payer repeats under the named id after 5 or 130 until it has an answer, so an outage only delays it. The scripts that expect either command to succeed run it with every replica up, and the guide has neither.

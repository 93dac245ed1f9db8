# A fourteenth hunt: the gateway's journal, archive, accounts and credit

Somebody who wrote none of these read their code, and tried them as a firm on 15 nodes. The host was overloaded, so no time counts.

## Found

| find | how | state |
| --- | --- | --- |
| [A restarted gateway knows no accounts](../bugs/restarted-gateway-knows-no-accounts.md), and a hold from an outage misses its account | processes, and tests | fixed |
| [A loan lapses by an old timetable](../bugs/loan-lapses-by-old-timetable.md) | a test | fixed |
| [An old copy keeps limits that were replaced](../bugs/old-copy-keeps-replaced-limits.md) | processes, and a test | fixed |

## Held

- A payment that was repeated at a restored folder, at a second host and after archiving was paid once. Another under its reference was refused.
- A client's payment at a restored folder awaited approval, since the firm had used the day's sum at another host.
- A client's purchase was carried for lack of cash, though its firm had plenty.
- A borrower made 363 offers by hand in 130 s, with cycles of 6 s. The lender had two hosts, which were killed 18 times, paused 14 times, and put back to the first day's backup 14 times.
  41 loans opened and closed. With every open counted before its cycle's closes, at most the limit of 1,000.00 was lent. No offer that overvalued its collateral, by 0.4% or by far, was matched.

## Only read

The authorities' bounds on records, and that a firm gets only its own. Whoever has an account's key shares its firm's room, as the specification says, and so can push out the firm's records.
A client account that has its own gateway and moves to another firm leaves its records behind, so its older backups would lock. Neither was tried.

## Runs that did not end

The script for [effective-release-called-refused](../bugs/effective-release-called-refused.md) found no kill at the right moment, so it showed nothing.
Of five long tests of gateways after the fixes, three passed. The other two had not ended when the run's own limit of 250 s did, at a load of 500.
One of those, `TestAFolderThatCatchesUpTakesAReplayForARepeat`, had already failed: a repeat at the restored folder got `NOT_SEALED`, since its decision was taken back. That answer is safe.
The likely cause is that catching up took longer than the 2 s for which a decision waits. The same case passed when it was run alone, which does not clear it.

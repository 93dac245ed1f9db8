# sdk-watch-loses-seats: a watch of verdicts stopped listening to a seat for good

## How it showed

By reading, and then by tests. `WatchVerdicts` yielded nothing more, and gave no error, though three or four of the ledger's replicas were honest.

- Three replicas each sent one verdict of a distant cycle, one after another, and were honest afterwards.
- Two retired replicas kept their streams open and said nothing, and so did one Byzantine replica. The SDK knew of both handovers, and never asked the heirs, against R3 and R5.

## Cause

A watch reads nothing more from a replica until that replica's last report has been passed, which a false one never is. And it looked at whether a replica had retired only when that replica spoke, or its stream ended.

## Fix

An honest replica leaves no gaps, so a report that the next agreed verdict does not pass is false. That stream is ended, and opened again. Each second the watch also ends the streams of replicas that it knows to be retired.

## Tests

client: `TestAWatchListensAgainToAReplicaThatHasLied` and `TestAWatchTurnsFromRetiredReplicasToTheirHeirs` ran into their deadlines.
In one of ten runs without the fix the second passed, probably because the deadline ended the retired streams a moment before it ended the watch.

## Cost

A watch wakes once a second, in place of once in five. A replica that keeps lying has its stream opened again at most once for each verdict.

## The attempt to break it

The fix freed a liar's seat only at the next agreed verdict. If three replicas each sent one false report with no verdict between them, none could ever be agreed, though all were honest again.
`TestAWatchListensAgainThoughNoVerdictHasPassedTheLies` ran into its deadline. Now a replica whose report has waited 3 s for agreement is asked afresh. A report that waits only for a slow reader is left alone.
So a stream is also opened again every 3 s while its replica is the only one to report a verdict.

By reading, an honest replica is never taken to have left a gap, since its next report is read only once its last has been passed.

The test of retired replicas passed without the fix in 1 of 150 runs with a deadline of 7 s, and in none of 100 with 2 s, when the watch has no connection to the heirs yet. That fits the guess above, since nodes are told of a call's deadline.
Its context is now cancelled and has no deadline, so nothing but the watch can end the retired streams. It then failed without the fix in 150 of 150 runs.

A second attempt found one more fault, by reading and then by test. If an heir's first word was a refusal, the report of its retired predecessor passed for the heir's own, and one Byzantine replica could second it.
`TestAWatchDoesNotTakeARetiredReplicasReportForItsHeirs` believed that. A refusal now drops the seat's report. By reading, opening a stream again cannot starve an honest watch, since its report is kept meanwhile.

A third reader saw that test fail without its fix, and found nothing more by reading. A report and a refusal each replace all that the seat has said, under one lock, before anything is counted.

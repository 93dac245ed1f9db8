# 105. A block's time waits for the fourth reading when three disagree

## The problem

A statement's time was the median of the first three replicas' readings. If one replica was down and a second died between its vote and the block,
two of those could be taken after the outage. `TestAnOutageJustAfterACommitDoesNotMoveTheTimeOfFinality` showed a time that was an hour late.

## What the time means

Members believe two replicas, so they can see a block once two have applied it. That moment is the second earliest of the four readings.
In the bug the right answer was in the log all along: it came fourth, and was ignored.

## Options

Only the last was built. The others were rejected by reasoning, and have no figures.

| option | what is wrong with it |
| --- | --- |
| Each precommit carries its replica's clock, and the next block carries the deciding three. The review proposed this. | It trades late for early. If two replicas precommit and the third dies just before its own, the median is from before the outage, and the block is decided after it. That window is as wide as the bug's. A liar can still pair its own late vote with that of a replica which was paused. CometBFT also needs the median to rise with each block, which a clock that is set right would break. Votes would differ when signed again, every timed block would need a further block, and the audit would have to check votes. |
| Read the clock at the precommit, and order the readings as before. | It is early in the same way, and puts a sync before each precommit. |
| The proposer's clock, checked by the voters. | Wrong clocks could then stop a ledger, and a block that is proposed before an outage may be decided after it. |
| A replica marks the readings that it took while catching up. | One that was paused or cut off does not know that it is late. |
| Always wait for four readings. | Statements stop whenever a replica is down. |
| Wait for the fourth only if the two earliest are over 1 s apart, and for 10 s at most. | Chosen. |

Without the fourth, one early reading and two late ones may be an outage or a liar, and nothing tells them apart. The rule then gives the median if it can be at most 10 s late,
and otherwise leaves the time out, as statements already do after a recovery. A reading from over 10 s before the previous block's time cannot be true, and disputes nothing. So a clock that is wrong by days costs no wait.

The state machine has no clock, so the wait ends when two replicas say that they have waited. That word has the form of a reading. A new form would be forged in the eyes of 68e3ceba's nodes,
which then skip that replica's other entries in the block, so a liar could have split a mixed network with it.

## Cost

Nothing changes between a cut-off and finality, or before a deposit's answer. Undisputed blocks are timed as before. A snapshot has four more numbers.
With one replica down and another's clock 3 s slow, a cycle's time came 10.8 s after its commit on real processes (`TestStatementsGoOnBesideASlowClockAndAReplicaThatIsDown`, one run).

The file of readings and its sync stay, which the precommits would have replaced.

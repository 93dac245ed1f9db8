# A hunt after the fixes

One reviewer, who had written none of the fixes, tried to break the newest ones and then looked where they meet. It took under an hour, and most of it was reading.

## What was found

| id | what |
| --- | --- |
| [edge-repeated-release](../bugs/edge-repeated-release.md) | Repeating a release after exit code 5 undid another desk's hold. |
| [edge-links-in-an-export](../bugs/edge-links-in-an-export.md) | A link in an export made its auditor move or overwrite other files. |
| [core-guessable-reservations](../bugs/core-guessable-reservations.md) | The proof of a certificate confirmed a guess at other members' reservation. |

Each has a test that failed before its fix. Nobody else has tried to break these three fixes. Nothing was found in which a node loses data or gives a wrong answer.

## What was run

| run | result |
| --- | --- |
| The simulator, 400 new seeds from 700001 in each of five variants: everything together, handovers, releases by motion, dates with wrong clocks, and holds with venues. This was before the three fixes. | passed |
| `TestShortRun` of test/independent, twice, with the new digest of reservations. The second also demanded distinct salts. | passed |
| test/independent with `-seed 9117 -midnight 40s -duration 80s -faults basic`, to see that the salts can be read under shifted clocks | No promise was broken. |
| Funding across a lifted suspension and a delisting, on real processes, seven times | passed |

## What was read, with nothing found

- **Releases spread over instructions,** against commits that go alone, the forecast, blocked reservations and snapshots. Every instruction that is issued takes its part of the queue, so the recorded instruction is the true one.
- **Totals and snapshots.** The counts of a shard are restored as they were. No side can be taken that has already expired, so a restored shard frees the same room as one that ran on, also after a repair of the schedule.
- **Funding and feeds,** against holds, cancellations, bars and dates while cycles wait.
- **Proofs** of outcomes and commits, and what each leaf in their paths can tell a stranger.
- **Statements, exports and the audit of a ledger,** with what waited for a lock.
- **Modifications, sides and requests to cancel** against replaced keys and forgotten dates.
- **The command line:** what each command that saves something does when it is repeated.

## Not reached

Of what the earlier reviews left: arm64, other file systems, a drive's volatile cache, `govulncheck`, a release of a million reservations, a change of the cycle's length across archiving, and handovers with Byzantine programs.
The consensus log, the transport and the stores were not looked at.

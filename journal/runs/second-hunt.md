# A second hunt

## What members and operators touch

One reviewer, who had written none of it, asked of each answer whether it can be false or stale, and of each command whether it can report what did not happen. It took under an hour, and most of it was reading.

| id | what was found |
| --- | --- |
| [edge-false-release](../bugs/edge-false-release.md) | `obligation` said `released since` of trades that were still held, or rejected for a hold. |
| [edge-statement-face-value](../bugs/edge-statement-face-value.md) | A statement or an advice gave a wrong face amount for a security that was listed while the command ran. |
| [edge-newcomers-sides](../bugs/edge-newcomers-sides.md) | The SDK's lists of sides lost those with a member whom it did not know yet. |
| [edge-request-after-the-end](../bugs/edge-request-after-the-end.md) | A request to cancel a settled trade was told that the trade stays due. |
| [edge-console-forgotten](../bugs/edge-console-forgotten.md) | A search for a forgotten trade left another trade's answer on the console. |
| [edge-forgotten-exit-codes](../bugs/edge-forgotten-exit-codes.md) | `prove` and `hold` exited with 3 for a forgotten date. |
| [edge-funding-condition](../bugs/edge-funding-condition.md) | `funding` misdescribed its sums, which were right. |

Each but the last has a test that failed before its fix. Nothing was found in which data is lost, or a command acts twice.

**Two questions that were left open.**

- Funding counts what comes in from a trade that will be rejected as `OVER_MANDATE` or `DATED_LIMIT`. A test on real processes shows that, and that `worst` is then enough. B3 holds, but the command promised more than B3.
- Screening counts a replaced key's sides until the shard's next batch. In a test that was not kept, the preview of a new side was `SIDE_LIMIT`, the log's answer was `UNMATCHED`, and the old sides' status was already `SIDE_EXPIRED`.
  By reading, screening passes on only limits that are no answer (T4), and `SIDE_LIMIT` is not among them. So no member is misled, and nothing was changed.

**Run as a user would, on local networks with two shards and honest nodes.** After one motion had admitted a member and a venue, listed a security and replaced a key: trades, shaped and held ones, mandates, sides, reservations, feeds, proofs, statements, an export and an audit.
With workers, in a halt during which an authority's seat changed hands and the cycle was lengthened: a hold, a cancellation that timed out and was repeated, funding, `may-destroy key`, `renew`, and the audit of an older export. A cycle's statement had the same bytes before and after.

**Read, with nothing else found.** All of the SDK but its connections and its codec, against two liars and a node that lags. The commands of members and of motions, and files of trades. Feeds and their indexes, statuses, lists of sides, mandates, positions, proofs and the shard router, on the nodes' side.
Statements, `status`, the console's server and page, and the Node example.

**Not reached.** The audit's own checks, the API server's queues and limiters, the console's login, and `keygen`, `genesis` and `join`. No run had lying nodes, a midnight or archived days, but for the test of forgotten dates.

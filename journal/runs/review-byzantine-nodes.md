# A review from the position of Byzantine nodes

The reviewer wrote none of the code. The position was two authorities and one replica of each ledger, in league with members, and
separately a whole ledger. Each test named here failed before its fix.

## Found and fixed

**1. A peer could pad every reply for 3 s, and never be asked last.** A peer was asked last only if another overtook it. So it sent padding
at an acceptable pace, and ended the reply just before another peer would be asked. In a call for several blobs it could even count as the winner,
by giving one right blob. Two Byzantine authorities can keep their batches from two honest ones, which must then fetch each batch, and are needed for
every quorum if the Byzantine two abstain. With a simulated clock, one fetch a second lost 293 s of 540 s.

Now a useless reply of more than one chunk demotes its sender, in the log's fetches too, and a reply with any wrong blob is useless. A demotion lasts
200 times as long as the time that was wasted, and from a minute to two hours. The old minute was shorter than a cycle. The same fetches now lose under 7 s.
Test: group's `TestPeersThatPadAReplyAndThenEndItHoldOnlyOneFetch`. The log's use of the rule has no test of its own.

**2. A corrupt ledger could fill every authority's memory and disk.** The tally keeps a signer's last 4,096 shares. A ledger could push its own
attestation out, and attest another receipt for the same number. The inbox kept the items of each (512 KB, for each of 64 numbers),
and stored the pieces of each long one (10 MB), without end. It now keeps one attested list for each number, and stores the pieces of only the first long one.
Tests: group's `TestALedgerThatAttestsManyReceiptsForOneNumberHasOneKept` and `TestALedgerThatAttestsManyLongReceiptsForOneNumberHasOneStored`. The first
resets the tally, and does not send 12,288 shares.

**3. One member could have 1,024 rows ordered for the quota of one.** Rows that share an id all went into the log, and every node checked their signatures,
but only the first was charged. Four calls put 4,096 orders in the log. In one run on four cores, 200 such calls raised another member's median transfer from 11 ms to 64 ms.
A node now submits one row at a time for each signer and id, and the others get their answers from that one. In one run afterwards the
medians were 16 ms and 31 ms. Test: hostile's `TestRowsThatShareAnIDAreNotAllOrdered`.

**4. A corrupt ledger and one Byzantine authority could keep batches out of honest proposers' blocks.** A forwarded receipt was taken if its number
was not yet used, however far ahead and however long it was, and receipts go before batches. A peer may now forward one statement for each number, within its limit, and at most two
numbers past the node's own instructions. Those two are for a proposer that is still netting. Test: group's `TestAPeerCannotForwardReceiptsThatNobodyAskedFor`. It shows
that the entries were taken. That they would starve intake is reasoned from the order of the pool.

## Left open by the reviewer, and fixed later

The reviewer reasoned these from the code. Somebody else then wrote the tests and the fixes.

| finding | now | where it is told |
| --- | --- | --- |
| A Byzantine node could keep honest proposers' blocks at 3 MB, by forwarding genuine entries that have no effect. | A peer has an allowance for such entries, which only effects and time repay. | [journal 27](../27-blocks.md#forwarded-entries-that-have-no-effect) |
| Members' rows were charged to the node that forwards them, on the lane that carries its votes. | They are checked off the link, within that allowance. | the same |
| A Byzantine proposer could order a copy of an honest batch first, and so spend a member's allowance for retries. | Such a row is excused, once for each obligation. A cancellation still counts. | [journal 27](../27-blocks.md#a-copy-that-is-ordered-first) |
| An authority that had stored one long receipt from a corrupt ledger fetched no other for that number until it restarted. | It fetches another after a minute, and the wait doubles up to an hour. | [journal 34](../34-worst-costs.md#handshakes-frames-and-long-receipts) |
| HTTP/2 requests for unknown paths, pings and TLS handshakes were outside every budget. | They are rationed on both ports. | the same |
| A peer could answer truly at the slowest pace that is waited for, which was 16 s for 4 MiB, and was never demoted. | It is overtaken sooner, and asked last. | [journal 28](../28-streams.md#peers-that-are-truthful-and-slow) |

## Read and found sound

- Junk reports. We found no entry that passes `Admit`, `SignedIn` and the vetting of forwarded entries, and is then called junk, across changes of keys and epochs.
- Passing over. Entries behind a forgery stay in the pool, and those behind a bad row or a stream's limit return to it.
- `Wants` and the limits of streams give the council, the shards and the read-ahead charter the same cuts, ballots and renewals.
- The snapshots of the council, a shard and a ledger hold, or rebuild from records, the new state: quotas, paging, idle rows, vote rounds and readings. A job works on a draft, and no block comes between.
- Receipts. Balances must be sorted and not negative, an unreadable one locks nothing, a result counts only for the ledger's own assets, and netting uses no more funds than an account's outflow.
- Encodings are canonical, so a sender cannot make nodes store different outlines of one entry.
- A renewal that was held back can spoil one round of votes for a cut, and no second one can be gathered near a cut-off.
- Remembered timeouts, reports of progress, floors of the log and offers of checkpoints each need more peers than can be Byzantine.

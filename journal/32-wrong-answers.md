# Answers that were true once, and the time of finality

A review found four ways in which a member was told something false, with no promise of the brief broken.

## A replayed refusal

One authority kept a genuine `MEMBER_SUSPENDED`, with its five signatures, and gave it again after the trade had settled. The SDK
called that "certainly not saved". A proof does not say when it was made.

| option | |
| --- | --- |
| Put the edition and the open cycle in the signed answer | The reader must then learn the present edition and cycle, which takes five authorities. A refusal from earlier in the same cycle would still pass. |
| Make every refusal use up the identity, as an order's does | It is the only option that makes a refusal final. But a trade that is sent a day early, or in a suspension, could never be saved, and every refused row would cost a record. |
| **Believe it from three** | An honest authority has each call's rows ordered afresh, so one of three speaks of the present. Only refused rows are sent twice more. |

The review's sketch listed three reasons that do not last. We list instead the three answers that do: the acknowledgement, `CONFLICT` and
`FORGOTTEN`. That caught `KEY_REPLACED`, since the same terms may have been saved under the new key. It also caught `STALE_TRADE_DATE`, which
we had first taken to be final, and which a repair of the schedule can now undo. An authority that gives such a refusal while another
acknowledges is no longer marked as Byzantine, because both can be honest.

Three authorities show only that the trade was not saved during the call. Whoever holds the signed row can have it saved once the bar is
lifted, so the SDK and the command call those refusals provisional, and tell the member to keep the same identity.

We then went through every other answer, by reading the code. [PROTOCOL.md](../spec/api.md#how-long-an-answer-stays-true) has the table.
Orders and requests keep even their refusals for good, and everything without a proof already needs an honest node to say it during the call.

## A true version of the wrong moment

The SDK asked one replica for "the end of cycle n", and asked a second only whether the version that it named had those balances. Any true
version passed. The read of the latest positions had the same flaw: a new reader could be given the genesis.

Requiring two equal answers would fail on a busy ledger, where the latest version differs from one call to the next. So both replicas get the
same question, and the one that is behind confirms the later answer. That takes three calls where it took two, but only if a block falls between them.
A replica that lags can still honestly give the middle of a cycle as its latest. The response now says whether the cycle has ended, and the SDK
passes over an open answer that is older than what the reader has seen. The other reads already sent every node the same request.

The new field broke the independent check, which compares whole responses for one version. It has a check of its own there now.

## A refused call

`submit` exited with "refused" after `BAD_PASS`, with rows that later settled. The cause is wider than a long file: a Byzantine node can refuse
the very first call and still have its rows ordered. So one place in the SDK turns every error of a write that has been sent into "may be saved",
the signer's included. The error does not unwrap to a refusal, or a caller who tests for that first would repeat the mistake.

## Statements

**Order.** A cycle's legs are written to the journal after the commit is announced, so an order later in the same block was listed before them.
Writing all legs at once would put that work before finality. Instead a member's legs are written early only if that member has a later entry in the block.

**Time.** None of the options was built but the last, so the objections are reasoned.

| option | |
| --- | --- |
| CometBFT's block time | It comes from the votes for the block before, so it is stale after a pause. Ours is a constant in any case. |
| The proposer stamps the block, and the voters check the stamp | A block that is locked before an outage is decided after it, with its old stamp. And wrong clocks could then stop a ledger. |
| The council's time in the certificate | It says when the commit was decided, and not when a ledger that was away applied it. Agreeing on it would also take a round before finality. |
| The client takes the median of the replicas' own times | Two members, or two runs of one statement, would get different times, and a wiped replica would have none. |
| **Each replica reads its clock as it applies the block, and the log orders the readings afterwards** | Nothing waits for it but statements. The median of the first three lies between two honest readings. |

Every block that moves something is timed, so a deposit has its own time and not its cycle's. A replica keeps its readings in a small file, because it
applies blocks again after a restart: without that, an outage just after a commit would date it at the restart. Readings go to the log within a tenth of a second
of a commit, and otherwise each second, or each five while a cycle is under way. A longer wait would give a lagging replica and a Byzantine one time to make two of the three.
A replica's entries must follow on from each other, so that it cannot pad the audit log with readings that were counted before.

With the cash ledger down for 3 s past a cut-off, and killed again as soon as it had applied the cycle, two runs dated the trade 3.9 and 3.5 s after the
cut-off. That was 83 and 36 ms before the test had seen the cycle at all eight replicas.

We tried to measure the cost to finality, with 15 processes on four cores of a machine whose load average was over 100. The figures are the median
time to finality of three runs each, in ms. They overlap, and are too noisy to show or rule out an effect of some tens of milliseconds.

| workload | with readings | without |
| --- | --- | --- |
| 60 obligations a second, 24 cycles | 156, 121, 115 | 105, 140, 153 |
| a margin storm with 1,000 a second, 20 cycles | 363, 356, 246 | 260, 213, 270 |

**Currency.** The genesis has the code and its minor digits, checked against ISO 4217 by `bojanz/currency`. We passed over `x/text/currency`, whose digits are
those of CLDR, for display. A face amount is a product of two 63-bit numbers, so it is worked out with big integers. Where it has more than the 18 digits of
ISO 20022, the message gives units instead.

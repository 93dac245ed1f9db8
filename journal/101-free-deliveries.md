# 101. Free deliveries, and payments alone

Only sales could be settled. Collateral, claims and moves between custodians had to go by `transfer`, which has no matching, dates or netting, and a `FREE` sese.023 was refused.
A first try (0579c5ac) never landed. A review of it showed two faults in this part: an older, funded free delivery lost to two newer sales, and no payment could be made once its security was delisted.

## The kind is signed

A flag in the byte that held `may_hold` says that a kind follows, so a sale keeps its bytes, and the close of a repo can take the next flag. The kind is a field of `Timing`, which rows, feeds and proofs already copy whole.
The council is not told it. The amounts show it, and a run of like obligations stays one run.

To add a term: a field, a flag and two lines in `timing.go`, a line in `termTable`, the API's field, and a column. `terms_test.go` fails until it is everywhere.

## What a free delivery is worth

The search ranks by cash, and would give up a free delivery first.

| option | verdict |
| --- | --- |
| A notional value from the cycle's prices | Reasoned. Two members can set that price, and every bound is in cash. |
| Urgent for its seller | The first try. It displaces one debit at a time, so 10 units still lost to two newer sales of 5. |
| That, and version 3's claims once it is carried | The review expected this to cure it. It does not: the sales have taken the bonds in the first cycle, so there is nothing to claim in the second. |
| **That, with a claim from its first cycle** | Built. It displaces only newer debits, in the accounts of at most four members, and on its seller's own steps. |

The claim is a place that an urgent mark does not give. But the seller could already keep those bonds from its newer sales, by a transfer.
`Tally.Open` sets the marks, so that no caller can forget them. The audit checks the claim by its own arithmetic.

`BenchmarkFreeDeliveries` makes some sales of a short book free, and gives each seller the cash that it forgoes. These are single runs on four cores of a busy host, so go by the steps.

| rows | made free | of those, settle as sales | as free | value settled | steps, millions | time |
| --- | --- | --- | --- | --- | --- | --- |
| 40,000 | 1% | 57.8% | 65.3% | 56.6% to 56.7% | 1.43 to 1.95 | 91 to 129 ms |
| 40,000 | 10% | 57.2% | 66.3% | 56.6% to 56.0% | 1.43 to 2.28 | 95 to 200 ms |
| 1,000,000 | 1% | 80.9% | 82.9% | 83.3% to 83.5% | 34 to 48 | 2.0 to 3.0 s |
| 1,000,000 | 10% | 81.0% | 88.5% | 83.3% to 83.5% | 34 to 61 | 2.1 to 4.3 s |

The last named one member as a spender. That is the known cost of urgent obligations that are left out, whose exchanges run on one core. A funded book pays none of it.

## Answers that old clients can check

The ninth term does not fit the byte `differs`. A second byte in every answer would make a client of version 3 take an honest `CONFLICT` for a lie.
So only a row that has a kind gets the second byte, and a sale is never told `kind`. Nothing is lost, since an amount differs too, once no tolerance reaches across kinds.
**That stops being true with a close:** a sale and a repo can differ in later terms alone. `TermSet.ToldTo` would then give the sale's sender an empty set, and must name something else. Matching decides on the whole set, and is safe.

The first try signed a free match's cash as 2^64-1, to tell it from no match. Here the signed bytes are the natural ones, which an old client reproduces, and only the shard's own record has a second form.

68e3ceba's commands and gateway show both kinds as sales with their true amounts. Their statements say `APMT` with 0.00, and their forecast may list a free receipt as at risk.
They cannot read such a trade's proof, and blame the node. The node cannot tell that a caller is old, so that stays.

## Places that took an amount to be at least 1

The search's five guards came from the first try. Reading every use of an amount, and using the commands, found these. Those with a star had a test that failed first.

- A match without cash was read back as no match, and the commands took it for none.
- A buyer's tolerance of 5 on a sale for 5 reached a free delivery's cash.
- \* A day's last sweep refused a free delivery whose buyer was short of cash in the book, or whose seller's cash was blamed. It settled 5 of 20.
- \* Under the member rule, the deliverer was told that its receiver lacked cash, which that member did not owe it.
- \* `funding` listed a free receipt as at risk for want of cash. It also had a row of zeros for a payment's security.
- A claim left out newer payments from an account that they take nothing from, and the audit owed a payment a place there.
- A file's last cell was taken for cut short, because the price was 0% of face.

## Files and ISO 20022

A list of outcomes in CSV gets no column for the kind. A closed period's statement would change, and programs that count columns would break, for a fact that the zero already shows.

The standard has no flag for a payment alone: it is `APMT` with a quantity of 0. Taking that at its word would let a counterparty match a payer's slip, and take the cash for nothing.
So the type of transaction must also be one that is no trade. The network does not keep that type, and confirmations give the proprietary `PFOD` rather than guess it.

## What a sale pays

Three alternating runs before and after the change, on a busy host, in nanoseconds a row unless a unit is given:

| | before | after |
| --- | --- | --- |
| parse a batch | 156 to 201 | 147 to 206 |
| check it | 1,485 to 1,624 | 1,371 to 1,709 |
| save it | 306 to 380 | 279 to 399 |
| tally | 0.9 to 1.7 | 1.7 to 2.6 |
| cut-off to lock, 40,000 funded | 4.8 to 5.7 ms | 4.3 to 5.3 ms |
| the same, short | 7.1 to 8.0 ms | 6.2 to 7.8 ms |

Only the tally's look for zeros shows, at about 30 µs a cycle. The legs and the exclusions are the same.

## Runs

40,000 random books with zeros passed the audit's own arithmetic, with and without drafts. So did 24 mixed histories with dates, retention and former keys.
The first 8 simulated seeds had one failure, in the judge, whose reader of proofs lacked the second byte.

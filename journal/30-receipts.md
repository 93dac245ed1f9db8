# 30. Receipts, balances and reservations

A review found three faults. A corrupt ledger's receipt of 105 MB took an authority to 1.9 GB. Receipts carried only differences, so after one
false cent none of 20 cycles settled. And one member made 300,000 reservations in 144 s, which nothing listed and no motion could free.
Those figures are the review's. The options below were compared by reasoning; only the chosen ones were built and measured.

## Bounding a receipt

| option | why it lost, or won |
| --- | --- |
| A fixed limit in bytes | Any limit that lets a market be loaded is far too much for the receipt of one reservation, and members can cause many of those. |
| The council names every account that it wants | On the eve it does not yet know the cycle's accounts, so every cycle with a shortfall would take another round. |
| **Every instruction ends with an inquiry** | The council knows each receipt's limit before it is written. A survey or a lock asks for 524,288 changed accounts, and anything else for 256. |

The number of items is in the signed statement, and their lengths are in the outlines, so the inbox turns a long receipt down before it fetches a
piece. The council checks again, because a Byzantine proposer can order a receipt of up to a megabyte without any inbox.

Pages come from a queue that later changes do not join, so members cannot keep a series going. The council counts the pages too, so a ledger cannot.
An eve does not begin a new series while one is under way: with short cycles, that could have kept a verdict waiting for ever.

Our first idea was to work out the cover from the council's figures once the last page had come. That is wrong: a later page can show a deposit made
after the lock, which is not held, and the third attempt could then fail. So the lock's own receipt lists every account that had less than its cover.
Listing every covered account would be simpler, but would lengthen the receipt of every second attempt.

## Repairing the figures

All balances in receipts are now absolute. Three things correct a wrong one:

- **Too high.** A refusal lists every account that had less than its debit. The third attempt rests only on the cover that the ledger reported.
- **Too low.** The first attempt's lock asks for each account that held the fit back. A higher figure aborts it, as a late deposit does.
- **Not traded.** Each survey lists all the accounts of a few members, so that all have a turn in 288. We reconcile by member because a ledger keeps
  its accounts that way, and on the eve so that nothing is added between cut-off and finality.

Absolute figures brought a trap of their own. A receipt can be written before a commit reaches the ledger, and be taken after the council has added
that commit's legs. The council therefore keeps the last commit's legs until both ledgers have reported it, and adds them to such figures.

A ledger lists accounts that have not changed apart from the others, so a difference in one is proof of an earlier false receipt. Those are counted in
`korvane_repaired_balances`. A false figure that an ordinary change overwrites is repaired and not counted. The simulator fails if the count rises for an honest ledger.

## Measured

Single runs, on four cores of a busy machine.

| | before | now |
| --- | --- | --- |
| a ledger writes its first report of 10 million accounts (`BenchmarkLedger`) | 1.4 s, as one receipt | 3.2 s, as 20 receipts |
| it mints them | 57 s | 46 s, which is within the noise |
| 15 processes, 11 million new accounts of 3,000 securities and no eve: from the first cut to finality | not run | about 22 s, in two attempts |
| the same with 1.1 million accounts | not run | 1.4 s, in one attempt |

The figure for 11 million is from the nodes' logs in a run of `BenchmarkFirstReceipt`. The default deadline is 10 s, and pages that have come are not asked for again after one.
That run then failed by our own mistake: minting had left 600 cycles of one second overdue, and the test gave up before they had all settled.
The benchmark's cycles now grow with the number of accounts. It has not been run again at that size.

## Reservations

A member may have 4,096 open. Only those that it made count, or anybody could fill a beneficiary's places with one-cent pledges. Such pledges cost the
beneficiary nothing but lines in its list, which it can narrow to one holder.

A motion names a member, and optionally a beneficiary or an id, because a list of a thief's thousands of ids would not fit in one, and would be out of date
by the fifth approval. It can only cause abort certificates, so it cannot pay anybody. A reservation that is still being locked gets its certificate once it is.

## Quotas

A refusal is recorded for good, so that a late copy cannot succeed. A limit that refuses therefore does not bound the disk. Rows over a quota get no answer
and leave no record, and the same row is taken in the next cycle. The quota is kept in the state machine, since a Byzantine proposer can pass by any API.
It still lets one member add a few gigabytes a day, by our estimate; the remedy for that is suspension.

One existing test sent more than 8,192 requests in a cycle that lasted a day, and hung until it was changed.

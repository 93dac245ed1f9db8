# known-9: an outage uses up an obligation's carries, which is no bug

TitleNet was away for four cut-offs, so a seller could neither deposit nor learn that it was short. When TitleNet came back, the cycles that had waited settled
one after another, and the trade went from pending to rejected with no cut-off between. Without the outage, a deposit after the first carry would have settled it.

We judged that this is no wrong answer, and changed nothing.

- The seller was short at each attempt, on TitleNet's own figures. So the rejection is true, it is explicit, and it names the right account.
- Promise 11 counts carries in cycles, and each of those cycles did try the obligation.
- To carry an obligation for as long as the network is late would leave no bound on what is open, or on how long it is retained.

Parties who want to be given until a certain day can sign a [last day](../../spec/dates.md). The test that showed the case is not kept.

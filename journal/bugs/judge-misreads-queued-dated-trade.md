# judge-misreads-queued-dated-trade: the independent check raised false alarms about a venue's dated trade in a queue

**Found by.** Simulated seeds with all the actors of `TestShortRun`, and more dated trades at venues. The usual seeds seldom have that actor, so `TestShortRun` could have failed by chance where they passed.

**Cause.** The judge was wrong twice, and the nodes were right.

- It took a cancellation for sure only if each earlier cycle had left the trade *waiting*. A cycle that leaves it queued before its date cannot try it either, so `GetUnsettled` rightly leaves it out.
- It judged a dated trade's status before it had found the queues in the feeds. So it wanted a trade waiting that was carried in a queue.

**Fix.** The first rule goes by the date alone. So does the rule that nothing settles before its date, which makes that stricter. The queues are found first.

**Cost.** None, since only the judge changed.

**Test.** Each seed that had failed passes with the fix. The seeds were of a load that is not in the repository.

# trade-beside-queue-costs-another: a trade that got in beside a queue cost a later one

`TestAnOutageCostsNoTradeAndPassesNoMandate` found it, in one of 800 fresh stories.

- **How it showed.** A dated trade was within its mandate only because an older one was queued. Five cycles later the credit was gone, and a new trade was rejected for that room. Without the outage, the dated one was rejected and the new one settled.
- **Cause.** Only trades that had been queued themselves let a later one wait.
- **Fix.** So does any that was saved with credit, or behind a queue, for as long as it is open.
- **Cost.** Up to its amount, later trades that are over wait where they were rejected at once.
- **Tests.** `TestATradeWaitsBehindOneThatGotInBesideAQueue` and `TestATradeThatAQueueLetsInCostsNoLaterOne`.

# console-finished-step-runs-on: the timeline showed a finished step as running

Found by the review of 68e3ceba, in a browser. The authority was paused while TitleNet answered a lock, in 0.7 s. The page's bar for it grew past 35 s.

- **Cause.** A time of 0 means "not ended" and also "not seen". The page took it for the first.
- **Fix.** `LedgerTimeline` says which answers the authority awaits, by the numbers of receipts. Only those steps, and an undecided verdict, are drawn as running. None is while the authority is down or behind.
- **Tests.** `TestAStepThatWasMissedIsNotAwaited`, `TestOnlyAStepThatIsAwaitedIsShownAsRunning`.

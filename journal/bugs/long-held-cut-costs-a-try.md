# long-held-cut-costs-a-try: a trade that was saved two cycles after its cut-off lost time to fund

Seed 2150 of the stories that are played twice found it. It is what [held-cut-costs-a-try](held-cut-costs-a-try.md) left.

**How it showed.** An outage ended in the time of cycle 15, and an overdue cut was held into that of 16. A trade that was sent then was saved for the overdue cycle. It was funded within its four tries from 16, and had been rejected in 18.

**Cause.** A trade of an overdue cycle was owed its tries from the next cycle, however overdue that was.

**Fix.** The council notes, at such a cut, the last cycle that the outage covers. The tries are owed from there. The audit notes the same.

**Cost.** A rejection can come a cycle later after a held cut. The council's snapshot of version 3 has up to 32 more entries.

**Tests.** `TestATradeThatIsSavedLongAfterItsCutOffHasItsOwnCyclesTries` and `TestATradeThatIsSavedWhileACutIsHeldKeepsItsTime`.

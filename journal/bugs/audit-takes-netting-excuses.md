# audit-takes-netting-excuses: the audit takes netting's excuses on trust

Open. Listed in the review of 0856bba. No cure has been tried.

The audit does not repeat the search, so it cannot check the recorded spenders, steps or bound, a mended fit, or an urgent mark's excuse. It passes such a cycle, and lists it.

A cure must record enough to check each excuse, or repeat the search of the cycles that have one.

`TestAFalseExcuseFailsTheAudit` is expected to fail.

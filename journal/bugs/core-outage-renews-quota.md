# core-outage-renews-quota: a spent quota of transfers comes back while an outage delays the commit

**This bug is open.** It loses nothing, and gives no wrong answer.

[The independent check](../runs/independent-check-version-2.md) found it, with seed 4107, and 49ec826 has it too. PROTOCOL.md says that a spent quota lasts until the ledger's next commit, or in a halt its next balance check.
A ledger renews quotas at any second balance check without a commit, and does not ask whether settlement is halted. So a member can send one quota for each cut-off of an outage, as it can in a halt.

No cure was tried. Renewing only in a halt is a change of rule for version 2, and would leave a member without transfers for as long as the other ledger is away. That has to be weighed first.

`TestAnOutageRenewsNoQuota` is expected to fail.

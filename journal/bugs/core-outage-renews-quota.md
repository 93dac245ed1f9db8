# core-outage-renews-quota: a spent quota of transfers comes back while an outage delays the commit

It lost nothing, and gave no wrong answer.

[The independent check](../runs/independent-check-version-2.md) found it, with seed 4107, and 49ec826 has it too. PROTOCOL.md says that a spent quota lasts until the ledger's next commit, or in a halt its next balance check.
A ledger renews quotas at any second balance check without a commit, and does not ask whether settlement is halted. So a member can send one quota for each cut-off of an outage, as it can in a halt.

From version 2 a balance check renews quotas only in a halt (`KeepsQuotasSpentInOutages`). Version 1 keeps its rule, which is replicated.

The price is that a member who has spent its whole quota makes no transfer for as long as the other ledger is away, and an issuer likewise. We chose that over changing the promise:
every answered transfer is stored for good, and a ten-hour outage gave each member 120 quotas while nothing settled.

`TestAnOutageRenewsNoQuota` failed before the change.

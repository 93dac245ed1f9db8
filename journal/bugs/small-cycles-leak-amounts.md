# small-cycles-leak-amounts: a small cycle's shares tell what a member holds

Open. Listed in the review of 0856bba. No cure has been tried.

The bound that `GetCycle` publishes is a share of the cash that was due, to 0.01%. A member who knows all of a small cycle's trades can work out a short counterparty's cash from it. The metrics port, once set, has cycles' cash sums and no login.

Withholding the share below some count of trades is no cure, since a member can pad a cycle with trades of its own.

`TestACyclesSharesDoNotTellWhatAMemberHolds` is expected to fail.

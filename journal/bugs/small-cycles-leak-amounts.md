# small-cycles-leak-amounts: a small cycle's shares tell what a member holds

Open. Listed in the review of 0856bba. No cure has been tried.

The bound that `GetCycle` publishes is a share of the cash that was due, to 0.01%. A member who knows all of a small cycle's trades can work out a short counterparty's cash from it. The metrics port, once set, has cycles' cash sums and no login.

Withholding the share below some count of trades is no cure, since a member can pad a cycle with trades of its own.

`TestACyclesSharesDoNotTellWhatAMemberHolds` is expected to fail.

## As PROMISES.md listed it, under "Not promised"

- **That a cycle's figures show nothing.** Members see the value settled and its bound as shares, to 0.01%, and only operators see amounts. In a cycle of very few
  obligations, a member who knows their cash can estimate a shortfall from those shares.

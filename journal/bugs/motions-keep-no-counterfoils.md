# motions-keep-no-counterfoils: a council that had lost a ballot confirmed the same operator's next one

A lead of the eighth hunt, shown on real processes with both ledgers away.

- **Cause.** `korvane motion` saved no [counterfoil](../92-counterfoils.md), and the SDK showed none to the governance service.
- **Fix.** It keeps them as members' commands do, and `CastBallot` shows them. Reads of motions still show none.
- **Cost.** One small file for each ballot.
- **Test.** `TestACouncilConfirmsNoSecondHistoryToAnOperatorsCommands`.

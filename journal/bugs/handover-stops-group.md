# handover-stops-group: a log could not pass a handover without a quorum of the old keys

## How it showed

The review of 0856bba found it in the documents. With the old holder gone and one more replica down, a ledger stopped, though the newcomer would make three.

## Cause

The handover's block, and the next, are decided by the validators before it.

## Fix

From version 3, [the newcomer votes in the old holder's place](../92a-votes-and-seats.md#standing-in) once a round has lasted for 5 s.

## Tests

consensus: `TestANewcomerStandsInForAnOldHolderThatIsGone`, `TestBlocksThatAnHeirHelpedToDecideAreTakenByAll` and `TestOnlyASeatsOwnHeirVotesForIt`. On real processes, `TestANewcomerGetsItsLogPastTheHandoverWithoutTheOldKey`.
`TestAKeyThatTheLogStillNeedsMayNotBeDestroyed` wanted the log to stay stuck beside the newcomer, and now plays that under version 2.

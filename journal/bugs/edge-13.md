# edge-13: two SDK calls believed refusals made under an outdated configuration

## How it showed

A list of sides with a member who was newer than the client's configuration ended with `UNKNOWN_MEMBER`. A new member's `WatchVerdicts` ended for good with `BAD_PASS` while a ledger had yet to take its admission.

## Cause

Neither went through the poll, which refreshes before it believes such a refusal.

## Fix

The list refreshes before it calls a name unknown. The watch counts a refusal that an amendment could end only if a refresh finds no later configuration version. The SDK's other refusals of its own
were read too: they are of names that no message can carry, or refresh already.

## Tests

`TestSidesWithAMemberWhoIsNewerThanTheGenesisCanBeListed` and `TestAWatchOutlastsALedgerThatDoesNotKnowANewMemberYet` are the cases that first showed it. The second also checks that a stranger's watch still ends.

## Cost

A watch with a bad auth token now ends only once five authorities have answered.

## The attempt to break it

By reading, a second reader looked for other refusals that the SDK makes by itself, in positions, proofs, mandates, reservations and statuses. Each refreshes first, or is of a name that no amendment could make valid. Nothing was found.

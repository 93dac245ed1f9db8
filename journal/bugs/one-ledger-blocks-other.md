# one-ledger-blocks-other: a member's calls to a ledger that was down kept it from the other

The review of 0856bba found it.

## How it showed

By reading: two full calls for the cash ledger used up a member's share, and its next call for bonds got `RETRY_LATER`.

## Cause

Each ledger had a room of its own, but one more room counted a member's rows for both.

## Fix

That room is gone. The SDK also gives each ledger's rows calls of their own, side by side, since one call that names both still waits for both.

## Cost

One member can have three times as many rows in progress. All members together can have no more than before. A mixed list takes two calls.

## Tests

`TestAMembersCallsToALedgerThatIsDownLeaveItsShareOfTheOther` and `TestACallToBothLedgersIsAnsweredForTheOneThatIsUp`.

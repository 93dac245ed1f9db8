# sdk-mandate-read-before-its-write: a read could show the mandate that had just been replaced

## How it showed

`TestVenuesAndTheirMembersAreNotDeceived` failed once in a run of CI on 29e4f1c. Beside two Byzantine authorities, `SetMandate` returned nil, and the next read gave a mandate with another number.
The test does not print the number that it had given, so it is an inference that the read was one behind. A test with set answers then showed exactly that: a member whose revocation was acknowledged saw the mandate live.
That breaks V7 and promise 16. The revocation itself was in force, so no trade could be saved under the old mandate.

## Cause

The SDK called a mandate in force on the word of three authorities, and believes a read from five. If two of the three lie, only one honest authority need have applied the mandate. Five others can then agree on the one before.

## Fix

The SDK still believes three, but returns only once five have shown that they have reached the mandate's number. They show it by saying that the mandate is in force, or by `BAD_MANDATE_NUMBER`.
Three of those five are honest, so at most four authorities can give an older mandate afterwards.

## Tests

client: `TestAReadAfterAMandateIsInForceNeverShowsTheOneBefore` failed in 20 runs of 20 without the fix. Its first draft passed without the fix, because it was wrong about which nodes are asked first.

## Cost

A mandate is sent to five authorities at first, where it was sent to three, and its answer waits for the fifth. It takes effect as soon as it did. No format and no signed bytes changed.

## A cure that was dropped

The simplest cure is to believe only five who say that the mandate is in force. By reading, that would never answer in `TestAMandateThatIsInForceIsNeverCalledRefused`, where two authorities are cut off and a third says `BAD_MANDATE_NUMBER`.

## The attempt to break it

A reader who did not write the fix found no fault in it.

By test:

- `TestVenuesAndTheirMembersAreNotDeceived` passed in two runs of two. It had failed only once, so that shows little more than that the fix does not stall it.
- The fix's own test failed in 20 runs of 20 against the old `SubmitMandates`, and passed 20 times under the race detector with the new one.
- The new `TestAMandateIsAnsweredWhateverTwoAuthoritiesDo` has two authorities stay silent, put the call off, or refuse falsely, while none to four of the honest five have a later mandate. Every call is answered rightly. With the cure that was dropped, it hangs.
- The three tests in test/office/mandates_test.go and the command's scripts for venues pass.

By reading:

- The diagnosis fits the log. The one mandate listed has open amounts far below 2^62, so only its number can have been wrong. The replay gives only number 1, and the test gives the others one at a time, so the read cannot have been ahead. The liars of that test acknowledge every mandate at once, and list the true terms of a node that may lag.
- Five honest authorities end by saying that the mandate is in force, or `BAD_MANDATE_NUMBER`, or one refusal. Both of the first two count towards five, and three of five agree on one of them. A refusal still takes three. A spent quota puts the call off as it did before, and a suspension of the member is judged as it was.
- If the key is replaced during the wait for the fifth, the call can end with a refusal of that key, although the mandate was in force for a moment. The new key has ended it by then. A lost answer could do the same before.
- `SetMandate` and `RevokeMandate` always began with a read from five, so they need no more authorities than they did. Only the replay and one benchmark call `SubmitMandates` without that read, and both do so as they set up.
- A mandate that is sent again after a later one can still be called in force by two liars and one authority that lags. That answer was true a moment before, and the fix does not change it.

The same mistake was looked for elsewhere in the SDK, by reading alone:

| write | why a later read keeps its promise |
| --- | --- |
| a ledger transaction | Its result has a version, below which the handle reads no positions. |
| an obligation, a side, a hold | Five sign the acknowledgement, and `UNKNOWN` takes five. Any other status is documented to lag, and `Modify` names the version that it replaces. |
| a reservation | It is answered after the ledger's receipt, so five have signed its instruction, and `UNKNOWN` cannot make five. Its state, the list and positions are documented to lag. One that the council itself has refused may read as unknown for a moment, which also says that nothing is held. |
| a ballot | It waits for five, and motions are read from five. |

Two tests list reservations soon after making them, and do not wait: `TestAThiefsReservationsAreLimitedListedAndReleased` and `TestScripts/members`. In each, a later request is ordered and answered before the list is read, so three authorities would have to lag by all of that. The first was later [made to fail, and changed](../runs/tests-that-fail-now-and-then.md#lists-of-reservations). The second cannot fail so.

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


# edge-enacted-motion-called-refused: `--wait` said no to a motion that was enacted

## How it showed

An operator changed its own key by a motion, and ran `korvane motion show --wait`. The cut enacted the motion, and the command exited with 3, for `BAD_PASS`. GOVERNANCE.md says that 3 means that the motion is never enacted.
`approve --wait` exited with 5. An enacted motion that had dropped out of the list, which keeps 32 past their time, got `UNKNOWN_MOTION` and 3. The SDK's `Motion` and `Await` gave those refusals too.
An operator whose key was replaced by another motion got 3 for one that was still open. That broke C1 and M1.

## Cause

A motion's state was read only from the list of motions. That is shown only to an operator's present key, and forgets old motions. Any refusal then became exit code 3.

## Fix

Before `Operator.Motion` returns a refusal, it fetches the amendments, which are public and kept for good. If the motion is among them, it is enacted.
If it is not, and the key is refused, the command says that the motion may still be open. It exits with 1, as it does when it starts with a replaced key, or with 5 if it has sent an approval.

## Tests

`TestAnEnactedMotionIsKnownWithoutTheListOfMotions` failed for both refusals before the fix. `TestAWaitThatLosesItsKeyIsNoVerdictOnTheMotion` fails without the second part.
On real processes, with two authorities out, an operator then changed its own key eight times, and all 16 waits ended with 0. So did the wait for a motion that the list had forgotten.

## Cost

To ask for an unknown motion takes one more round of calls to the authorities.

## The attempt to break it

**Two more cases were found on real processes:** see [edge-wait-without-a-verdict](edge-wait-without-a-verdict.md). The SDK's test fails with the fix undone.

By reading, two liars cannot make a motion look enacted or lapsed. A listed state takes five equal lists, and an amendment takes five operators' approvals and the council's seal.
With one honest authority that is ahead they can refuse a key and hide the amendment that replaced it. The command then gives no verdict.

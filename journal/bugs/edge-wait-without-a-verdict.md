# edge-wait-without-a-verdict: `--wait` still said no to motions that were enacted

## How it showed

On real processes, in the attempt to break [edge-enacted-motion-called-refused](edge-enacted-motion-called-refused.md). GOVERNANCE.md says that 3 means that a motion is never enacted. Two cases broke that, and C1.

- While the authorities could not reach each other, `motion propose` exited with 5. `motion show --wait` and `motion approve --wait` then exited with 3, for `UNKNOWN_MOTION`. The links came back, the proposal was counted, and the motion was enacted.
- A sixth operator ran `motion approve --wait` just after the cut that enacted the motion. It exited with 3, and advised proposing a new one.

## Cause

The refusal of a look or of a ballot was given as the motion's outcome.

## Fix

A wait for a motion that is neither listed nor enacted exits with 4. A digest does not say when its motion lapses, so the command cannot know that it is too late to open it.
Without `--wait` the refusal is still 3, and adds that a proposal may be on its way.

If a ballot gets `MOTION_CLOSED`, a wait fetches the amendments. If the motion is among them, it says that the approval came too late, prints the motion, and exits with 0.

## Tests

Four commands in `governance.txtar`. Before the fix the first exited with 3. On real processes the first case then gave 4 until the proposal was counted, and 0 at the end. The second gave 0.

## Cost

A wait for a mistyped digest gets 4, where it got 3. So does one for a motion that lapsed and has dropped out of the list, or it gets 5 if it has sent an approval. The message names the possible causes.

## The attempt to break it

Nothing was found. By reading, five authorities that answer `MOTION_CLOSED` and five that report no later amendment have an honest one in common, so the fetch cannot miss the enactment.
A motion that has just lapsed stays in the list, so a wait for it still gets 3.
A proposal that is refused gets 3 with `--wait` too, as any refusal does, and its message says whether that is provisional.

# lab-up-after-a-destroyed-key: `korvane up` could not start once a retired key was destroyed

## How it showed

A reader practised the runbook's replacement of a node on a network from `korvane up`. After `korvane may-destroy key` had said yes, the key was deleted. Every later `korvane up` then failed for the missing file, though its help says that a replaced node stays down.

## Cause

The cluster learnt that a node had retired only by running it again, until it exited with 78. That needs its key.

## Fix

When a node retires, the cluster leaves an empty file beside its folder, such as `authority-3.retired`. It does not start a node that has such a file and no key. A key that is missing for any other reason is still an error.

## Tests

`TestARetiredNodesKeyMayBeDestroyed` retires two nodes, and deletes the key of one and the whole folder of the other. Before the fix the cluster did not start again.

## Cost

None.

## The attempt to break it

By reading only. A node that is skipped has its workers skipped too, and nobody waits for them. A missing key without the file, or the file without a missing key, is treated as before.
The file is written only when the cluster sees the node exit with 78. So if `korvane up` is stopped in the seconds between the handover and that exit, and the key is then destroyed, the next start failed until the empty file was made by hand.

## The second fix

That broke the help's promise that a replaced node stays down. It needed no race either: a node that was down at its handover, as after the loss of its key, never exits with 78.

The cluster now holds back any node whose key is missing, starts the others, and asks the authorities for the handovers. If one of those took that node's seat, it writes the empty file and leaves the node down.
The node's whole folder may be missing if the empty file is there, or if the genesis has the handover, as it does after step 2 of the runbook.

`TestUpStartsWithoutTheKeyOfANodeThatWasReplacedUnseen` replaces a node that is down, on real processes. Before this fix the second start failed for the missing key. `TestAMissingKeyIsAnErrorWithoutAHandover` is its neighbour.

The cost is that a key which is missing for another reason is reported 30 s after the other nodes are ready, and no longer at once. If too many keys are missing for them to become ready, it takes the five minutes that `korvane up` waits.

By reading, a second reader found no fault in the second fix. A node is retired only on a handover of its own seat that the client has verified, so a liar cannot have a lost key passed over.
A start that fails or is cancelled still reports its own error beside the missing key. The test waits for states, and not for times.

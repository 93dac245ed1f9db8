# 92 Counterfoils

## The problem

Intake goes on while no keeper answers, so [what is confirmed then](87-covered-confirmations.md) could be lost unnoticed, and a restored group [served unasked](bugs/restored-group-serves-unasked.md). Only members can remember.
But a member must not be able to stop a sound group. Three kinds of genuine evidence are not in a sound group's history: a rehearsal's, a drill's on copies of its folders, and that of a fork which has been given up.

## What shows that evidence extends a group's own past

All were reasoned, and only the last was built.

| option | why not |
| --- | --- |
| The acknowledgement itself | It names no ancestor, and a ledger's answers are not signed. |
| A signed head | Any of the three would stop the group. |
| A head with one ancestor, or a ladder of them | A drill and a fork share ancestors with the true history. A backup can end at any block, and no small proof shows descent from each. |
| A head with its time, which counts if the node's disk was idle then | The true disks are idle while a fork runs. |
| **Each signer names its own last starts** | Chosen. |

A history can part from another only at a start. Each node lists its starts, with their times and heights, in its data folder, so a backup has those up to its own run.
A node goes by its own stamp alone. It finds the last start that the stamp shares with its folder. If the stamp is of that run, or its history left that run first and no lower, the folder is an old copy.
A quorum stamps each counterfoil, so enough nodes stop.

That alone [let a drill stop a sound group](bugs/drill-counterfoil-stops-sound-group.md). So the other history must also have started while this folder was not running, and the folder's own next start must have been with its group.

That asymmetry also lets a group deposit counterfoils [before a quorum of keepers has answered](bugs/few-keepers-no-cover.md).

## When it is shown

With every call it would cost 0.6 KB and five signatures each way, and a call to the council process at a worker. A group cannot go back without breaking its connections.
So the SDK shows it to each node only after a connection to the group has ended. It verifies at most one a second otherwise.

## Costs

Each node signs once more for a block that has a confirmation, and the node that answers verifies a quorum's stamps. They travel with the head's shares, so there is no further round trip while keepers answer.
Without keepers, a confirmation now waits for one round trip in its group, and up to 40 ms. A confirming response has a header of 0.4 to 1 KB. A command that writes syncs one more small file.

## Limits

- A Byzantine node can answer without a counterfoil. With one of another history of the same genesis, it can have that member refused until the member accepts the loss.
- A backup from more than six starts before the confirmation, or an empty folder, only gets the member refused.
- A copy that ran while the original was stopped is the true history, for all that anybody can tell.
- A process that is killed may not have saved the counterfoils of its last second.

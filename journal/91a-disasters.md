# 91a Recovery in the simulation

## The problem

Recovery had been tried only at moments that somebody had chosen, and [it failed at others](bugs/council-lost-during-a-draft.md).

## The design

One seed in eight, from a million up, ends in a disaster. After the usual load and faults, a whole group is killed or loses power at a random moment, at times in another group's handover.
One, two or all of its disks survive. The run then salvages, plans, approves and restores with the product's own code. Every node must settle again, the audit must pass, whole disks must give no gap, and a salvage with its last record removed must be refused.
Unless a gap is stated, one member's acknowledged trades and the ledger's last confirmed version must be there.

A card in the usual decks was the other design. It would have changed what every old seed deals, and the judge would have had to know what a gap may lose. So the judge sees only what came before the loss.

## What it found

About 210 seeds were played at three commits, and none showed a fault of recovery. In about 40, a fault of the judge kept it from checking what came before the loss.
Three showed faults of ordinary running: two a node that could not start again after a page had rotted, and one a handover that stalled.

## Not covered

No client sends anything after the loss. Networks of earlier versions, and ledgers with archived days, are not lost.
The salvage still joins the council to its shards by code of its own, though the state machines and their followers are the nodes'.

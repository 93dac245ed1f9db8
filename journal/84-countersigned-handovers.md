# 84. Countersigned handovers

## The problem

The council could end an epoch, and so could both ledgers, to recover it. Nobody signed both, so [the roster could fork](bugs/recovery-rival-handover.md).

## Options

Only the last was built. The others lost by reasoning.

| option | why not |
| --- | --- |
| A recovery supersedes its rival at every reader | A log that has ordered the rival has changed its validators, and a proof that leads to it was promised for good. Neither can be taken back. |
| A dismissed ledger refuses the council's handovers | The other may have ordered one already. |
| Both ledgers countersign, or always the same one | A ledger that is lost while a handover waits would block that, and so its own recovery behind it. |
| The handover is a step of an instruction, and the ledger alone signs | Three stolen replicas' keys could then seat a council. |
| **Either ledger countersigns** | Chosen. A recovery of the council needs both, so the two sets always meet. |

The council signs as before, and offers that to all eight replicas. A ledger orders the offer, and agrees unless it has dismissed the council or has no amendment with that change. It then signs no recovery in that epoch.
It keeps the council's signatures in its state, so its replicas finish the handover even if the council is lost at once. The operators then plan again, from the same history.

The cost is one more block of a ledger and one round of its signatures for each handover, and 196 bytes.

## Readers who have missed the switch

A genesis of version 1 does not say that its network has switched. So a transition of version 2 has a mark under its signatures, and no reader takes a true offer for a handover.
Thieves can leave the mark out. A reader refuses that if its genesis is of version 2, if it knows the switch's amendment, or if it knows any handover of version 2.
One who knows none of these cannot tell the network from one of version 1, where five keys are the council.

## What it gives up

Two ledgers that are lost together cannot be recovered, since neither can countersign. That was never promised.
While an enacted replacement waits, five stolen keys could offer each ledger another accumulator for it. They could as well give one a commit and the other an abort, and no recovery mends either.
The small simulation adds the countersignatures itself. Only whole nodes run the offer.

## The attempt to break it

One bug was found and fixed. A ledger countersigned any change that had ever been enacted, even one that a recovery had overtaken, so five stolen keys could seat that node at any later time. See `TestNoLedgerCountersignsAReplacementThatHasLapsed`.
A replacement that is approved just before the switch's cut holds up, and has a test too.

The rest is by reading alone, and no whole nodes were run.

- Within the fault budget, no way to two handovers for one epoch was found.
- `InForce` does depend on what a node has heard. It changes the verdict only on an unmarked handover after the switch, which no honest authority signs, since no switch counts while a handover is due.
- Each replacement of version 1 has exactly one handover, so the epoch of the switch is counted rightly, and older handovers verify as before.
- A peer's offer costs one check of a handover, as any such message did. Only one that the ledger would agree to is submitted.
- A dismissed council, followed by a lost ledger, needs a new genesis even if the authorities come back. It counts as two lost groups.
- A ledger's recovery that was enacted, but had no effect because a receipt came in between, looks to the ledgers like one that waits. Five stolen keys could have it countersigned later, and seat the nodes that the operators and the issuer had approved.

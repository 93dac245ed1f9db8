# 87a Countersigned handovers

## The problem

The council could end an epoch, and so could both ledgers, to recover it. So [the roster could fork](bugs/recovery-rival-handover.md). The cure had to leave alone every byte that 0856bba's clients read.

## Options

| option | why not |
| --- | --- |
| A recovery supersedes its rival at every reader (reasoned) | A log that has ordered the rival has changed its validators. |
| Both ledgers countersign (reasoned) | A lost ledger would block its own recovery. |
| Either ledger countersigns, inside the handover (built, at 0579c5ac) | Earlier clients cannot read such a handover, nor any proof or export after it. |
| The countersignature beside the handover, as a rule of the log (reasoned) | A log runs ahead of its state machine. One that is catching up would not know of the switch, and would change validators where its peers did not. |
| **Either ledger countersigns, and that is a rule for hearing and voting** | Chosen. |

The council signs as before, and offers that to the replicas. A ledger orders the offer, and agrees if an amendment has the change and it has not dismissed the council. It then signs no recovery of the council in that epoch.
A node learns a handover from another only with a countersignature, and votes only for one that it has learned. So a decided block needs no more proof, and logs keep their bytes.
Each handover names the one before, so nodes keep only the latest countersignature.

## Two weaknesses of the first build

- A ledger that had dismissed the council countersigned nothing, so the other could not be recovered. It now countersigns that recovery on its issuer's consent, unless it has signed the council's.
- Five stolen keys could revive a ledger's recovery that had had no effect. A ledger now refuses one once two cycles have settled since its amendment, which a council that heeded it cannot bring about.

## Limits

Clients do not ask for the countersignature. One that is shown the rival before the recovery needs a new genesis file, and so does a new node whose genesis is of an earlier version.
If every node has lost the latest countersignature, one that has missed that handover learns it from the log, or from a new genesis file.

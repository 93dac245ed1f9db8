# head-lapses-after-replacement: a signed head could lapse with its signers

## How it showed

The review of 0856bba found it by reading: replacing two replicas of a stopped ledger would let the others go on.
By reading, it took more than that. A second handover already waited for a quorum to have passed the first. But a node said so before its heads were renewed, and went on saying so once it was stopped.

## Cause

A head with too few present signers cannot be told from a forgery by retired keys.

## Fix

From version 3 a node says that it has passed a handover only while it is not stopped, and once it has left a head of that epoch with a quorum of keepers. So the latest head is never more than one handover old, and one handover lets no head lapse.
That delays a second handover by up to a second. The first build held back a retired node's exit too. With another replica down, and a successor that waited for that exit, no head could then be signed. Simulated seed 691533616 and `TestANewcomerIsFoundThoughPeersHasItsPredecessorsAddress` stalled so. A notice now tells the two apart. A counterfoil never lapses for a node that stamped it.

To believe a lapsed head because keepers vouch for it lost, by reasoning: one ledger and retired keys could then stop the council.

## Tests

`TestAHeadIsCarriedThroughEachHandoverBeforeTheNext`, `TestANodeClaimsNoHandoverThatItsHeadsHaveNotBeenCarriedThrough` and `TestACounterfoilOutlastsItsOtherSigners`. They replace `TestAHeadOutlastsItsSigners`, in which a node saw just what it sees in `TestANodeThatBelievedRetiredKeysResumesWhenItLearnsOfTheHandovers`, and had to do the opposite.

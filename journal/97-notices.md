# 97 Telling a group what its log cannot

## The problem

A group went on serving until its own log told it otherwise. So [a revoked key minted](bugs/revoked-issuer-mints-after-cut.md) at a ledger that was cut off, and [a group that was given up confirmed writes](bugs/returning-group-leaves-untold-gap.md).

## A ledger that hears no council

Only the last was built.

| option | why not |
| --- | --- |
| Serve nobody without the council | Members must be able to fund in an outage. |
| Each replica remembers a revocation by itself | One Byzantine replica would order the thief's rows. |
| Five operators sign a decree | It is a second round of signatures beside the motion, and one more for each kind of change. |
| The ledger takes a motion's five approvals | Those of a void motion could later stop the new key. |
| The ledger takes the amendment early, whole | Steps that are still on their way would run under the wrong rules. |
| **It takes sealed amendments in order, and heeds only what they forbid** | Chosen. |

A sender can make the ledger order each true amendment once. A forgery costs one check of a seal, at most 500 times a second.

## A group that comes back

The instruction alone leaves a window: replicas that have just started can confirm before they have read it, and a dismissed council gets none.
But every confirmation waits for the keepers, who know. Their answer now says so, and the word of three authorities, or of two replicas of one ledger, withholds the confirmation. It adds no message.

Keepers could have refused the head instead. A confirmation goes out after 3 s without one, and the plan could then not have stated the gap.

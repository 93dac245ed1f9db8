# Tests that flat sides changed

| test | change | why it is as strict |
| --- | --- | --- |
| intake: `TestASendersUnmatchedSidesAreLimited` | It sets the total at which a sender's limit is 32,768. | The rows and answers are the same. |
| intake: `TestAllMembersCannotMakeAShardOutgrowItsHostWithUnmatchedSides` | It also scales its million sides to the whole total, which must fit 1 GiB. | The old bound stays. |
| audit: `TestBugsThatAllNodesShareAreCaught` | Three planted lines follow the code. | They plant the same bugs. |
| index: `TestABugInReadingAFilterIsNotCalledDamage` | It follows the new arguments of `screen`. | It asks for the same missing line. |
| layout: `TestTheStateMachinesHaveNoEngineClockDiskOrSocket` | State machines may import `hash/crc32` and `base/scatter`. | It is looser by those two. The second is a secret hash, such as every Go map has, and picks only a bucket. |

A second reader agrees that the layout test is looser: any state machine may now import `base/scatter`. Its one use could reach an answer if two places collided,
so [those are now wider](../65-flat-sides.md#the-attempt-to-break-it). The test of memory keeps its old bound. The other three changes were not read again.

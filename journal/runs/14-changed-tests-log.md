# Tests that were changed for slow nodes

| test | change | why it is as strict |
| --- | --- | --- |
| watch: `TestEveryAlertIsRaisedByItsFault` | It also raises `KorvaneNodeSlow`, by a slow disk. | A step is added, and no other is changed. |
| consensus: `TestRandomByzantineSchedulesEndWellWithinACycle` | Its body is shared with a new test of a timely network. | Its seeds, draws and limit are the same. |
| consensus and replica: the fake networks | They gain a method that does nothing, and a setting that is off. | No assertion is changed. |
| lateness: `TestSlowNodesArePassedOverNamedAndCleared` | It waits for `namedAfter` on its fake clock, which went from 10 s to 30. Its liars' notes have the new field. | No assertion is changed. |

The first three were checked in the attempt to break the change, and are as strict. The last was made in that attempt.

**A second reader found the last one weaker.** It waited for the product's own constant, so it passed with any. It now waits the 30 s that OPERATING.md gives.

**A third reader found that line right.** A longer `namedAfter` now fails. Naming too soon is checked only for the first 3.2 s, as it always was.

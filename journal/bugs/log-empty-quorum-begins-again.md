# log-empty-quorum-begins-again: a quorum of empty folders began a second history

**Fixed. It lost data, beyond the fault budget.**

Three replicas or five authorities on empty data folders counted each other as caught up, and decided blocks from the genesis on. A sound node stored the first of those that was
higher than its own, since nothing compared its parent. Putting the volumes back then left the group stalled, or made CometBFT panic.

[Founding a network once](../61-founding.md) has the cure. `TestAQuorumOfEmptyFoldersWaitsForItsDisks`, `TestFoundersDoNotBeginAgainBesideANodeThatHasAPast` and
`TestASoundNodeNeverGivesWayToAFork` guard it in the log, and `TestReplicasThatBootBeforeTheirVolumesWaitForThem` on real processes.

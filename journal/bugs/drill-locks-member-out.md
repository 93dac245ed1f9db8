# drill-locks-member-out: after a write to a drill, the real network said `LOST_HISTORY`

Seen in the eighth hunt. The two genesis files shared a folder.

- **Cause.** A drill's copy has the network's id, and commands filed their counterfoils by that alone. Their notes had the same fault: a result from the drill ended the note of an unanswered payment on the real network, whose repeat then paid twice.
- **Fix.** Both now record the genesis file's path and the nodes' addresses. A counterfoil counts if it was saved under the same file, or if its group had one of the same addresses. A payment's note serves under any file, since the other may be a proxy's, but a result there only makes it stale for the first.
- **Cost.** A group that is reached under a new file, and at none of its old addresses, is taken for another copy: nothing tells it from a drill. A gateway's folder, and a file that is edited in place, serve one copy.
- **Test.** `TestADrillsCounterfoilIsNotShownToTheRealNetwork`, `TestAResultInADrillEndsNoOrderOfTheRealNetwork`.

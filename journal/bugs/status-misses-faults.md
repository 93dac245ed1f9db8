# status-misses-faults: `status` misses some misconduct

Open. Listed in the review of 0856bba. No cure has been tried.

It counts a node as a signer by that node's own word, and not by the signatures that others receive. It asks no worker whom it has caught. The count of junk is in memory alone.

`TestAProposerOfJunkIsStillNamedAfterARestart` is expected to fail. The other two have no test.

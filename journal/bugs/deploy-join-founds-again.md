# deploy-join-founds-again: a second `join` could authorise a second founding

`join` marked every node that had its keys and no `node.toml`. An operator who removed the settings to have them written afresh got a new mark, and a quorum of such nodes on empty disks could begin a second history. It was found by reading.

The first join now leaves the file `joined` in the party's folder, after the marks and before the settings, so a join that is cut short can be repeated. No later join marks anything. A folder of 49ec826 has no such file, so the settings of any of its nodes count as one.

`TestOnlyAFoundersFirstJoinAuthorisesFounding` failed without the fix. A folder with neither the file nor any settings still looks new: see [the design](../61-founding.md#the-attempt-to-break-those-cures).

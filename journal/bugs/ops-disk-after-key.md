# ops-disk-after-key: `may-destroy disk` needed the key that the runbook had just destroyed

## How it showed

A second reader replaced a node by the runbook. Step 4 destroys the retired key, and step 5 asks `korvane may-destroy disk`. That exited with 1, since `node.key` was gone. So the operator could never be given leave to wipe the disk.

## Cause

The command loaded the configuration as a node does, with its keys. The question about a disk uses none of them.

## Fix

For a disk it does not read the key file. The label in the data folder still shows that the folder is that node's, of that genesis.

## Tests

`TestScripts/deploy` asks both questions without the key file. Before the fix the one about the disk failed for the missing key.

## Cost

None.

## The attempt to break it

By reading, a second reader looked for a yes that the key file used to prevent. The lock, the folder's label, the mark of its last batch and the poll of the other nodes use no key,
and the poll leaves out the seat's holder, whoever that is. The question about a key still loads and checks it. Nothing was found.

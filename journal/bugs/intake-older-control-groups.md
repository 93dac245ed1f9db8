# intake-older-control-groups: a node did not see its memory limit under the first version of control groups

## How it showed

A second reader of [intake-caches-outgrow-the-host](intake-caches-outgrow-the-host.md) gave the code the files of a container with the first version of control groups. It took the whole host's memory for its own. So garbage could still have the node killed there, against what SIZING.md says.

## Cause

The code read `/proc/self/cgroup` as one line, and knew only `memory.max`.

## Fix

It reads each line, and also heeds `memory.limit_in_bytes` of its memory group and of those above it.

## Tests

`TestANodeFindsItsMemoryLimitUnderTheOlderControlGroups` printed `the memory is 4294967296, and should be 2147483648`. No node was run up to a real limit.

## Cost

None.

## The attempt to break it

By reading. A group without a limit gives a number above the host's memory, or a word that is no number, and neither lowers the result. A group's path cannot lead the search out of its tree. The limit is soft, so a wrong one
could cost time and no data. Nothing was found.

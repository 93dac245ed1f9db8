# lab-up-in-another-folder: `korvane up` overwrote the files of a network that runs elsewhere

## How it showed

A member put a real network's genesis at `korvane-data/genesis.json`, where every command looks for it, and then ran `korvane up` to practise. The command failed, but had already replaced all 30 addresses in that file by loopback ports. The hash stayed the same, since it does not cover addresses.

With `--dir` at an operator's folder it also overwrote `node.toml`, and so lost the setting `data_dir`. A node that was then started from that file would have run on an empty disk.
With `--dir` at the folder of `korvane init` it overwrote every `node.toml`, and ran a second network from the same genesis and keys. The runbook forbids that.

## Cause

`localnet.Open` took any folder with a `genesis.json` for a local cluster, and began by giving it local addresses.

## Fix

It first checks that the genesis has the addresses of one block of local ports, and that the folder has all 15 nodes' folders. Otherwise it refuses, and writes nothing.

## Tests

`TestOpenLeavesOtherFoldersAlone` opens a folder for separate hosts, and a member's copy of a genesis. Before the fix both were opened, and the first genesis was rewritten.

## Cost

None. Folders that `korvane up` has made open as before.

## The attempt to break it

**By test.** The fix guarded only a folder that has a `genesis.json`. A party's folder has none until it joins, and a node's genesis may be kept elsewhere. There `korvane up`, `init` and `replay --data` took up the party's real node key,
and wrote their own genesis and `node.toml`. They now refuse a folder that has a `public.json` or a node's `node.toml`. `TestNoClusterIsMadeInAPartysFolder` failed before that.
So an `init` that is killed between its first `node.toml` and its genesis needs a new folder.

**By reading** every place where a command writes or removes a file. That led to [ops-genesis-overwritten](ops-genesis-overwritten.md). `keygen`, `console key`, `statement` and an export of one part replace nothing, and `join` keeps the settings that it finds.
`prove --out` and `check --summary` replace the very file that the user names. `generate`, `replay` and a whole export replace their own files in the folder that the user names. Every folder that `demo`, `replay` and `audit` remove is one that they have just made.

A third reader, by reading, found no honest start that the new refusal stops. `korvane up` writes no `node.toml` before its genesis, so a first start that was interrupted can be run again.

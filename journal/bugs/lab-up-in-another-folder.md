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

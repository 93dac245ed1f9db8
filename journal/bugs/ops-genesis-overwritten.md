# ops-genesis-overwritten: `genesis` and `roster --save` overwrote another network's genesis

## How it showed

A reader followed the runbook after a stolen issuer's key. `korvane genesis` made the second network's file, and wrote it over the first's without a word. The old export then failed its audit, and an old proof proved nothing.
Only that file has the handovers that were saved in it.

The example of `korvane roster --save genesis.json` goes the same way. Without `--genesis` it reads the network of `korvane up`, and would write that over a real network's file. Either command would also replace a key.

## Cause

`deploy.SaveGenesis` looked at the old file only to keep its handovers. Only `join` refused the file of another network.

## Fix

It replaces nothing but a genesis of the same network, or an empty file. The runbook says to keep the old genesis with the export.

## Tests

Two commands in `deploy.txtar`. Before the fix the first exited with 0.

## Cost

Whoever assembles a genesis again with other rules must first move the draft aside, or give `--out`.

## The attempt to break it

Nothing was found. **By test,** `TestUpStartsWithoutTheKeyOfANodeThatWasReplacedUnseen` saves a handover over the network's own older file, as `roster --save` does, and starts from it.
**By reading,** every documented use of `genesis`, `join` and `roster --save` writes a new file or one of the same network. The hash covers neither addresses nor handovers, so a change to either is not refused. The runbook's second network needs the old file moved aside, and the message says so.

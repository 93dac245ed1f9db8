# edge-output-temporary: writing `FILE` destroyed `FILE.tmp`, or whatever that linked to

## How it showed

In the attempt to break [edge-prove-out](edge-prove-out.md). `prove --out proof` overwrote the target of a link named `proof.tmp`, and removed a file of that name. A new key could likewise end up in a file that somebody else had put there.

## Cause

The output went by way of a fixed name, which suits a node's own folder and not a user's.

## Fix

`disk.WriteOutput` makes a new file with a random name, and keys are written with it too.

## Tests

`TestOutputUsesNoFileThatIsBesideIt` printed `the two outputs and the two other files have new;new;;new;`.

## Cost

A command that is killed may leave a file named `.partial-*`.

## The attempt to break it

A second reader looked for other fixed names in a user's folder, and showed two by tests: see [edge-links-in-an-export](edge-links-in-an-export.md). Those that remain are in a node's own folder.

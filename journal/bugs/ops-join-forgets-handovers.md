# ops-join-forgets-handovers: joining again put an older genesis in a party's folder

## How it showed

By reading, and then by a test. An operator has brought the genesis in its folder up to date with `korvane roster --save`. It then adds a worker as WORKERS.md says, with `korvane join` and the file that it was first given.
The copy in the folder was back at epoch 0, so whoever started from it trusted the retired keys again.

## Cause

Handovers are not part of the genesis's hash, and `join` replaced any copy that had the same hash.

## Fix

The new copy keeps every handover that the old one had. If the two files have different handovers for one epoch, `join` fails and writes nothing.

## Tests

`TestJoiningAgainForgetsNoHandover` printed `the folder's genesis is back at epoch 0`.

## Cost

None.

## The attempt to break it

A second reader tried by test a copy with another handover for the same epoch, which is rightly refused and left alone (`TestJoiningReplacesNoCopyThatHasAnotherHandover`).
A copy that could not be read was replaced without a word by the genesis of epoch 0. `TestJoiningReplacesNoCopyThatItCannotRead` failed, and `join` now refuses and leaves the file.
By reading, `korvane roster --save` and `korvane genesis` could also write over a file of the same network that had later handovers. The first would need retired keys to hide those from it.
All three commands now write with `SaveGenesis`, which only the tests of `join` try on such a file.

A third reader checked that change by reading, and found no fault. `SaveGenesis` writes the original genesis whatever amendments its caller knows, verifies each handover that it keeps, and replaces the file in one step.
Only `join` refuses a file that is damaged or of another network. The other two commands replace it, as they do any file that is named for their output, and `roster --save` is the way to get a damaged copy back.

# edge-forgotten-exit-codes: prove and hold gave a forgotten date the exit code of a no

## How it showed

By reading. For a trade whose date is forgotten, `prove`, `hold`, `release-hold` and `urgent` exited with 3, as they do for one that was never saved. C1 promises 6, since the trade may have settled.

## Cause

These commands did not tell that state from the others in which there is nothing to do.

## Fix

They exit with 6. `obligation` and `side` still exit with 0, because to name the state is all that they are asked for.

## Tests

`TestAForgottenDateIsNoRefusalAtATerminal` now also runs `request-cancel`, `hold` and `prove`. It printed `hold exits with 3` and `prove exits with 3`.

## Cost

None.

## The attempt to break it

A second reader followed, by reading, a forgotten date through every command that names a trade or a side, alone and beside a refused row. Each that acts exits with 6, also once something has been sent. Nothing was found.

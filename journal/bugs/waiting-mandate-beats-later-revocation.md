# waiting-mandate-beats-later-revocation: a mandate typed in an outage seemed later than a revocation that followed it

## How it showed

On real processes, before any release had it, for two members of two. While the council is paused, one desk runs `korvane mandate`, which waits. Four seconds later the firm's gateway is told to revoke.
When the council was back the mandate went first, and the revocation was `OVERTAKEN`. The venue kept a mandate that the firm's last word had ended.

## Cause

The SDK dated a mandate when the read for its number was answered, which was after the outage.

## Fix

It takes the time before that read.

By reading, the two can still land in the other order: the revocation is saved, and the waiting command then reads the next number and gives its mandate. Both answers are then true, and the command had not yet ended. That was not seen in six tries.

## Tests

`TestAMandateThatWaitsForTheCouncilKeepsTheTimeOfItsCall`.

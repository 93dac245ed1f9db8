# waiting-mandate-beats-later-revocation: a mandate typed in an outage seemed later than a revocation that followed it

## How it showed

On real processes, before any release had it, for two members of two. While the council is paused, one desk runs `korvane mandate`, which waits. Four seconds later the firm's gateway is told to revoke.
When the council was back the mandate went first, and the revocation was `OVERTAKEN`. The venue kept a mandate that the firm's last word had ended.

## Cause

The SDK dated a mandate when the read for its number was answered, which was after the outage.

## Fix

It takes the time before that read.

## The other order

The revocation could also be saved first. The waiting command then read the next number, and gave its mandate. Stopping that command while the council returned showed it at the first try.
A revocation now signs its time too, and `SetMandate` and the command sign nothing if five authorities call it later than their own start. One without a time, as 68e3ceba's programs sign, is dated only by its cycle.

`korvane mandate --revoke` also gave up at once if every authority refused the connection. It now tries until its timeout.

## Tests

`TestAMandateThatWaitsForTheCouncilKeepsTheTimeOfItsCall`, `TestAMandateThatWaitsForTheCouncilYieldsToALaterRevocation` and `offline.txtar`.

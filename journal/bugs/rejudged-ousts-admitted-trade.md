# rejudged-ousts-admitted-trade: with no outage, a trade within its mandate was rejected

The seventh hunt found it, at 0856bba.

## How it showed

Between a cut and its commit came a trade of 1,200 that was over, and one of 500 that was within. The first settled, and the second was rejected.

## Cause

What was judged again counted as open from its own place, though its room came with the commit.

## Fix and cost

In version 3. That of [queue-ousts-admitted-trade](queue-ousts-admitted-trade.md): what waits is judged at the commit.

## Tests

`TestATradeThatIsJudgedAgainPushesOutNone`.

# known-6: a league of readers kept a member from revoking a mandate

## How it showed

With two authorities down, 40 members who read their own statuses had another's read of one mandate refused 97 to 99 times in 100. A revocation took from 12 s to over 30.

## Cause

That read was charged as 4,096 rows. Only small calls had a reserve in a full limiter, and any larger call had to win a race against the league's retries. Promise 19 had been narrowed to `Submit` for that reason.

## Fix

The terms of one mandate are a small call. Every limiter also has a line: a caller with less than an equal part waits in it with one call, room that comes free goes to the line first,
and a caller that is refused after 1.5 s keeps its place for 30 s. The reserve for small calls does not count against the line. The long response to a `GetStatus` of shaped trades
now counts against its caller alone, since it used to enter the limiter a second time. Promise 19 has its whole width again.

## Tests

`TestALeagueOfReadersCannotKeepAMemberFromRevokingAMandate` is the case that first showed it, on real processes.
`TestALeagueThatFloodsALimiterStarvesNoCallOfAnySize` has leagues of 12 to 599 on a fake clock. Without the line it printed `a call of 4096 rows has not been let in`.

## Cost

In a full limiter, one call of each caller may now wait for up to 1.5 s before it is told to retry. A waiting call holds its request, within the bound for its member. No format changed.

## The attempt to break it

A second reader tried, by reading, to block the line: with waiters that give up and keep their places, with the reserve's small calls, with unread responses, and with streams, which never leave. Each member of a league gets ahead at most once, and streams have no line. Nothing was found.

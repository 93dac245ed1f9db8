# api-unread-answers-push-out-longer-ones: a league's unread responses had every longer response to another member cut off

## How it showed

In the attempt to break [api-requests-crowd-out-batches](api-requests-crowd-out-batches.md), on real processes. Each of 32 members left one response of `Submit` and one of `Reserve` unread, each a row short of a full call.
Another member's full calls then ended with a broken stream. The league needs to send nothing more, and can do the same at every node, so that member's rows are taken but it never hears so. That breaks promise 19.
By arithmetic, 600 members can do it to any call of `Submit` with over 110 rows, and to any call of `Reserve` or `PlaceOrders` with over 14 or 28.

## Cause

When a limiter's unsent responses are too many, the member with the most loses its oldest. Every response counts as unsent from the moment it is made. So a member whose one response was longer than each of the league's had the most, and lost it before a byte was written.

## Fix

A response is spared until others that weigh half of the bound have been made after it (`eviction.NewPatientPool`). Among the older ones, the member with the most still loses its oldest. This holds for every limiter and for `Submit`.
A league would now have to have a whole limiter's worth of calls answered in the moment that it takes to write one response, and again at each retry.

## Tests

test/hostile: `TestALeaguesUnreadAnswersCannotPushOutALongerOne` printed `Ada's full call to Submit ended with internal: stream error`, and the same for `Reserve`, before the fix. eviction: `TestAPatientPoolSparesAPlaceOnlyWhileItIsNew`.

## Cost

None in memory, since the bound is the same. A member that is slow to read can lose its response while another has more, if all of the other's are new. No format has changed.

## The attempt to break it

By test, a league that keeps calling can still cut off a slow reader, since a limiter's worth of empty rows is answered in about 50 ms. That is [api-busy-league-pushes-out-slow-answers](api-busy-league-pushes-out-slow-answers.md), and is open.
By reading, the bound on memory is as it was, since the pool evicts until it is under its limit even if all places are new. New responses weigh about half of the bound at most, so one member's flood cannot push out another's response without a league's older ones.
The test cannot lose a race, since it waits for each of the league's responses and none is made after Ada's.

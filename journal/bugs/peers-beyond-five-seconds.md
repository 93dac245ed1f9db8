# peers-beyond-five-seconds: no link is made over a round trip of 5 s or more

**This bug is open. Such a node counts as down and does not catch up, and nothing is lost.**

## How it showed

It was left by the fix of [peers-longest-round-trip](peers-longest-round-trip.md). Promise 17 says that a slow link only makes catching up slower, and names no distance at which that ends.

## Cause

Showing a key takes two round trips, and a stranger may hold a connection for 10 s. The dialer therefore gives each round trip 5 s.

## Fix

None keeps both promises. A key is shown only by the answer to a fresh challenge, and until that comes a distant peer has sent nothing that a stranger could not send.
So any bound on a stranger's time is a bound on distance. Saving a round trip could double the limit, but not remove it. The limit is more than three times the round trip over two geostationary hops.

More time for connections from a listed peer's address was weighed too, and not built. A connection is also closed after 10 s of silence, and a call ends after 20 s, so it would move the limit by a few seconds.

Commit 3234107a gave each round trip 15 s, and added the distance to those two limits. On real processes a wiped authority was then rebuilt over a round trip of 6 s, in 72 s. Over 12 s it was not ready within two minutes.
So the limit only moved. A stranger could hold a connection for 30 s, and each dialer would keep three times as many knocks open at a paused peer. It was taken back.

## Tests

`TestAPeerIsAdmittedHoweverDistant` tries 6 s on a fake clock. It is expected to fail, and prints `i/o timeout`.

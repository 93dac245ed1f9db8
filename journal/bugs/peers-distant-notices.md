# peers-distant-notices: over a round trip of more than 0.67 s, no notice was ever heard

## How it showed

A second reader looked for the mistake of load-2 elsewhere. A newcomer at such a distance never learnt that it had its seat, a retired node never stopped, and
an authority never signed the second handover of a distant group.

## Cause

An enquiry takes three round trips, and was given up after 2 s.

## Fix

A seat that has not answered in 2 s is asked again, and given 20 s. Only one such enquiry is open to each seat, and the short ones go on beside it, so a dead seat delays nothing more than before.
A handover counts a late answer in its next tries, for 20 s, and only while the key that gave it has the seat.

## Tests

`TestADistantNewcomerHearsThatItHasTheSeat` printed `it has not heard of its seat` after a minute. `TestAHandoverDoesNotWaitForEverForADistantGroup` and `TestADistantNodeThatIsRetiredIsDismissed` failed too.
No handover was tried on real processes at such a distance.

## Cost

One more open connection to each silent seat. Of a seat that does not answer promptly, the word that it has caught up may be 40 s old when a handover is signed. No format changed.

## The attempt to break it

A second reader, by reading only, tried to have a late answer count for another holder of the seat, twice in one try, or after its enquiry had been cancelled, and found no way. A patient enquiry
outlasts the try that began it, as it must. It may take 20 s, and its answer counts for 20 s more, so the word of a slow seat can be 40 s old. The cost above said 20, and was corrected.

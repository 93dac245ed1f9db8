# known-guessable-legs: the legs of a nearly empty cycle could be guessed

## How it showed

Every member is shown each proposal, which has a hash of each ledger's legs. With one or two trades in a cycle, a member could try all that are possible until the hash matched.
A replica had less to try, since its own ledger's legs name the parties. That broke promise 15, and was listed under "Not promised".

## Cause

The hashes had no salt. A salt must follow from the council's log, so that every authority and the audit get the same one, and must still be unknown outside the council.

## Fix

The signatures on a cut are such a thing. The log agrees on them, they pass only among authorities, and nobody else can make them. The council keeps the hash of the latest cut's signatures,
and derives a salt for each cycle and ledger. A ledger gets only its own, in its part.

The inquiry that travels with a lock had the same gap. It lists the accounts that were short, and the proof of a reservation's certificate in the same instruction may have its leaf. It now has the salt too.

A proposal still says how many legs it has.

## Tests

- council: `TestTheLegsOfANearlyEmptyCycleCannotBeGuessed` printed `the proposal confirms a guess at the legs on reserve: [{0 -100} {1 100}]`.
  `TestTheAccountsThatAreShortCannotBeGuessed` and `TestASaltDependsOnTheSignaturesOfTheCut` cover the rest.
- test/independent still nets each cycle for itself, and demands the certified hashes. It now reads the salts from each ledger's audit log, as the issuer. A missing salt fails the rule.
- `TestApplyLeavesNettingToItsCaller` gave one of its two councils the cut without its signatures. Both now get the same entry, and it asserts the same.

## Cost

A part and an inquiry each have 16 more bytes, so the digests of proposals and the vectors have changed. The council's snapshot has 32 more. A member who knew every trade of a cycle can no longer work out the two hashes.

## The attempt to break it

By reading, a second reader followed the cut's signatures. They are sent only to authorities, no peer can have a cut signed again, and only operators read the council's audit log.
The secret is set in one place, from the ordered entry, and is in the snapshot. Two thousand new seeds of the simulator, with handovers, wrong clocks and restarts, showed no divergence, and test/independent passed with its audit.
That check would have passed with one salt for everything, so it now demands a new one for each part. A test showed the same gap in the leaves of reservations' certificates: see [core-guessable-reservations](core-guessable-reservations.md).

# core-guessable-reservations: the proof of one certificate confirmed a guess at other members' reservation

## How it showed

In the attempt to break [known-guessable-legs](known-guessable-legs.md). Two reservations were drawn in one instruction. The proof that one beneficiary was given had the leaf of the other's certificate, and
it could try parties, ids and amounts until that leaf matched. The proof of a cycle's certificate, which every member can have, may have such a leaf as well. That broke promise 15, for any id that can be guessed, such as `margin-7`.

## Cause

A reservation's certificate named the digest that its member had signed, which is a hash of the terms alone. Every other step has a signature or a salt in it, or is public.

## Fix

The certificate names a digest of the request with its signature, which only the two parties, the authorities and that ledger see. The log agrees on the signature, and `GetReservation` already gave it to both parties.

## Tests

council: `TestAReservationCannotBeGuessedFromTheProofOfAnother` printed `Dee's proof confirms the guess that eve has drawn 60 from ada`.
The tests, the simulator and the audit that worked out a reservation's digest now use the new one, and assert the same. test/independent has its own encoding of it. It demands exactly one certificate among all the signatures with which a reservation was sent.

## Cost

Certificates and receipts name another digest, with the label `signed-reservation`. What a member signs is unchanged. To check a certificate one needs the request's signature as well as its terms. The vectors have `certified_digest`.

## The attempt to break it

A second reader sent a reservation again under a new key, while it was held and after it was drawn (`TestAReservationThatIsSignedAgainByANewKeyIsMadeOnce`). It was locked once and got one certificate, since the id decides what is new.
By reading, the ledger, a blocked reservation, a release by motion, the SDK, the audit and PROTOCOL.md all take the digest from the request that the log kept, and `prove` is for trades alone.
The fix had brought one bug: `korvane reservation --json` printed the certificate without the signature, so nobody who was shown that output could tie the digest to the terms.
It now has `signature`, and `TestScripts/members` failed without that.

A further reader checked, by reading, that the output now gives every field that the certified digest covers: `kind` gives the action, and a reservation names no other reservation.

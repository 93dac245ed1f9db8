# outcomes-wrong-reference: an outcome had the reference of terms that never settled

Found by the review of 0856bba. Two signed trades had one id. The first was countersigned, and `ListOutcomes` named the second.

- **Cause.** It took the last instruction with the identity, whatever its terms.
- **Fix.** One function, `ownerOf`, gives each saved trade to one instruction, by its terms and the network's record of the match. Every answer uses it.
- **Cost.** None.
- **Test.** `TestGateways/OneReferenceForATrade`.

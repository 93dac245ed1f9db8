# hostile-book-cycle-lengthened: a test no longer carried its hostile book on

The review of 0856bba listed b17adbe2 and b5e7c9d1. Explained, and not undone.

`TestAHostileBookSettlesAndCostsHonestMembersNothing` wants the whole book to end in cycle 1, which it does only if that cycle is not late.
`TestACarriedHostileBookCostsHonestMembersNothing` holds a carried one to the same bound of 0.1 points, though without processes. That was checked by reading.

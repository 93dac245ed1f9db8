# sdk-overtaken-mandate-called-in-force: two liars and a laggard revived a revocation

**How it showed.** A revocation was sent again after a later mandate. Two liars and one authority that lagged called it in force, and `GiveMandate` returned nil while the venue had a live mandate.

**Cause.** The SDK believed three, once [five had reached the number](sdk-mandate-read-before-its-write.md). An acknowledged later mandate is sure to be at only three honest authorities.

**Fix.** "In force" takes five. If three say it and others say `BAD_MANDATE_NUMBER`, all are asked again, and after a second a read from five decides.
Five alone would wait for ever while two are cut off and a third refuses falsely. The other writes that are believed from three are refusals, or stay true for good.

**Test.** client: `TestARevocationThatWasOvertakenIsNotCalledInForce`.

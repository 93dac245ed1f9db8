# known-4: the SDK signed a mandate again, and undid a confirmed revocation

## How it showed

`SetMandate` was taken, and its answer was lost. The member revoked the mandate from another desk. The first call then signed the old limits under a new number.

## Cause

The SDK took `BAD_MANDATE_NUMBER` to mean that its mandate had never been in force, and began again.

## Fix

`SetMandate` signs once. If its number has been passed, it ends with `ErrOvertaken` inside an `UnansweredError` that says `MaybeSaved`. `RevokeMandate` goes on until the last mandate is a revocation.
`Modify` also signs again, but only after `STALE_VERSION`, which proves that its row was never saved.

## Tests

`TestARetriedMandateDoesNotUndoALaterRevocation` is the case that first showed it. Before the fix it printed `Now number 3 is live, with the old limits`.

## Cost

If two desks give a mandate at the same moment, one is now told so, where both used to succeed in turn.

## The attempt to break it

A second reader found that the command line still led to a second grant: see [edge-repeated-mandate](edge-repeated-mandate.md). `TestAnOvertakenRevocationGoesOnAndNeverSaysThatNothingWasSaved` shows that a revocation does go on when it is overtaken. It also showed that a failure of the second try was reported as if nothing had been saved, which is mended: from then on every error goes through `AfterSending`.

# venue-cannot-cancel: a venue could not cancel a trade that awaited approval

Found by the review of 0856bba. It got `BAD_FIELD`.

- **Cause.** A venue could give nothing but trades.
- **Fix.** It can cancel, hold and release one that is not saved.
- **Cost.** None.
- **Test.** `TestAVenueCanCancelWhatAwaitsApproval`.

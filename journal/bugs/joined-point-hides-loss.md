# joined-point-hides-loss: a lost point passed once it was joined with a later one

The attempt to break [reads-wait-for-lost-history](reads-wait-for-lost-history.md)'s fix found it. Reads at a back office's running point got `NOT_READY` until the new batches had passed the lost ones, and none was told of the loss.

- **Cause.** A join took each mark's highest count, and a recovery uses batches' numbers again and has blocks and versions leap. A `Reader` that submitted first hid its own loss in the same way.
- **Fix.** A point keeps apart what was counted after different numbers of recoveries. In text that number is a run of leading zeros, which 0856bba reads as before. A reader's point keeps what it has lost until a read has been told. See [the design](../95-marks-that-outlast.md).
- **Cost.** A running point gains a few pairs with each recovery. A program that drops the zeros itself is still told of lost batches, but not of lost blocks or versions.
- **Test.** `TestALostPointStaysLostWhenItIsJoinedWithALaterOne`, which now takes both points from the SDK, and `TestWhichPointsACouncilsRecoveryLoses`.

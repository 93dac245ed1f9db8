# cancel-saved-but-settles: a side that was called withdrawn matched and settled

Found by the review of 0856bba. A side with a trade id was cancelled by date, parties and reference. The answer was "the side can never match". The same happened to a whole trade that was named with its own reference.

- **Cause.** The target became a side's name without the trade id, so the gateway withdrew a side that never existed.
- **Fix.** `names.meant` resolves every form of target to the folder's own instructions first. A name that neither the folder nor the network knows is `provisional`.
- **Cost.** A side from another desk cannot be withdrawn before it has arrived.
- **Test.** `TestAGatewayKeepsToTheFirmsIntent`, `TestEveryNameReachesAnUnsentSide`.

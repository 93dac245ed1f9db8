# outage-release-ends-other-desks-hold: a release from an outage ended a later hold from the command line

Found by the attempt to break [the gateway's new order](../85-gateway-truth.md). The repeat was saved.

- **Cause.** The first version was always taken for the side's own hold.
- **Fix.** It is only if the side had one. Before version 3 that is still assumed for a pair that is named by its id, or a side from another desk that is named by its trade id.
- **Cost.** None.
- **Test.** `TestGateways/ChangesKeepTheirOrder`.

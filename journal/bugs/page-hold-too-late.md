# page-hold-too-late: a hold after the cut-off was shown as if it held

Found by the review of 0856bba, in a browser. The cycle that was cut then settled the trade.

- **Cause.** A status does not say from when a hold applies.
- **Fix.** The hold's result names the cycle that can still settle it. So does the status while any such cycle is undecided, even if the hold came in time.
- **Cost.** None.
- **Test.** `TestTheGatewaysPageInAnOutage`.

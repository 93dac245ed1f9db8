# old-twin-blind-to-new-entries: a gateway of 0856bba missed what its upgraded twin had taken

Found by the attempt to break [the gateway's new order](../85-gateway-truth.md). It confirmed a trade twice, and sent an old release. 14f259a1 brought it.

- **Cause.** The column from which that release builds its index was left empty.
- **Fix.** It is written again.
- **Cost.** None.
- **Test.** `TestEntriesKeepTheKeysThatAnEarlierReleaseGoesBy`.

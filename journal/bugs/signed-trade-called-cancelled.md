# signed-trade-called-cancelled: a trade that had settled was withheld and then cancelled

Found by the seventh hunt. The firm had given out its signature under another reference.

- **Cause.** The second instruction was taken for unsent, and the network was not asked.
- **Fix.** Such an instruction cannot be given on hold. To hold, cancel or decline it is not confirmed, and the latter two name the reference that can settle.
- **Cost.** None.
- **Test.** `TestGateways/OneReferenceForATrade`.

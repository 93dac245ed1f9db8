# advice-ignores-present-hold: a sese.024 blamed a hold on the wrong party

Found by the seventh hunt. The buyer had released a carried trade, and the seller held it. The buyer was told `PREA`.

- **Cause.** The advice went by who held it in the last cycle.
- **Fix.** It goes by who holds it now, also for a part of a shaped trade.
- **Cost.** None.
- **Test.** `TestGateways/MessagesTellThePresent`.

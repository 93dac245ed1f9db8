# side-loses-its-trade-to-signed-one: a trade that a side had made its own went to a signed whole trade, in doubt or after a restore

Found by the eleventh hunt. Both references got a sese.025.

- **Cause.** The side had the better claim only while it was stored as `saved`, and left no note.
- **Fix.** It keeps its standing in doubt. Before it is named as the owner, the network notes that the signed one is not.
- **Cost.** A note for each such pair. It was not timed.
- **Test.** `TestASideKeepsItsTradeFromOneThatWasOnlySigned`.

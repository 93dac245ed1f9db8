# restored-gateway-cancels-signed-trade: a restored gateway cancels a trade that it has signed

Found by the attempt to break the gateway. It is what is left of [gateway-older-folder](gateway-older-folder.md). A whole trade is withheld when the folder is copied, and is then signed. After a restore it is
called cancelled, since the network has not had it. The counterparty then submits it. `Find` shows the trade from then on. A mandate that is still on its way can do the same.

- **Cause.** The folder had forgotten the signature, and no party could bar a whole trade alone.
- **Fix.** In version 3 the gateway has a veto acknowledged before it says `cancelled` or `declined`, at a member and at a venue. For a mandate it uses up the next number. See [the design](../89-vetoes-and-repeats.md).
- **Cost.** A signature and a write for each such ending. A signature binds only once its trade is saved. A decline raises the mandate's number, and overtakes another desk's mandate that is on its way.
- **Test.** `TestAnOlderFolderCancelsNothingThatCanStillArrive`, and those in intake/proviso_test.go.

# restored-gateway-cancels-signed-trade: a restored gateway cancels a trade that it has signed

Open. It is what is left of [gateway-older-folder](gateway-older-folder.md). A whole trade is withheld when the folder is copied, and is then signed. After a restore it is
called cancelled, since the network has not had it. The counterparty then submits it. `Find` shows the trade from then on. A mandate that is still on its way can do the same.

- **Cause.** The folder has forgotten the signature, and no party can bar a whole trade's identity alone.
- **Not built.** A cure needs a new kind of row in the protocol. 0579c5ac never called any whole trade cancelled, which took that answer from every firm that has restored nothing.
- **Test.** `TestAnOlderFolderCancelsNoTradeThatItHasSigned`, which is expected to fail.

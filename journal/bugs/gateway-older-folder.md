# gateway-older-folder: a restored gateway took sent instructions for unsent

An instruction awaits approval, or is withheld, when the folder is copied. It is then sent, and the copy is restored. A cancellation or a hold was `noted`, and a refusal `declined`, while the network went on with it.

## The first fix, and what it missed

A gateway asked the network about sides and trades from before its start. That left out transfers, reservations and mandates, and whatever was signed and had yet to arrive.
It also left out an instruction that the copy never had, and that a retry then made anew.

## The fix

No folder can tell that it is old, so none is believed. A cancellation or a refusal first makes the entry `stopped`, which needs no network and wins against any approval. Only a bar on the network makes it `cancelled` or `declined`.

| kind | the bar |
| --- | --- |
| a side | Its withdrawal, which also holds for one that has yet to arrive. |
| a transfer | One under the same id for twice the largest amount. The ledger refuses that, and an id is answered once. If the id is used, sending the real one only reads its answer. |
| a reservation, a draw or a release | Likewise, the release of a reservation that cannot exist. |
| a whole trade | None, since no party can cancel alone. It stays `stopped`, and `Find` goes on looking for it. |
| a mandate | None. Signing the present one again would take its number, but also that of another which awaits approval, or of a revocation. It stays `stopped`, unless its number is taken. |

No rule of the network changed, so this works in both versions. A witness outside the folder was rejected, because a host's image restores that too.
A bar costs a row of the member's quota. A hold still only asks, and its advice no longer says that the instruction cannot settle.

Tests: `TestGateways/AnOlderFolder` and `TestAnOlderFolderDeclinesNoTransferThatMayBeSent`.

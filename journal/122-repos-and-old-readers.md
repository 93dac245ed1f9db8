# 122. Repos and old readers

A program that knows no repos must neither sign one unknowingly, nor take one for a sale. The first is given: it leaves the close out of the digest, so its signature is good only for a sale.

## What it is shown

[Free deliveries](101-free-deliveries.md) are shown to old programs as sales with their true amounts. That will not do here. An open has all the terms of a sale, so a back office would book an outright purchase of bonds that it must return.

| option | verdict |
| --- | --- |
| Show the two parts, as of a shaped trade | The balances would add up, and each leg would be confirmed as `TRAD`. A sale's own row would be found as "saved", with the repo's status. |
| A new `kind` | 68e3ceba ignores that field too. |
| Damage the terms, such as the ISIN | Old statements would fail to add up, and not say why. |
| **The pass says `reads_repos`, or the answer is refused** | Built. The pass is in every request already, and the flag needs no signature. |

A refusal that another member could cause would be a way to stop a rival's back office. Only a member's own signature puts a repo in its feed, so there the whole page is refused.
Anybody can allege a repo, so a side is refused by itself. 68e3ceba's SDK asks for the status of each side that it lists, and drops those that are not unmatched. So it leaves them out with no change to the list's pages.

A sale's answer has one byte of `differs`, and old clients check its proof. Against a repo it would have been empty. It names the shape, which is true: one is saved in two parts.

## Who is the buyer of a close

| option | verdict |
| --- | --- |
| The trade's buyer, with a flag to turn the amounts | A program that forgets the flag moves money the wrong way. |
| **Whoever pays** | Built, as in the first try. A program that forgets gets `unknown` when it asks for a status. Funding, statements and netted reports needed no change to their sums. |

The close also has its own date as its settlement date. A CSV list of outcomes has no new column, since a closed period's statement must keep its bytes. Its `part` says `open` or `close`, at which a reader of numbers stops.

## ISO 20022

A sese.023 has the types `REPU` and `RVPO`, and no place for a close: markets send two linked instructions, or a sese.033. Two instructions are the fault that this work removes, and the repository has no schema of sese.033 to test against.
So the close goes in a supplement, and those types are refused without it.

## Shapes

The command line and the gateway dropped a shape on a payment in silence. They now refuse it, and one on a repo. Parts of a repo would each need their own close, and a rule for the rounding of two prices.

# 134: automatic credit

## The problem

When cash is scarce, leaving out a short member's trades costs 11 to 22 points of a cycle's value. T2S lends against the bonds that are being bought.
A model that calls the real netting had shown that repos of one cycle, signed shortly before the cut-off, do as well as a line that the council keeps, and better for a dealer: 99.95% against 91.3%.
They need no replicated rule. The model had an unlimited lender, and no gateways.

## What counts against the limit

| option | verdict |
| --- | --- |
| Net a roll against the close that it funds | Reasoned. Nothing links two obligations, so the open can settle and the close fail. The borrower would then owe twice the limit. |
| Lend at most half the limit in a cycle, so that every loan can roll | Reasoned. A member that needs 900 of its 1,000 would fail a trade, where an overdue close harms nobody more than a roll does. |
| Ask the network before each loan | Reasoned. It cannot show what another gateway is about to sign. |
| **A table of loans in the folder, each counted until the network shows its end** | Built. A roll needs room for both, and a loan that cannot roll is carried against its collateral. |

A loan is recorded and sealed first, and its side is then an ordinary instruction. That costs a second seal, of about 0.1 s, and leaves the path of instructions as it was.
A gateway that dies between the two leaves a loan that another sends, or that lapses. The reference comes from the trade id, so a borrower that withdraws a side and offers other terms gets no second signature.

The clock frees nothing. An overdue cycle keeps its cut-off, and can save a side long after that. So a side has lapsed only when a read that includes its cycle's commit lacks the trade.

A folder can be new, restored, or ahead of a recovered network. It then reads all the firm's open trades once, and takes in those whose ids are credit's.

## Smaller choices

- The network has no channel for a lender's prices, so the borrower keeps a copy. A loan may be for less than the lender's value, so that a price which has risen stops nothing.
  It must be for half at least, or a cent could use up the lender's daily sum of face value.
- A haircut of `0.02` may be 2% as a spreadsheet stores it. A column in which every figure is that small needs percent signs.
- A close that fails for good stops its line. Counting it for ever would need a command to write it off.

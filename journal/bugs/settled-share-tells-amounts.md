# settled-share-tells-amounts: a quiet cycle's settled share tells what others' trades are worth

- **Severity:** leak
- **Who is affected:** Members that trade in a cycle with very few trades.
- **What happens:** The published share of value that settled tells a member what the other trades are worth, though not whose they are.
- **What to do:** There is no workaround.

## Record

**This bug is open.** The ninth hunt left it as a lead, and a test of the council confirms it. It is what [small-cycles-leak-amounts](small-cycles-leak-amounts.md) left.

**How it shows.** A cycle settles a member's trade of 100, and carries one other. Its share is 25.00%, so that one is worth 300. The member learns neither its parties nor its security, nor anybody's balance.

**Cause.** Promise 11 has each cycle report the value that it settled, and a ratio of two sums tells one of them to whoever knows the other.

**Fix.** None is possible while every member is told the share, as promise 11 says. A true share, however coarse, tells whether a member's own trade is worth more than some multiple of the other. The member chooses that amount, so each cycle that tries the other trade halves its doubt, and a dated trade is tried in hundreds.
The last release's `korvane cycle` prints the figure for every cycle that tried anything, so a node cannot leave it out without giving a wrong answer. Nor can it tell only older programs, since anybody can run one.

| option | verdict |
| --- | --- |
| Withhold it below some number of trades | The member can pad the cycle with its own, as [a seller did](padded-cycle-leaks-balance.md). |
| Round it | The member chooses its own amount, and a carried trade gives it several cycles to narrow down the other. |
| Withhold it below some number of members | It ends promise 11 on every small network. The last release's SDK has no way to say "unknown", and would report that nothing settled. |

**Cost.** None, since nothing has changed.

**Test.** `TestTheSettledShareDoesNotTellWhatAnotherTradeIsWorth` is expected to fail.

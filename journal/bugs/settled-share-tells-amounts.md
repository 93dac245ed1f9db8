# settled-share-tells-amounts: a quiet cycle's settled share tells what others' trades are worth

**This bug is open.** The ninth hunt left it as a lead, and a test of the council confirms it. It is what [small-cycles-leak-amounts](small-cycles-leak-amounts.md) left.

**How it shows.** A cycle settles a member's trade of 100, and carries one other. Its share is 25.00%, so that one is worth 300. The member learns neither its parties nor its security, nor anybody's balance.

**Cause.** Promise 11 has each cycle report the value that it settled, and a ratio of two sums tells one of them to whoever knows the other.

**Fix.** None was built, since each that we weighed fails.

| option | verdict |
| --- | --- |
| Withhold it below some number of trades | The member can pad the cycle with its own, as [a seller did](padded-cycle-leaks-balance.md). |
| Round it | The member chooses its own amount, and a carried trade gives it several cycles to narrow down the other. |
| Withhold it below some number of members | It ends promise 11 on every small network. The last release's SDK has no way to say "unknown", and would report that nothing settled. |

**Test.** `TestTheSettledShareDoesNotTellWhatAnotherTradeIsWorth` is expected to fail.

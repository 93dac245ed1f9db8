# random-market-names-a-spender: four of netting's properties fail now and then

A whole run of `.ci/run` at d3ae5a66 found it, in `TestUrgentObligationsTakeEveryPlaceThatIsDueToThem` with `-rapid.seed=7791375223336960788`. That seed fails at 0856bba too.

## Cause

The tests were wrong. They force markets of at most 200 obligations through the code for books of over 262,144, and demanded that nobody is ever named for spending the budget. That code gives an account eight pairs for each debit under version 1's rule, which the tests use, and which cannot change. Here two members had 151 obligations in one security, 131 of them carried. Urgent marks had no part in it: the same member is named without them.

No promise was broken, since a fit may name a spender. A trial fitted random markets under all three versions, in all four ways. The way that a real network takes with such a book named nobody. The forced ways named somebody in roughly one market of 10,000 under version 1, and less often under version 3. That is the small end of [honest-members-named-spenders](honest-members-named-spenders.md).

`TestAFitWithoutTheSearchKeepsEveryPromise` had the same mistake. A search among 460,000 markets found three that fail it, which is about one run in 1,500.

## Fix

Those two tests, `TestALargeBookKeepsEveryPromiseOverAllItsObligations` and `TestARepairedDraftKeepsEveryPromise` hold every random market to every promise. Each also has 104 fixed markets, of which none may name a spender. On random ones the real way may name nobody, and nor may any way name a member for its marks.

At first one random market of a run was excused, and a second failed the test. That could still fail by chance, and only one test of three noticed when a quarter of the pairs was planted. Now all four fail with half of the pairs.

## Cost

None to the product, since only tests changed.

# known-inventory-excluded-cycle-memory: a mostly excluded cycle needed more memory than SIZING.md gave

## How it showed

By reading: a cycle of 300 million that is mostly left out needs over 24 GB after the lock, and SIZING.md gave the council process 20.

## Cause

The page sized hosts by cycles with 3% short, and no rule bounded a cycle, so it could give no worst case.

## Fix

The totals of [known-2](known-2.md) bound the book. SIZING.md now gives the memory for any rules, and for the worst cycle of each of its four sizes: 75 GB for that one. The council does not use less memory than it did.

## Tests

`TestAllMembersAndVenuesCannotMakeTheCouncilOutgrowItsHost` measures 225 bytes for each obligation of a book of 2.8 million that is left out whole, and the first case of known-2 gave the same for 16 million. The figures for larger books are scaled, and were not run.

## Cost

None in the code. The larger sizes need larger hosts than the page said.

## The attempt to break it

A second reader worked out each figure in SIZING.md's table again from its formula, and held the formula against the code that admits dated obligations. They agree. The larger sizes were not run.

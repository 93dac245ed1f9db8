# memory-tests-use-old-totals: no test held today's default rules to their host

The review of 0856bba found it. When the default totals rose, the tests of memory were given version 1's totals, so that they would still pass. The new defaults then [needed 21 GB](worst-case-memory.md).

## Fix

The old cases stay, and these play a 64th of today's defaults.

- `TestAnAuthorityFitsEightGigabytesUnderTheDefaultRules` fills real processes, with sides and venues. They took at most 247 MB of 371, of which 250 are for what does not shrink with the totals. Only two books' worth waits in it.
- `TestAllMembersAndVenuesCannotMakeTheCouncilOutgrowItsHost` has such a case, with suspensions, cancellations and modifications.
- `TestTheFullestBookOfTheDefaultRulesFitsItsHost` weighs the archive's spill again. It had stopped, after it failed by 1%. Its limit is the same, and its peak is now 85 MB of 103.

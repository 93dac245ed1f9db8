# tries-trust-the-council: three tests believe the council when it calls a cycle late

The review of 0856bba listed it. `TestChangesOfRules`, `TestScripts/members` and `shaping` pass over any cycle that is called late, so they would miss one that is wrongly called so.

They run on real clocks, where a slow host makes cycles late, so they cannot count cycles. `TestRandomOutagesAreLateOnlyAsAClientSeesThem` does that on a fake one.
A reader who had written none of them planted a bug that calls every fifth cycle late, and that test failed.

# protocol-slow-listings: a new client could not learn 8,448 listings within a minute

## How it showed

In the first case of [ops-7](ops-7.md), a client with only the genesis gave up its refresh: "no agreed answer from the authority nodes: context deadline exceeded".
The authorities were finishing each cycle in under 100 ms. The stack dump shows the client's calls, current and abandoned, copying maps in `List.apply`.

## Cause

Each change copied every map that it touched, so that older configuration versions kept theirs. So 8,448 listings copied 71 million entries, and each call of a refresh does that work for itself.
Whether a minute was enough depended on the host: one later run of the unfixed code passed, in 229 s. Nodes paid the same price for each motion, and so did admissions, suspensions and new keys.

## Fix

A configuration version copies a map when it first changes it, and makes its amendment's other changes in that copy.

## Tests

`TestAMotionDoesNotCopyTheListOfSecuritiesForEachChange` counted 3,098 more allocations before the fix, and allows 255. `TestConfigVersionsShareNothingThatChanges` guards the older versions.
The first case of ops-7 now takes 23 to 31 s.

## Cost

None. A motion still copies each map that it changes once, and the calls of one refresh still repeat each other's work.

## The attempt to break it

By reading, a second reader looked for a write to a map that another configuration version shares: by two motions that are tried on one version, by a motion that fails half way, and by the venues of the genesis.
A new version's number is above that of every map that it inherits, so its first write always copies, and the lists of former keys are clipped before they grow. Nothing was found.

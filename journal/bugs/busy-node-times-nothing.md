# busy-node-times-nothing: a throttled authority measured no finality

Fixed in d76d66f5. Found on real processes by the attempt to break two fixes, where they meet.

[The slowed housekeeping](unrest-feeds-itself.md) stretched the beat that [tells a pause](console-invented-times.md). A throttled authority timed 0 and then 2 of 15 cycles, and after the fix 15. No figure was wrong.

Only that review's script shows it. The repository has no test of it.

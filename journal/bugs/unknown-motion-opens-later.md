# unknown-motion-opens-later: a motion that was unknown can still be opened

No bug. Listed in the review of 0856bba, from [the sixth hunt](../runs/sixth-hunt.md).

A proposal that got no answer may still take effect, like any signed request. What matters is that nobody is told otherwise, and that it cannot act twice.

- `motion approve` says "UNKNOWN_MOTION … A proposal that got no answer may still be on its way", and with `--wait` it exits with 4, not 3. `TestScripts/governance` has both.
- The late motion is one that its mover signed, and still needs five operators' approvals of its own digest. Once either of the two is enacted, the other is void if it is open, as a leftover on the same matter.

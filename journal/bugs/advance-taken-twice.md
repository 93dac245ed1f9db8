# advance-taken-twice: a recovery's advance was repaid from unrelated payments

Gone, since its cause is undone. Found on real processes by the attempt to break 6a5e9e5b.

That cure of [recovery-deposit-counts-twice](recovery-deposit-counts-twice.md) took any later payment for the lost one. A member was confirmed 550 and held 0. It was reverted in 8775f237, and has no test of its own.

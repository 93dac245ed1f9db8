# dense-book-mismatches: sides without trade ids can take each other's partners

**Found by.** The review of 0856bba, by reading.

**How it showed.** See [core-oldest-side-strands-partners](core-oldest-side-strands-partners.md).

**Cause.** A side matches the best partner that is there when it arrives, and that is acknowledged at once.

**Still open.** No fix is possible. Let a buyer's side for 100, with a tolerance of 5, wait beside a seller's for 104. If nothing more comes, they are one trade, and must be matched at some time.
If a buyer's for exactly 104 and a seller's for 100 come just after that time, the match was the wrong one, and an acknowledgement cannot be taken back. Up to then both histories are the same, so no rule is right in both.
Matching at each cut-off would only move that time, and would make every side wait for it. Each pair is within what both parties signed. A trade id, or no tolerance, rules it out.

**Tests.** `TestSidesThatComeInAnyOrderMatchWhole` is expected to fail.

# dense-book-mismatches: sides without trade ids can take each other's partners

**Found by.** The review of 0856bba, by reading.

**How it showed.** See [core-oldest-side-strands-partners](core-oldest-side-strands-partners.md).

**Cause.** A side matches the best partner that is there when it arrives, and that is acknowledged at once.

**Still open.** Not tried. Each such pair is within what both parties signed. A cure would have to put off matching, and with it the acknowledgement.

**Tests.** `TestSidesThatComeInAnyOrderMatchWhole` is expected to fail.

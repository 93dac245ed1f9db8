# page-cannot-release-its-own-hold: the page could hold a trade, and then not release or cancel it

Found by the eleventh hunt, in a browser. A side had been cancelled, and its correction had come another way.

- **Cause.** A release or a cancellation by trade id may then be [a replay](replayed-cancel-hits-correction.md) that meant the cancelled side, and must name the correction's reference. The page names every saved trade by its id.
- **Fix.** A person's word is not suspected so. It is about the trade that the page shows. To have the page give the reference would fail once the side's date is forgotten.
- **Cost.** None.
- **Test.** `TestReplays/APersonReachesACorrectionFromAnotherDesk`.

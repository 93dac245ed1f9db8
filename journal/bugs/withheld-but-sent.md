# withheld-but-sent: a call said withheld of a trade that it had sent

Found by the review of 0856bba. It had the trade on hold and its release.

- **Cause.** The trade's result was fixed before the release was applied.
- **Fix.** An instruction gets the result to which its call has moved it.
- **Cost.** None.
- **Test.** `TestGateways/ChangesKeepTheirOrder`.

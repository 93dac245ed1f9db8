# release-acts-but-says-nothing-done: a release said that nothing was done, and its side went out unheld

Found by the ninth hunt. The side and its release by trade id were in one call. A hold fared the same.

- **Cause.** The gateway took the side that it had just sent for another one under that id.
- **Fix.** It knows its own unmatched side.
- **Cost.** None.
- **Test.** `TestGateways`.

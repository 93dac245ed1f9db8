# effective-release-called-refused: a release that had let its trade settle was called refused

Found by the review of 0856bba. The gateway was killed before it noted the answer. The repeat got `ALREADY_ENDED`.

- **Cause.** A repeat could not learn what had become of an earlier try. Answers were also given out that could not be noted.
- **Fix.** The repeat sends the noted row again, which the network acknowledges just if it was saved. An answer that cannot be noted is `unknown`. A try by 0856bba was not noted, so its repeat still says `refused`, and that it may have taken effect.
- **Cost.** One more sync for each call with changes.
- **Test.** `TestGateways/ChangesKeepTheirOrder`.

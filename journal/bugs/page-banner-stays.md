# page-banner-stays: an error's banner never cleared

Found by the review of 0856bba, in a browser. It stayed after the request had succeeded.

- **Cause.** Nothing cleared it.
- **Fix.** A better answer to the same instruction does, or a button.
- **Cost.** None.
- **Test.** `TestTheGatewaysPageInAnOutage`.

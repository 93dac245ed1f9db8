# failed-login-opens-session: a login that failed on a full disk opened a session

Found by the review of 0856bba. The error came with a good cookie, and the log had no login.

- **Cause.** The cookie was set before the log was written.
- **Fix.** The login is recorded first.
- **Cost.** None.
- **Test.** `TestALoginThatIsNotLoggedOpensNoSession`.

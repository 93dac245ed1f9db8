# signer-dead-after-token-returns: the signer never signed again once its token had been away

Found by the review of 0856bba. Every signature failed until a restart.

- **Cause.** SoftHSM looks for tokens only when its module starts.
- **Fix.** After a failure the module is started again. At its start the signer now also refuses halves that are no pair, a key that can be read out, and a PIN's last try. Those three have no test.
- **Cost.** A failure ends the signer's other sessions.
- **Test.** `TestEveryKindOfKeyWorksFromAToken`.

# new-issuer-key-called-wrong: while the council was down, an issuer's new key was called the wrong one

Found by the ninth hunt. `mint` and `burn` exited with 1.

- **Cause.** Only for members and venues did a command allow that a motion may have listed the key.
- **Fix.** It does so for issuers too, and exits with 4.
- **Cost.** None.
- **Test.** `TestScripts/offline`, which used to want the wrong code.

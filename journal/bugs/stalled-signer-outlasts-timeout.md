# stalled-signer-outlasts-timeout: a stalled token hung a call for 30 s for each instruction

Found by the review of 0856bba. Three sides took 90 s, and got no answer.

- **Cause.** A signature takes no context, and rows were signed to the end.
- **Fix.** The gateway stops at the first failure, and leaves a signature behind half a second after the call's end. A key's queue has a deadline. The SDK's own methods still wait for one signature, up to a minute.
- **Cost.** None.
- **Test.** `TestAStalledSignerDoesNotOutlastTheCall`.

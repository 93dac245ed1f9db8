# health-ignores-ledgers: a gateway was healthy with both ledgers dead

Found by the review of 0856bba. It said `SERVING`, as it did with a full disk.

- **Cause.** Only the council was probed.
- **Fix.** Both ledgers are too. After a failed commit, so is the folder, until a write succeeds.
- **Cost.** Two more reads every two seconds.
- **Test.** `TestTheGatewaysPageInAnOutage`.

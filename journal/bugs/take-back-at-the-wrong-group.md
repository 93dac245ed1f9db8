# take-back-at-the-wrong-group: `--take-back` with the other ledger's asset called the order ended

A lead of the eighth hunt. The command exited with 0 while the order waited, or even after it had been paid. So did `reserve --take-back` with the id of a transfer, and the reverse.

- **Cause.** Each ledger and the council have their own ids. The void row used up an unused one, and the message named only the id.
- **Fix.** Unless the order was found waiting, the command asks the other two groups. It exits with 3 if one has a waiting or applied order with that id, and warns if one cannot be asked. The message names the kind of order that has ended.
- **Cost.** Two reads. An issuer cannot read the other ledger, so a burn's message only names its own.
- **Test.** `TestScripts/repeats`.

This file also covers the ninth hunt's take-back-on-other-ledger.

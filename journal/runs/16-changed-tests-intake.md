# Tests that were changed with the gateway's bars and with intake

| test | change | as strict? |
| --- | --- | --- |
| gateway: `TestNothingOverADailySumIsSignedWithoutASecondPerson` | It has no network, so its refusal and its cancellation now end `stopped`, and come last. | It counts signatures as before up to there. The attempts to bar need the key, so it then checks that neither instruction's digest was signed. |
| `TestGateways/AnOlderFolder` | It has every kind of instruction, and sends again what was declined. | All its old checks stand. |

A second reader found both as strict. `TestAnOlderFolderDeclinesNoTransferThatMayBeSent` keeps its body, and is no longer expected to fail.
A repeated refusal that ends `declined` is now checked in `AnOlderFolder`, and no longer in the test of daily sums.

`TestEveryReasonIsDocumented` has moved to `protocol/reasontable_test.go`. It is stricter: it compares the whole table, where it used to look for each name.

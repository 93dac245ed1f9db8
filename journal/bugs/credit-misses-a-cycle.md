# Credit can miss a cycle when the authorities are overloaded

A borrower must read its funding, and its lender the feed, in the last seconds before a cut-off. Authorities whose timers run late [ration a crowd of readers](../123-the-readers-share.md),
so that settlement goes on. All the borrowers' reads then end late together, and most ask for nothing. Their purchases and their closes are carried, as they would be with no credit, and the next cycle lends again.

This was seen with 15 nodes and 600 borrowers on four cores of an overloaded host. [Journal 134](../134-automatic-credit.md) has the runs. It is a limit of the design: settlement does not wait for a loan.
A borrower that sees `automatic credit is held up` in its gateway's log can ask earlier, with `--lead`.

No test shows this yet.

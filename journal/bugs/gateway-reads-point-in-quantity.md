# gateway-reads-point-in-quantity: the gateway read the quantity "1.000" as 1

Found by the review of 761de822. The trade settled so. A file in JSON also took the rounded `2E+15`.

- **Cause.** The library takes any number that is whole.
- **Fix.** Both are refused, and spare their neighbours.
- **Cost.** One more pass over a call in JSON.
- **Test.** `TestBadInputIsRefusedAndUsesUpNothing` and `TestWhatCannotBeHonouredIsRefusedByName`.

# statement-confirms-cancelled-trade: a sese.025 confirmed an instruction that its gateway called cancelled

Found by the tenth hunt. Another desk had given the same trade anew, and it had settled.

- **Cause.** `Find` left out the claimants that had been vetoed. Lists and statements did not.
- **Fix.** Both use one function. Lists also leave out what the folder has as cancelled or declined, since the network forgets vetoes with their date.
- **Cost.** Up to two more reads for a page that has trades which the firm had only signed.
- **Test.** `TestNoStatementNamesAnInstructionThatWasCancelled`.

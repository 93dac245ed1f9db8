# edge-statement-face-value: a statement that waited for its cycle gave a wrong face amount

## How it showed

By reading. In a halt, `korvane statement --cycle` waits for a cycle that has closed. If a security was listed and deposited meanwhile, the statement gave it the default face value. A later statement of the same cycle had the true one, against S1.

## Cause

The command read the amendments once, before it knew how far the ledgers had come. A change of the cycle's length in between would have given wrong cut-offs in the same way.

## Fix

The command reads the amendments after the last settled cycle. If it must wait for its cycle, it reads them again once both ledgers have applied that.

`korvane unmatched --out` had the same mistake, for a security that is listed while a long list is read. It now reads the amendments again when it meets a security that it does not know.

## Tests

`TestAStatementThatWaitsForItsCycleKnowsWhatIsListedMeanwhile` found `3.00` for three units of 7.00 each. So did `TestAnAdviceOfASideKnowsWhatIsListedWhileItsListIsRead`.

## Cost

A statement that waits makes three more reads.

## The attempt to break it

A second reader looked, by reading, for another command that prints a face amount from amendments that it read too early, and found none. Both new tests wait for conditions, and neither can fail by timing.
That of the advice proves nothing in a run whose list lags, and so lacks the new side.

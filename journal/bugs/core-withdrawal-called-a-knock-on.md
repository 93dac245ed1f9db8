# core-withdrawal-called-a-knock-on: a member that had withdrawn what it needed was said not to be at fault

## How it showed

Bob was to pay 100, with 40 that Ada owed him and 70 of his own. He withdrew 11 before the cut-off, and the council heard of that neither from the balance check nor from closing balances.
Ada did not pay, so Bob's purchase was left out, and the lock asked nothing of him. The attempt committed, and called his shortfall a knock-on, although he would have been short had Ada paid.
That breaks promise 11: his counterparty, the statements and the operators were told that he was not at fault. Both rules of exclusion did it.

Random histories showed it in 2 of about 20,000 cycles, but a member could do it at will, by withdrawing after the closing balances.

## Cause

Root causes are worked out while the ledgers lock, from the figures to which the attempt was fitted. Nothing corrected a figure that was too high, unless the lock depended on it.

## Fix

The council lists the balances on which the knock-ons rest. When a ledger's reply to the lock is complete, it notes what is missing from them.
If that makes any knock-on a root cause, it works out the outcomes again before it commits. No proposal names a cause, so that costs no attempt.
A withdrawal that the council hears of after that reply changes nothing. The amount lacked is still by the attempt's figures, as PROTOCOL.md defines it.

## Tests

council: `TestAMemberThatWithdrawsWhatItNeedsIsARootCause` found a knock-on under both rules before the fix. It also has a withdrawal that the member can spare, and one after the lock.

## Cost

An attempt with knock-ons sorts their accounts while the ledgers lock, and looks each up once. Under the `member` rule it nets the whole book once more instead.
If something is missing, the block that commits works out the root causes again, and if those differ the outcomes too. The certificate and readers of the council wait for that. None of this was measured.
The council's snapshot has one more list for each ledger's reply, within disk format 18. No signed bytes have another form.

## The attempt to break it

Nobody else has tried yet.

# core-capped-leg-holds-no-cover: figures beyond any supply cost a cycle a fourth attempt

## How it showed

The council was once told that 300 members each had 2^63-1 cents. The cycle's three attempts were all refused, and it waited for the next cut.
That breaks promise 10, whose limit holds even if the council has a balance wrong.

It needs no lie. Money that moves between two pages of a receipt can be listed on both. But the council's figures for one asset must add up to more than 2^63-1, so the amounts are far beyond any real market's.
Nothing was lost, and no answer was wrong.

## Cause

With such figures an account can be due more than a leg can hold. Netting caps that credit, so the asset does not sum to zero, and the ledger rightly refuses the legs.
But it then stopped early. It held no cover, and did not list the accounts that had less than was asked of them.
The council takes an account that is not listed to have its whole cover. So it fitted the guaranteed attempt to money that was not held, or not there.

## Fix

A ledger treats legs that do not sum to zero like legs that it cannot afford. It refuses them, holds the cover and lists the short accounts, as ARCHITECTURE.md and PROTOCOL.md already said.
The cover that is held never exceeds the supply, so no leg of the guaranteed attempt is capped.

## Test

council: `TestFiguresThatExceedAnySupplyCostThreeAttemptsAtMost` had its third attempt refused, with honest ledgers.
The case that first showed the bug now commits at its third attempt. `TestRefusableCommit` still shows that such legs are refused.
ledger: `TestLegsThatDoNotSumToZeroHoldOnlyTheCover` had nothing held.

## Cost

None. An old log with such a lock would be replayed differently, which disk format 19 prevents. No signed bytes have another form.

## The attempt to break it

Its author tried first.

- **By reading.** A debit is never capped, since it is within the account's funds. So capped legs always sum to less than zero, and cannot be locked by chance.
- **By reading.** A receipt's limit already has room for every account that its lock names. A corrupt council could already have cover held beside legs that cannot be afforded, so it gains nothing.
- **By test.** No third attempt was refused in the random histories with honest ledgers that [the sixth hunt](../runs/sixth-hunt.md#panics-and-extreme-amounts-in-netting-the-council-and-the-books) ran after the fix.

A second reviewer then tried, and found nothing.

- **By test.** A ledger was given 35,929 random locks with amounts up to 2^63-1, of which 23,018 did not sum to zero. None of those was locked, and each of 1,214 commits of one stopped the ledger, as any commit of a refused lock does.
  What was held and listed always matched a separate calculation, and every abort let go of all of it. Every receipt could be read, including 191 refusals of such legs that listed no account.
- **By test.** Both of the tests that are named above as failing do fail without the fix. They passed 20 runs with it.
- **By reading.** An honest council never gets a refusal of capped legs that lists no account. A credit is capped only if the debits exceed 2^63-1, and so the supply, so one of them is short.
  The council moves to the next round on any refusal, and takes causes from the fit that commits and the balances, so it can neither loop nor blame a member for the cap. A refusal alone is no evidence against a ledger.
- **By reading.** The audit replays the ledger's own code. The simulator's books already held the cover beside any refused legs. The Spin model has no amounts, and the checker sees no cover. PROTOCOL.md already described the receipt.
- **By test.** The panic of an empty book that is fitted `WithoutSearch` could not be reached. The search was skipped at every attempt that followed one that left something out, which is more often than an authority asks for.
  That was done 796 times in 254 random histories, and after a suspension and a delisting that struck a cycle's only obligation.
  **By reading**, a bar or a cancellation strikes an obligation and never takes it out of the tally, and a skip is recorded for one attempt alone.

The only runs that failed were the one without the fix, and one that showed that panic by calling `Fit` directly.

# end-balances-hide-a-lock: `audit --balances end` did not say that a cycle was in doubt

## How it showed

By reading, at 68e3ceba. The council commits a cycle, tells members, and is lost with all its disks before either ledger takes the certificate.
The last balances were those from before the cycle, with no word of its locks. A new genesis would have undone trades whose members held proofs.

## Cause

`listing.fill` applied every certificate that some history had, and never looked at the locks that were left.

## Fix

The report names each cycle's lock that is left, with what its commit would move. It does not refuse to list, since the certificate may never have existed,
and the list is then the only way to a new genesis. A reservation's lock is not named: the balances show it as pledged, and a draw is answered only after the ledger has carried it out.

## Tests

`TestTheLastBalancesHaveAllThatEitherLedgerHasMadeFinal`.

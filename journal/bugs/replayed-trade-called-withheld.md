# replayed-trade-called-withheld: a restored gateway calls a trade withheld that it has sent

The review of 68e3ceba found it. A whole trade was given on hold, released and saved. After a restore its replay was `withheld`, which says that the network does not have it.

## Cause

The folder alone answered for an instruction that it took for unsent.

## Fix

With [the seal](../103-the-seal.md), a restored folder answers `unknown`, in reads too, unless the network shows the trade. After an unlock the outcome is `closed`. The test is `TestRestoredFolders/TwoPersonsUnlock`.

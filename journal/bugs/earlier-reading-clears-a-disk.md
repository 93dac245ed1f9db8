# earlier-reading-clears-a-disk: `may-destroy disk` said yes while the other copies had rotted

## How it showed

`TestNoDiskIsGivenUpWhileTheOthersCouldNotRestart/checkpoints` failed once on an overloaded host. The test damages the other replicas' checkpoints, and the command at once said that the last sound disk could go. The ledger could then not restart.

## Cause

A reading of a node's history stood for three times as long as it took, to bound what strangers can make the disks do. The reading at the nodes' start was slow, so it still stood after the damage. With a real archive that is hours.

## Fix

Only a reading that began after the question counts. The old one still puts off the next for as long, so the bound holds, and `--wait` waits longer.

## Test

`TestAnEarlierRoundVouchesForNothingThoughItPutsOffTheNext`, which failed first.

# log-8: one unreadable sector in any of four files stopped a node at every start

## How it showed

With `EIO` from `log/wal`, `log/signer`, `vouched-after-cycle` or `readings`, the process exited with 1 each time, though it starts if the same file is garbled.

## Cause

Those four readers returned every error. Others had the opposite fault, and took every error for damage: with too many open files, a start would have deleted sound blocks and checkpoints, and relabelled the data folder.

## Fix

`disk.ReadOrSalvage` tries three times. If the disk still fails the read (`EIO` or `EBADMSG`), it keeps the file as `NAME.unreadable-N`, and replaces it in one step by a copy with zeros for the unreadable pages. So the signer keeps its other slot, and `vouched-after-cycle` is at no moment missing, which would let `may-destroy disk` say yes. Any other error stops the start, for blocks, periods, votes, checkpoints, readings and the folder's label.

Unreadable index runs and files of blobs are kept in the same way before they are replaced. Keys, settings and the genesis are read as before.

## Tests

- disk: `TestOnlyUnreadablePagesAreGivenUp`, `TestAnUnreadableFileIsKeptAndLeavesAGarbledOne`.
- consensus: `TestUnreadableFilesOfTheLogAreSetAside`, and `TestAnErrorThatIsNotDamageCostsNoBlock`, which printed `the store opened without its first segment`.
- shards: `TestAnUnreadableMarkCountsAsDamagedAndNotAsMissing`.
- The first case, `TestANodeStartsThoughOneOfItsFilesCannotBeRead` in test/faults, printed `authority/6 stops each time that it is started, because it cannot read wal`, and now passes.

The error in these tests comes from a link to `/proc/self/mem`, and not from a real bad sector.

## Cost

A replica keeps its ring of readings in memory as well (256 KiB). A file system without hard links cannot set a file aside, and the node then stops as before.

## The attempt to break it

By reading: a crash between setting a file aside and replacing it, a second start, and either of the signer's slots unreadable. Those hold.
By test: seven kinds of file or reader did not follow the rule, and two of them could bring an early yes from `may-destroy disk`. See [disk-unreadable-elsewhere](disk-unreadable-elsewhere.md).

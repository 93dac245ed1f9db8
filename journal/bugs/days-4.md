# days-4: reading the past copied it all into the data folder

## How it showed

With one authority's archive folder away, a member read its empty feed from cycle 1 there. The blobs in the data folder grew from 1.0 MB to 6.0 MB.

## Cause

Whatever was fetched from a peer was stored in the data folder, whoever wanted it.

## Fix

Archived volumes, and the archived batches that feeds, proofs, exports and peers read, are fetched and not stored. What a state machine applies or restores is stored as before. A process has one such call to its peers under way for all its readers.

## Tests

- replica: `TestReadingThePastFromPeersStoresNothing`. With what is fetched stored again, it prints `archived history was copied into the data folder`.
- The first case, `TestReadingThePastFillsNoDataFolder` in test/faults, printed `the empty feed of a member who never traded took the blobs in the data folder from 1.0 MB to 6.0 MB`, and now passes.

## Cost

While the folder is away, each read fetches its blobs again. An export no longer repairs a batch that it finds missing, and leaves that to the scrub.

## The attempt to break it

By reading, a second reader followed each caller of the fetch that stores. A reader of history reaches it only after the batch's filing was found at hand, and a filing is archived with its batch. Nothing was found.

# edge-feed-of-a-stuck-shard: a read of exceptions could stop a process whose shard was behind its council

## How it showed

By reading, and then by a test that panicked with `index out of range`. No run on real processes is known to have shown it.

A council settles cycles with its peers' terms while its own shard is behind. Under the `member` rule of exclusion, an old obligation can be carried because its
party is short of any asset at all, such as a security that was listed after the shard's last cut. If that party then read its exceptions or its unsettled obligations,
and the first page held only obligations of older cycles, the process looked for the security's name, found none, and stopped. No wrong answer was given.
The SDK sends the same question to several authorities, so it would have stopped each whose shard was that far behind.

## Cause

A page takes its names from the shard's configuration version, and its outcomes from the council. The whole feed began by checking that the shard had cut the cycle, and a status checked for
this very case. Exceptions and unsettled obligations checked only when they came to the cycle's own obligations, which a full page never does.

## Fix

Every page of a cycle's outcomes says `early` until the shard has cut that cycle. The shard then knows every name that the cycle can use.

The other answers that name an asset or a member were read for the same mistake. Each takes its names from the state machine that gave the figures, or from a later version.

## Test

In internal/server/shards, `TestAShardThatHasNotCutACycleGivesNoPageOfIt` asks a shard that is level, and one that is two cuts behind, for all three kinds of page.

## Cost

A shard that is behind now says `early` for a cycle's first pages, as it already did for the last. Each page takes one more look-up. No format changed.

## The attempt to break it

Nothing was found.

**By reading.** No page can stay `early` once the shard has caught up. A shard writes a record for every cycle that is cut, with or without traffic, and a repair of the schedule renumbers none.
A restore hides no record from a reader, and an archived one is recalled or reported as out of reach, never as missing. A process answers for a shard that has moved only from the height of the move.

The check is made twice for `GetUnsettled`, since [edge-funding-released-hold](edge-funding-released-hold.md) needs the cut's batch first, and for the whole feed. Only the exceptions rest on this one alone. The second look-up is harmless, and was left.

**By test.** Shards were [kept behind their councils](../runs/sixth-hunt.md#parts-of-one-authority-at-different-heights) on real processes, while members, securities and venues were added. No process stopped, and every page equalled the first that any process had given.

# refit-signs-twice: an authority whose search panics in a refit signs another proposal after a restart

## How it showed

A reading of version 4 before its release found it. No release had it.

## Cause

An authority notes on disk each attempt that gave up the search for value, and makes that attempt without the search after a restart. An attempt can now fit several times.
If only a refit gave up, the note was the same, so the restart also made the first fit without the search, and chose otherwise.
An attempt whose refits put everything back was not noted as having needed the search at all.

## Fix

A refit that gives up has the whole attempt made again without the search, so the note and the history's first choice are both true of all of it. A refit counts as needing the search.

`TestARefitThatGivesUpTheSearchDoesSoForItsWholeAttempt` compares the two proposals.

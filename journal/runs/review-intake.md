# Review: from a call to its acknowledgement, and what members read back

The reviewer wrote none of this code, and had half an hour. The ground was the batch and row formats, the short index, the
decoder of `Submit`, bundles, mandates, range paths, sides, the fair queue, the SDK's outbox, feeds and the divided audit.
The positions were a few hostile members, the thief of a venue's key, and two Byzantine authorities.

## Found and fixed

Each test failed before its fix. All are tests of one package. None of these attacks was run against real processes.

1. **One Byzantine authority could choose the references in a member's feed.** `Outcome.Equal` did not compare the two references of a
   matched trade. So a page with forged ones agreed with two honest pages, and the SDK returned whichever came first. A back office books
   by reference. `TestOneAuthorityCannotChooseTheReferencesInAFeed` shows it. `TestEqualComparesEveryFieldOfAnOutcome` finds the
   fields by reflection, so the next new field cannot be forgotten.
2. **One member could spend the reserve of an honest authority's budget of no-op rows.** At zero, its peers vouch for none of its batches
   in that shard. A row that seems new needs no allowance, on the reasoning that it can only be made a no-op by another row that is saved.
   That stopped being true with `accept_by_ms`: a side that is sent just before a cut-off is good when it is screened, and too late when it is
   ordered. One member took about 8,000 rows a cycle that way, and one of eight shards earns back 750 in five quiet minutes. A revoked mandate does the same to a
   venue's rows. Now no more such rows are under way than the budget could lose, whatever the cause, and the last 32,768 are kept for
   callers that have spent little. `TestRowsThatMissTheirCutOffCannotSpendTheBudgetOfNoOpRows`.
3. **One member could make every authority seem slow.** Calls with bad signatures take long, and never reach the log, so the window does
   not shrink for them. While one was overdue, the authority refused everybody's first two tries, and each refusal shrinks the caller's window.
   A member's calls now do not count for a minute after one whose rows mostly did not reach the log.
   `TestOneMembersBadRowsDoNotMakeAnAuthoritySeemSlow`. That eight such calls can outlast 1.1 s is reasoned from their measured 0.37 s each.
4. **A stale retention cut-off made a shard look over all its unmatched sides.** A Byzantine proposer could fill blocks with copies. The
   entry was also marked as having no effect though it changed the snapshot, so a replay of the audit log reached another state.
   `TestAStaleRetentionCutoffDoesNotSweepTheSides`.
5. **A Byzantine authority could spend the retry allowance of a member that sends sides**, by having a copy of each ordered first. That was
   already excused for obligations. A member needs retries to get a waiting side's acknowledgement. `TestACopyOfASideThatIsOrderedFirstMakesNoRetry`.

Twelve comments also held invisible characters that a renaming had left behind.

## Tried, and found nothing

`TestAnyBatchThatPassesItsChecksCanBeAuditedProvedAndRead` is new. It makes batches that an honest authority would vouch for, with every
kind of row on a dozen trade ids, the largest amounts, bundles with omissions, and keys that have been replaced. It shuffles them into blocks with
cuts, mandates and retention cut-offs, as no honest proposer would. Every state machine is restored from its snapshot before each block. Then the
history must pass the audit, whole and divided, and each obligation's proof and its place in the feed must agree with what the council was handed.
900 seeds passed, and 400 more after holds were added. The usual run has 8, and `-hostile N` runs more. It keeps its records in memory, and meets no collision of short keys.

Read, and found sound:

- A verifier that skips a batch which is already ordered never vouches for it.
- A bundle's walk ends without a panic on any list of omissions, and a leaf cannot pass for an omission.
- A range path binds each answer to its row, its shard and its place.
- The outbox says "nothing was sent" only after every call with the submission's rows has ended, and gives each answer to its own row.
- The decoder of `Submit` counts its rows before it allocates, and leaves anything unusual to the generated code.
- No day is archived while a trade date that was saved in it is remembered.
- The council judges a venue's trade by the mandates at its own place, also when a cut and a mandate share a block.

State sync and damaged files were only read.

## Left

- If a Byzantine authority's copy is ordered first, a withdrawal, a request to cancel or the cancellation of an older trade still counts as its sender's
  retry. The same is true of a modification. Each takes one row of 262,144. docs/PROMISES.md says so.
- A large league can still bring an authority's budget near zero with the second attack, since each fresh member can halve it once. Intake in that shard
  is then slow until saved rows have earned it back, and at one row it waits for the next cut-off.
- Each hostile member's first call of bad rows in a minute still counts towards the third.
- A call whose bundle spans many shards has its tree hashed once for each, outside the cores that are shared in turns. The table of costs now says so.

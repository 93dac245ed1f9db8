# Review: hostile members against honest nodes

The attacker holds the keys of a few members, or one operator's or issuer's key, or none. I read the handler of every call in `api/korvane/v1`, and
the state behind the new limits. I left netting's search alone.

## Found and fixed

**Members could stop intake for everybody, through the budget of idle rows.** Peers vouch for no batch of an origin that has spent that budget. An honest
origin stops taking idle rows 65,536 rows earlier, but still takes any row that a preview says would save something. Three kinds of row passed the preview
and saved nothing, so the reserve could be spent, at all seven authorities together. Only the clock would then have brought it back, at 20 rows a second.
The tests show the leaks in a shard. That a cluster then stops is reasoned from `witness.vouch`.

| rows | why they passed | fix | test |
| --- | --- | --- | --- |
| A cancellation signed with a key that has been replaced | The preview did not look at the key. It needed no race, and could be repeated for ever. | The preview and the answer share `judgeCancellation`. | intake: `TestACancellationByAReplacedKeyIsNotPreviewedAsSaving` |
| An obligation and its cancellation, with the cancellation also sent to another authority | Each had its own claim. One saved row repaid one and made two idle: ten races cost ten rows. | An identity has one claim. | authority: `TestRacingAnotherAuthorityCannotSpendTheBudgetOfIdleRows` |
| New rows under way while their party reaches its obligation limit | All were previewed against the same headroom. It matters where a shard's part of the limit is less than the 32,768 rows that can be under way. | A member has claims for half of its headroom. | authority: `TestRacingTheObligationLimitCannotSpendTheBudgetOfIdleRows` (written with the fix, and not run against the old code) |

**A few members could close an authority's intake by not reading.** A call kept its place in the gate until its response was sent, and nothing timed that
out. On real processes, five members with 25 calls of empty rows on connections with no receive window left an honest member with `RETRY_LATER`. By the gate's arithmetic four are enough.
Every gate had the fault. Now the place is freed when the work ends. The unsent response counts against its own caller, and once unsent responses come to twice the gate's capacity, the caller with the
most loses its oldest. I did not choose a write deadline, because the attacker would only call again. Test: hostile `TestAnswersThatAreNeverReadKeepNobodyElseOut`.

**One `GetStatus` could exhaust an authority's memory** (reasoned). It kept the list of exceptions of every cycle that it asked about until it returned. Two members can give each cycle
a million exceptions, which is 64 MB, and one call can span the 1,440 cycles of five trade dates. The call now walks the cycles in order and holds one list. A caller also has only one place
in the line for lists that are not cached, where it could have over a thousand. Test: authority `TestAStatusCallHoldsOneCyclesOutcomesAtATime`. The place in line has no test.

**`korvane check` did not know `NETTING_BUDGET`, and `korvane replay` recorded every rejection as `SHORTFALL`.** The reason alone cannot excuse an obligation that the budget
carried and that settled later. So the replay now writes what each such cycle said to `netting.csv`, and the check allows exactly that many, with the right reason on a rejection, and none under the member rule.
Test: check `TestOnlyACycleThatBlamesNettingsBudgetMayLeaveOutWhatFits`. No test replays a hostile book from end to end.

## Found later

**One flood could keep out a member's smallest call.** On an overloaded host, `TestAFloodStarvesNobody/retries` failed once: a `Submit` of two rows got `RETRY_LATER`.
The quota of `Submit` shrinks while answers are slow, down to 512 rows. A flood's one call of 4,096 rows is then more than the whole quota. Others could
get in only by the rule for a shrunken quota, which closed once they held half of it. Ordinary traffic does that.

The logs do not say which limit refused the call, so we read every source of that reason, and then recorded the quota's state at each call. In eight runs on two to four cores
it never fell below 3,092 rows, and had room for a small call. On one core, with the flood starting 2.5 s late, it fell to 512, and had no room at 42 of 2,600 calls. In one such state
its size was 1,118, the flood held 4,096 rows, and seven honest members held 560. The test's own probe did not meet such a moment again.

A member with at most 16 rows in progress is now held against the quota's full size. With 60 members that adds at most 960 rows to a shrunken quota, and the full size still bounds all.
An equal share of the shrunken quota would fall below one call's cost at 128 members, and a higher floor for the quota would only move the point at which it closes (both reasoned).
`TestAFloodAndOrdinaryTrafficCannotKeepOutALightCaller` builds the state, and failed on the old code. The fault test is unchanged.

**A ledger that was down could stop reservations on the other.** Both shared the limit of 65,536 open requests. They also shared the limiter of `Reserve`, in which a call
keeps its room until its ledger answers, and sixteen members filled that first. Each ledger now has its own of both, and calls that name both ledgers have a third limiter.
A member's share is still for both together, because it bounds what a cut-off can queue behind. With one limiter, `TestALedgerThatIsDownTakesNoRoomFromTheOther` fails.

## Read and found sound

- Quotas of requests and transfers are charged to the signer, and a replay finds its id used. A reservation takes only its maker's place. The obligation limit needs the victim's signature.
- Pages of a receipt come from a queue that later changes do not join, and members' instructions ask about no accounts, so members cannot keep the pages from ending.
- Root causes take a fixed number of passes over what was left out.
- Proofs are for parties only, and certificates are signed again at a limited rate. Statements yield between records. Feeds are paged, and keep away from cut-offs.
- Ballots and audit logs are refused to members before they take room. The calls that need no token do a small, fixed amount of work.

## Left

All of these are reasoned, not tested.

- The gates other than that for `Submit` were fair against one flooder, not against a league. They now keep a reserve for the small call of a member with
  nothing else in progress (apiserver: `TestALeagueThatHoldsTheQuotaCannotKeepOutASmallCall`). What a league could do to `Submit`, to the memory for request bodies, to `WatchVerdicts`
  and to an origin's budget of idle rows [has since been fixed](../43-flow-control.md#leagues).
- `GetStatus` about old cycles decoded whole lists, which took one core and pushed recent lists out of the cache. It now reads only the pages that it needs (shards: `TestAStatusOfAnOldCycleReadsOnlyItsPagesAndIsNotCached`), and a feed's page holds one stretch of a list.
- An issuer had no quota, so its key could fill its own ledger's disk. It now has one (ledger: `TestAnIssuerOverItsQuotaWaitsForTheNextCycle`).

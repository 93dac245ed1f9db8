# ops-status-spoilt-by-a-liar: a Byzantine node could make `status --json` fail, or have its figures taken for the group's

## How it showed

By reading, and then by test.

- An authority whose watch key was given could answer with a lock's age that is no number. The last replica of a ledger to sign could name a cut-off before the year 0. The report could then not be written as JSON, so the command would print none, and exit with 1.
- With five authorities down, two liars made the report say "99 cut, 99 committed", with no sign of doubt. With three down they could invent a delay. The state and its exit code were right.

Both broke O1.

## Cause

Those values went into the report unchecked. When fewer than a quorum sign, the figure that is used may be one that only liars gave.

## Fix

An overview with such an age is left out. A figure is left out, or is 0 in JSON, unless more nodes than may lie have reached it.
A group tells which cycle is late, and by how much, only if liars can have neither raised nor lowered either. That always holds while a quorum signs.
With fewer, a cycle's number can still be too low, and the report says so. The console finds the latest cycles by a figure that is never shown.

A node's error is quoted, and cut to 200 characters.

## Tests

`TestAByzantineNodeCannotKeepTheReportFromBeingPrinted` failed in all four cases before the fix, and so did two cases of `TestJudge`.
`TestLiarsAmongFewSignersCannotInventAFigure` and `TestANodesErrorCannotRewriteTheReport` failed before the second fix.
`TestTheTimelineHasTheLatestCyclesWhileTooFewAuthoritiesSign` guards what the console could do before it.
`TestThePageShowsNoFigureThatTheCouncilCannotVouchFor` failed before the console's page was mended.

## Cost

One more line in the report of such a group. With five authorities down it has no cycles cut or committed, and no intake. `--json` still has what each node says of itself.

## The attempt to break it

The first fix kept the figures of so few nodes, and called them unconfirmed. That was a warning in place of a fix, since O1 says that they are not believed.
By test, liars still chose the cycle and the delay in the headline, and the plain fields of the JSON. One lying replica could do so with two of its peers down.

By test, the `UNREACHABLE` report printed the error of authority/0 as it came. That can be the node's own words, with escapes that clear a terminal and a line that says `SETTLING`.

Both are fixed above. By reading, no other words of a node reach the text. The console shows them only as text or in a tooltip, an error has at most 2 KiB on the wire, and no metric has a peer's words for a label.

A second attempt went through everything that reads the report.

- By test, the console's page took a figure that was left out for a fact: "0 rows waiting at intake", for "0 ms". Two liars among three or four signers could also lower the committed cycle,
  and the page then showed the gap as "cycles waiting". While the council lacks its quorum, the page now has a dash for such a zero, and does not show the gap.
- By reading, `may-destroy` cannot say yes any earlier. For a key it uses no such figure. For a disk it needs a quorum that signs, and then no figure is left out.
- By reading, no other command or script reads those figures, and each long test that does waits for a quorum first.
- By reading, no other command prints a liar's words as they came. A node's error is quoted and cut in `UnansweredError`, and `evidence` prints none. A reason or a cause needs a proof, or more nodes than may lie.

Another reader went through that change to the page, by reading only, and found nothing. With a quorum in the council it shows what it showed before.

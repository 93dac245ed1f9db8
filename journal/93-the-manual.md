# A manual of 35,000 words

The README, CONTRIBUTING.md and docs/ had 87,000 words by `wc -w`. They were to have under 35,000, generated tables apart, and lose no promise, limit or format.

## What failed

We first asked that every change should cut as much as it added. Over the work on version 2 the pages grew by 2,000 words. Nobody who adds a feature sees that the same rule stands on four pages.

## What worked

One rewrite of all the pages, in which each fact has one home.

| | words | where they went |
| --- | --- | --- |
| PERFORMANCE.md's runs of version 1 | 11,700 | [moved](runs/performance-of-version-1.md), whole |
| the tests of each promise | 1,400 | moved to test/promises/guards.txt, which a test holds to the code |
| PROMISE-LIST.md | 4,200 | moved beside the check that it describes |
| ARCHITECTURE.md on netting, the log, folders and packages; WORKERS.md on messages | 2,700 | moved to the READMEs under internal/ |
| the table of reasons | 2,000 | generated from the advice that the program gives |
| the table of metrics | 700 | six are left. `/metrics` explains the others. |
| all else | 30,000 | cut: three further glossaries, and rules that were said on several pages |

So about 20,000 words were moved and not cut. The protocol's page is still over a third of the manual. We kept its formats and replicated rules word for word, since a paraphrase of those is a new specification.

What was dropped is detail that the code states and nobody relies on: the SDK's constants for flow control, the console's refresh, and the wording of each of `status`'s warnings. Commit 0856bba0 has the long pages.
A test now follows every link in the manual. Links from this journal into it may name sections that are gone.

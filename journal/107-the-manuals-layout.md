# 107 The manual's layout, and what is generated

## Problem

At 68e3ceba the manual had 92,000 words in one flat folder. Half of the README's 3,368 words were a list of 48 bugs, and its figures were protocol version 1's.
A model that read it as a bank would was sent to the SDK and not the gateway, and could not find what business is out of scope.
The protocol was one file of 23,855 words, which every feature had to edit. Tables that repeated the code had drifted: the table of exit codes lacked two meanings of code 3 that the program's help gave.

## Decision

Move first, generate second, and rewrite last. Features can then write into their final places, and one editor can rewrite the pages once. At 0579c5ac, asking each change to cut as many words as it added had failed, and one rewrite had worked.

| choice | taken | not taken, and why |
| --- | --- | --- |
| Moving | A script cut the pages at their headings and rewrote each link by its old anchor. A test of links checks the result. | Taking 0579c5ac's short pages: 70 conflicts, and they lack version 3. |
| One command | A program, `test/manual`, writes whole pages, so a conflict is cured by running it. | A test with `-update` in each package, as 0579c5ac had: several commands, and generated text amid written text. One remains, for the scheduler's private tables, and the program runs it. |
| Commands | Build the program, list its commands by shell completion, and copy their help. | Walking the tree in Go: it is in package main. |
| Metrics | Read their definitions from the source. | Scraping a cluster: it needs processes, and a counter with labels does not show until it has counted. |
| Known issues | Four fields in the bug's own file. | A separate list: closing a bug would take two edits that can disagree. |
| Limits of the design | 18 of the 48 entries went to "Not promised". `test/knownbug` ties each expected failure to just one of the two lists, and each entry to a test. | Dropping their tests: a redesign may still end one, and the test then says so. |

## What went wrong, or was less than planned

- The first page of commands had today's date in ten defaults of `--trade-date`, so its test would have failed at midnight. The generator now writes "today".
- The advice in `protocol/reason.go` could not replace the whole table of reasons. That table also had normative conditions, such as the formula of `OBLIGATION_LIMIT` and the status code of a failed call. Those rows stay in `spec/reasons.md`.
- The constants replace little of the old LIMITS.md, now `spec/message-costs.md`. Most of its limits are sentences about several private constants. The generated page has the genesis's rules and the exported maxima.
- The hand-written table of alerts said more than the alerts did. That text moved into their `action`, where whoever is paged sees it.
- The budgets are ceilings above today's sizes, except the README's. The targets are 28,000 words for the manual and 20,000 for the specification.

# 149. A manual that a bank can read

## The problem

After the move to the new layout, the hand-written manual had 47,800 words, and the rulebook alone 13,000. A review that read it as a newcomer from a bank could run every command, but could not act on many sentences.
They used private words (*word*, *league*, *portion*, *desk*), left out their subjects, and put five rare conditions ahead of the common case. Nothing said when a trade is irrevocable, or gave one table of the gateway's outcomes.

The cause was the way in which pages had grown. Each fix added a clause to a promise, and earlier budgets were met by compressing sentences.

## Options

| option | why it was or was not taken |
| --- | --- |
| Start from the short pages of 0579c5ac | Not tried. They lack repos, accounts, credit, seals and all of version 4, so every sentence would have needed checking anyway. |
| Keep the long rulebook as an annex | Not taken. Two texts of each promise would drift, and the annex would be the binding one. |
| Put the rare cases into the generated pages as fixed text | Not taken, except as real help topics and metrics' descriptions. It would only hide hand-written words from the budget. |
| Rewrite each page for its reader, and move rare cases next to their code | Chosen. |

## What was done

The pages other than CAPACITY.md and WORKERS.md went from 43,450 words to about 23,600, and the rulebook from 13,000 to 5,400. Every rule keeps its label. The limits of the design are numbered too.

About 7,000 words were moved and not cut:

| what | where it is now |
| --- | --- |
| how files are read, and what a repeated command does | `korvane help files` and `korvane help repeats` |
| how to read 16 metrics | their descriptions |
| the exact rules of exchanges, and the figures of netting's limits | internal/core/netting/README.md |
| the bounds on waits, shares and retries | internal/server/README.md |
| signed heads, and what a dishonest node can cost | internal/replica/README.md |
| the rare cases of gateways, statements and recoveries | the READMEs under internal/tools |
| implementers' terms, the checklists for a change, and the other tests | internal/TERMS.md, internal/README.md and test/README.md |

The changelog's lists of fixes went to [runs/changes-by-release.md](runs/changes-by-release.md). What was cut is the rules of versions 1 to 3, which the specification has, and whatever a command's help already said, such as the table of motions.

## A wrong guess

The first draft came out 3,500 words under its budget, because too much had been moved. The fields of statements, the nodes' states and several clauses of promises went back into the pages, since the packages' READMEs are not in a release's archive.

## What is left

The commands' help and the program's messages still use some private words. Names in the API, such as `disturbed` and `counterfoils`, cannot change.

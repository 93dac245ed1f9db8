# Members' files and answers

## The problem

A review as a member found that settlement was right, and that what went in and came out was not. A column headed `Settlement Date` was dropped, and a trade
settled 20 days early. Three fills whose ids a spreadsheet had rounded to `2.02701E+15` were each called settled, and one did. A file cut within its last amount
delivered 4 million for 40.47. Each of eight kinds of file had its own reader, and two of them knew of byte order marks.

## What was chosen

Package `textfile` decodes all text, by its byte order mark and with no guessing, and reads all tables. A header is the first row with two known names, and the separator
that gives it the most is the file's. A row above it is passed over only if it has at most two cells, and is neither a number nor a known name. So a row that was sorted above
the header, or `Value date: ...`, is refused.

The options were reasoned, and tried against files saved in about 75 ways. None was built and removed.

| question | chosen | not chosen, and why |
| --- | --- | --- |
| Unknown columns | Refused by name, with `--ignore-columns` | A warning: no program reads it. More synonyms alone: the list never ends. |
| `9.9E+05` | Refused, unless it has every digit, or the row is signed | Reading it: a spreadsheet writes 990,123 in the same way, so it cannot be told from an exact amount. |
| `28/01/2027` | Read, if both orders cannot give different days | One order for the file: a file of early dates would still be a guess. |
| A space around an id | Trimmed, unless the row is signed or an apostrophe comes first | Refusing: fixed-width exports are ordinary. Keeping: it booked a second trade. Trusting quotes: many programs quote every cell. |
| An identity twice | The whole file is refused, if the command would sign it. Signed rows are sent, and the answer names the first. | Dropping the copy: two equal fills are two trades. |
| A cut file | Control totals. Without them, an unended last line whose last amount makes the price five times off par. | Refusing every unended line: RFC 4180 allows it. A price band alone: the service has no prices, and bonds do default. |
| Whose terms a status is about | `GetStatus` returns the saved terms on request | Submitting the row to learn of a conflict: a question would then book a trade, and unsigned rows cannot be sent. |
| Whether a retry has ended | One read of the last committed cycle, then statuses only for rows of cycles up to it | A status for every row: it doubles the calls for new trades. |
| A retry of a rejected trade | Exit code 0, as the first time | 3: a program that repeats after a lost answer would get another result for being slow. |

## What is left

- A cut at the end of a line, or within a last column that is no amount, shows only against control totals.
- An id that lost its leading zeros in a spreadsheet looks like any other.
- A workload keeps the names and ids of its trades and events as they are, spaces included, because its form says that wrong rows are sent as they are. It may have any further columns.
- An unsigned row is compared only in the terms that it gives, since `sign` may have added the others from its flags.

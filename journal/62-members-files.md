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
| `9.9E+05` | Refused, unless it has every digit, or a signature holds on it | Reading it: a spreadsheet writes 990,123 in the same way, so it cannot be told from an exact amount. |
| `28/01/2027` | Read, if both orders cannot give different days | One order for the file: a file of early dates would still be a guess. |
| A space around an id | Trimmed, unless it was signed or saved so, or an apostrophe comes first | Refusing: fixed-width exports are ordinary. Keeping: it booked a second trade. Trusting quotes: many programs quote every cell. |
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
- `sign` that is offline cannot tell that an unsigned id was saved with its stray spaces.

## The attempt to break it

By somebody who wrote none of it, with the review's script, by reading, and with each kind of file saved in 10 to 75 ways. `TestScripts/spellings` has the first four.

| found | now |
| --- | --- |
| A row that 49ec826 signed with the id `'-1` lost its apostrophe. Its retry got `BAD_SIGNATURE`, whose advice books it again. | The reading on which a signature holds is taken. |
| An unsigned row, such as a venue's or a side, that was saved as `T1 ` was retried as `T1`, a second trade. Its cancellation missed. | Where an id was tidied, the command asks whether it is saved as written. |
| Any 64 bytes "vouched". A signed file that a spreadsheet had rounded to `1.23457E+11` was signed anew for that amount, and `sign --cancel` took a rounded id. | The signature is checked. |
| An agreed row that was marked `true`, as the message advises, was refused for its old signatures. | They are dropped. |
| A no-break space, or an accent saved as two characters, made another identity. | They are tidied like stray spaces. |
| A column with no name, such as a data frame's index, could not be ignored. | It is ignored by its number. |
| The list of securities took neither quotes nor a header. | It takes both. |

Refusing every untidy id was weighed. It needs no read, but it refuses fixed-width exports. So was a column that marks a file as escaped, which does nothing for unsigned rows.

Two doubts were judged sound. `sign --cancel` still takes a signed file that marks no row, since `sign` itself wrote those `false` cells, and nobody chose them. One `true` has the rest refused.
`confirmMandate` counts no answer that was put off, and five cannot call a mandate in force once a later one is acknowledged. That was read, and not run with liars.

# cli-answer-about-another-row: a refused row was called settled, and a live side withdrawn

**How it showed.** `obligation` said "settled" of a row that `submit` had refused as `CONFLICT`. `withdraw` said "withdrawn" of a row that lacked its side's trade id, and the side
settled. A rejected trade that was sent again was "acknowledged", and nothing more.

**Cause.** The commands asked about a row's name, and printed the answer as if it were about the row.

**Fix.** `obligation`, `side`, `request-cancel` and the commands for holds compare the row with the saved terms. `withdraw` reads the side after the acknowledgement, and says
"barred" if none had arrived. `submit` and `match` say if a trade has ended. Authorities of 49ec826 do not tell the terms, and `obligation` then says so.

**Test.** `TestScripts/own_terms`.

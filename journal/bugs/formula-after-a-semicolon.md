# formula-after-a-semicolon: an id such as `x;=1+1` was a formula to a spreadsheet that splits at semicolons

Found by the review of 0856bba, by reading. A counterparty chooses that id.

- **Cause.** Only a cell's start was guarded, and quotation marks do not hold in the middle of what such a spreadsheet takes for a cell.
- **Fix.** The formula gets an apostrophe of its own, which our readers take off. A signature that begins with `+` stays as it is: base64 can call nothing, and the first release could not read it otherwise.
- **Cost.** Other programs must take that apostrophe off too.
- **Test.** `TestAnInertCellRunsNothingAndGivesItsTextBack`.

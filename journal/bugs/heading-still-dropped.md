# heading-still-dropped: a date between the rows was one bad row

**Found by.** The attempt to break the members' fixes.

**How it showed.** The rows under `Value date 2027-01-28` settled at once. Titles such as `Amounts in US dollars` passed too.

**Cause.** Terms were looked for only above the header, and by few words.

**Fix.** A heading between rows is judged like a title, and refuses the file. More words are known, though never all.

**Cost.** A few more harmless titles are refused.

**Tests.** `TestATitleThatGivesATermIsRefused`.

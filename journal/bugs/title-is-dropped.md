# title-is-dropped: `Currency USD` above the header was taken for a title

**Found by.** The review of 0856bba.

**How it showed.** The rows were signed in euros. Under `Value date T+2` they were due at once.

**Cause.** A column's name was seen only before a colon, an equals sign or a digit.

**Fix.** A title is refused if it has a column's name and then a value, another currency's code, or a period such as T+2. A term in other words is still not seen.

**Cost.** A few harmless titles are refused, with a message that quotes them.

**Tests.** `TestATitleThatGivesATermIsRefused`.

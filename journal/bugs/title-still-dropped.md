# title-still-dropped: titles such as `Amounts in US$` or `For value 15.01.2027` were dropped in silence

Found by the review of 761de822. It is what was left of [title-is-dropped](title-is-dropped.md).

- **Cause.** No list of wordings is whole.
- **Fix.** More are refused: currency signs, small letters, months, and `Cancellations`. A command that books trades names each title that it passes over.
- **Cost.** A line on standard error.
- **Test.** `TestATitleThatGivesATermIsRefused`.

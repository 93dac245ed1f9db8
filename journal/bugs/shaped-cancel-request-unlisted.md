# shaped-cancel-request-unlisted: a request to cancel a partly settled trade was in no list

Found by the review of 761de822. Part 1 had settled.

- **Cause.** The list took part 1 for the trade, and has only open parts.
- **Fix.** It takes whichever part comes first.
- **Cost.** None.
- **Test.** `TestARequestToCancelTheRestOfATradeIsListed`.

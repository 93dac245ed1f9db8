# part-row-cancels-whole-trade: one part's row cancelled all of a shaped trade

Found by following a lead of the seventh hunt. A hold, a release and a mark did the like.

- **Cause.** The outcome of a part stood for its trade, and the protocol has no row for one part.
- **Fix.** Whatever signs such rows wants every open part in the file.
- **Cost.** One read, if the file lacks some parts.
- **Test.** `TestScripts/untidy` and `TestEveryCommandHonoursOrRefusesEveryColumn`.

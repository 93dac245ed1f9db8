# corrupt-ledger-fills-council: a corrupt ledger was said to cost each authority 1 GB

**The document was wrong, and the code was not.** The review of 0856bba read in PROMISES.md that a wholly corrupt ledger can put 2^26 invented accounts in the council's table, and as much again in each draft.

`Ledgers.learn` already drops every balance whose member or security does not exist. So a corrupt ledger can fill the table only as far as an honest one could: 1.8 million accounts in the brief's market, which is 29 MB.
The 2^26 is reached only by a network with that many possible accounts. Drafts' copies share every list that has not changed; what they can add belongs to [worst-case-memory](worst-case-memory.md).

`TestACorruptLedgerCanInventOnlyAccountsThatAnHonestOneCouldHave` shows that, and passed without any change.

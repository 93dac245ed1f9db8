# misconduct-unreported: some forgeries and double votes are never reported

Open. Listed in the review of 0856bba. No cure has been tried.

Entries behind a stream's first 32 MB in a block are put off unchecked, so their proposer is not named if they are forged. The engine keeps no evidence of two votes in one round. Neither has any effect within the fault budget.

`TestAForgeryBehindAStreamsLimitIsReported` is expected to fail. The double vote has no test.

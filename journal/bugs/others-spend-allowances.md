# others-spend-allowances: others can spend a member's or a node's allowance

**This bug is open.** The review of 0856bba found it in the documents and the journal.

A league can spend the common three quarters of an authority's budget for rows that save nothing. An honest member then has 863 retries there. A Byzantine authority's copies spend a member's allowance too, and a member can spend an honest node's for forwarding.

The budget is replicated, and is kept for each authority and not for each member. No fix was tried.

`TestAMemberCanRetryAFullCallBesideALeague` is expected to fail. It shows only the first of the three.

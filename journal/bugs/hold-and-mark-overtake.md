# hold-and-mark-overtake: a hold and an urgent mark in one call overtook each other

Found by reading 0856bba. One of them was `OVERTAKEN`. Also, only a side could be cancelled while it was provisional.

- **Cause.** Both named the same version, and were sent side by side.
- **Fix.** A call's changes of one trade go in one row. A provisional change, transfer, request or whole trade can be cancelled, though a whole trade stays `provisional`. A provisional mandate needs a revocation.
- **Cost.** None.
- **Test.** `TestGateways/ChangesKeepTheirOrder`, `TestAProvisionalChangeCanBeCancelled`.

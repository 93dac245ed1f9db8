# gateway-revocation-overtaken: an earlier mandate outlived a revocation

Found by reading 0856bba. The mandate took the revocation's number, and the repeat was `OVERTAKEN`.

- **Cause.** A number was fixed when an instruction was given, and a repeat could not tell an earlier mandate from a later one.
- **Fix.** Each takes the next number when it is sent, and notes that first. A revocation goes on until no earlier mandate is live, and no mandate is sent after a later revocation is recorded.
- **Cost.** One more sync for each.
- **Test.** `TestAGatewayKeepsToTheFirmsIntent`, `TestGateways/Mandates`.

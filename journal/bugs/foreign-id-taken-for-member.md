# foreign-id-taken-for-member: another depository's participant was taken for a member

Found by reading 0856bba. A `PrtryId` matched whoever its issuer was.

- **Cause.** `Issr` was only noted.
- **Fix.** Unless the issuer is the service, the firm or the party itself, the id must be in the directory as `ISSUER/ID`.
- **Cost.** A firm that uses such ids must list them anew.
- **Test.** `TestAnotherIssuersIDIsNotTakenForAMember`.

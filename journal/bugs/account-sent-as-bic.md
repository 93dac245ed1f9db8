# account-sent-as-bic: an account number was sent as a BIC

Found by the review of 0856bba. A sese.025 had `7002EU01` in `AnyBIC`. An answer also went to another branch than had asked.

- **Cause.** The first id in the alphabet with a BIC's shape was taken.
- **Fix.** The first that was listed is, if it begins with four letters and a country. An account of that very form must be listed after the BIC. An answer uses its message's own BICs.
- **Cost.** A BIC with a digit among its first four characters is used only in answer to a message that has it.
- **Test.** `TestAnAccountIsNotTakenForABIC`.

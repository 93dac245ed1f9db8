# page-stale-refusal: "Refused for now" said that a settled trade's side was unmatched

Found by the review of 68e3ceba, in a browser.

- **Cause.** A result keeps the advice of its last try, which was in the present tense. The page showed it as the present.
- **Fix.** The advice on a target that was not saved is in the past tense, and the lists say "When it was last sent". The first 20 provisional changes, and the first 20 unanswered ones, have the present state of their trades beside that.
- **Test.** `TestTheGatewaysPageFindsAndListsWhatAClerkNeeds`.

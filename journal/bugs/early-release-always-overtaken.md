# early-release-always-overtaken: a release from before the match was overtaken by nothing

Found by the seventh hunt. It named a held side's trade by its id.

- **Cause.** Only a target by reference knew that the match makes the first version.
- **Fix.** Every target is resolved in one place.
- **Cost.** None.
- **Test.** `TestAGatewayKeepsToTheFirmsIntent`.

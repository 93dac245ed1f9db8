# unasked-tolerance: a misspelt tolerance was ignored

Found by the review of 0856bba. A buyer's sese.023 paid 25.00 more than it said.

- **Cause.** Unknown parameters were not looked at, and only the OpenAPI file told of the default.
- **Fix.** Unknown and repeated parameters are refused, and an empty tolerance. The default stays, since programs rely on it, and the manual gives it. [It went later](tolerance-by-default.md).
- **Cost.** None.
- **Test.** `TestGateways/MessagesTellThePresent`.

# early-cancel-refused: a cancellation before its target was refused for good

Found by the review of 0856bba. The payment could then be approved.

- **Cause.** A change was applied to the folder once, in the list's order.
- **Fix.** Changes are applied once the whole call is recorded, and again at each repeat.
- **Cost.** None.
- **Test.** `TestAChangeMayComeBeforeItsTarget`.

# settled-share-tells-amounts: a quiet cycle's settled share tells what others' trades are worth

**How it showed.** A cycle settles a member's trade of 100, and carries one other. Its share is 25.00%, so that one is worth 300. The member learns neither its parties nor its security, nor anybody's balance.

**Cause.** Promise 11 had each cycle report the value that it settled, and a ratio of two sums tells one of them to whoever knows the other.

**Fix.** From version 4 only operators are told the share. [Entry 106a](../106a-refits-and-shares.md#members-are-told-no-share) has the options.

**Test.** `TestTheSettledShareDoesNotTellWhatAnotherTradeIsWorth` failed first. The independent judge holds every answer to it.

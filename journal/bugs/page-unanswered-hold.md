# page-unanswered-hold: an unanswered hold looked like any other request

Found by the review of 0856bba, in a browser. It offered only to send again.

- **Cause.** The list had no words for what is at stake.
- **Fix.** The list comes before the others, and says that the trade may not be held. An unanswered release offers a hold.
- **Cost.** None.
- **Test.** `TestTheGatewaysPageInAnOutage`.

# page-cancel-request-unseen: a counterparty's request to cancel was in no list

Found by the review of 0856bba, in a browser. Only Find showed it.

- **Cause.** Feeds leave requests out.
- **Fix.** `ListCancellationRequests` asks for the status of each open trade.
- **Cost.** An open page reads every open trade again and again, with pauses as long as that takes.
- **Test.** `TestTheGatewaysPageShowsThePresent`.

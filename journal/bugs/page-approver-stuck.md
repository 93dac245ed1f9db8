# page-approver-stuck: an approver could not finish an approval after an outage

Found by the review of 0856bba, in a browser. The row had no button.

- **Cause.** To send again was always an instruction.
- **Fix.** An approver repeats the approval.
- **Cost.** None.
- **Test.** `TestTheGatewaysPageInAnOutage`.

# queued-called-failing: a trade is reported as failing before its settlement date

## How it showed

The review of 68e3ceba found it. A queued trade that was due in two days got `Flng`.

## Cause

`Statement.status` changes `Flng` to `Pdg` only if the next day is the settlement date.

## Fix

It does so for any later settlement date too. Version 4 queues nothing, but older cycles' messages are still read. `TestAQueuedTradeIsPendingBeforeItsSettlementDate` guards it.

# queued-trade-loses-time-to-fund: a trade that had been queued lost its time to fund

The review of 761de822 found it.

## How it showed

A trade came out of a queue, met a second outage in its tries, and was rejected with no wait.

## Cause

The time that it had been served was counted from its first cycle, and so included its time in the queue.

## Fix

The council notes that a trade was queued, and counts its time from its tries.

## Tests

`TestATradeThatWasQueuedKeepsItsTimeToFund`.

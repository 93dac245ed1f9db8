# lower-total-rejects-queue: a lower total rejected trades that were queued

The seventh hunt found it, at 0856bba.

## How it showed

`obligation-total 10` was enacted while 200 funded trades were queued, and 85 were rejected.

## Cause

Each cycle dealt out the queue's places afresh, by its own rules.

## Fix and cost

In version 3. That of [queue-full-rejects](queue-full-rejects.md): the council queues any number.

## Tests

`TestALowerTotalRejectsNothingThatIsQueued`.

# gateway-dead-strangers-evict-callers: connections that had closed long ago made a gateway hang up on good callers

## How it showed

The review of 0856bba found it. After 1,024 addresses had each connected once, seven of a caller's eight new connections were closed.

## Cause

A connection left the pool of strangers when it showed a token, and not when it closed.

## Fix

The gateway uses [the serving layer](../88-serving.md), whose connections leave their pools as they close.

## Tests

`TestConnectionsThatHaveClosedEvictNobody`.

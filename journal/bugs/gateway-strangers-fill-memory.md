# gateway-strangers-fill-memory: a caller with no token could fill a gateway's memory

## How it showed

The review of 0856bba found it. 36 connections with 4,000 streams of `Health/Watch` each took a gateway to 3.4 GB.

## Cause

The gateway had guards of its own, which counted strangers' connections and not their calls.

## Fix

It uses [the serving layer](../88-serving.md), as nodes do. Forty such connections now leave it at 361 MB. Its callers' unread answers are counted too.

## Cost

Strangers keep about 2,000 calls open together. The busiest address loses its oldest.

## Tests

`TestStrangersWatchingHealthLoseTheirOldestStreams`.

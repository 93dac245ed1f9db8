# peers-routes-log: changing routes escaped the throttle on logging

## How it showed

It was found by reading, and then shown: each new link to a node's worker could log "cannot link to peer" at once, and "link down" had no limit at all.

## Cause

The throttle belonged to the link, and a node can name new workers ten times a second.

## Fix

The throttle belongs to the node, and outlasts its links. "Link down" may be logged 100 times for a node, and then once in 5 s. Its reason, which a peer can choose, is cut to 512 bytes.

## Tests

`TestNewLinksBringANodeNoMoreOfTheLog` printed "20 lines in 187ms say that it cannot link" and "200 lines in 187ms say that a link is down".

## Cost

A complaint about one worker of a node can hide one about another for 10 s.

## The attempt to break it

A second reader went through the lines that the transport logs about a peer, by reading only. Each one above the debug level is behind a throttle of the node or of the whole process, and a node's
throttles outlast its links and its keys. Nothing was found.

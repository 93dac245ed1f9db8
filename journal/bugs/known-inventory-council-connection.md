# known-inventory-council-connection: a worker charged its council's connection to one member

## How it showed

A reviewer had found it by reading. The council process passes every member's calls to a worker over one connection, which the worker counted as the first member's. That member could have it closed by opening thousands more.

## Cause

The worker could not tell its council process from any other client.

## Fix

The council process shows the authority's link key when it dials a worker's API, and such a connection is counted as nobody's. Only a client that asks for the server by the name `sibling` is asked for a key.

## Tests

`TestAMemberCannotHaveTheCouncilsConnectionToAWorkerClosed` fails if the connection is counted as before: "the council's connection has met context canceled". It also checks that another key cannot pass for the node's.

## Cost

None.

## The attempt to break it

A second reader, by reading only, tried to pass for the council process. Only a client that asks for `sibling` can show a key, the handshake then accepts the node's own alone, and the connection leaves
the counts only once the handshake is complete. Such a client waits at the turnstile like any other. Nothing was found.

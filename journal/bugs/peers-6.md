# peers-6: one response allocated 804 MB in a client

## How it showed

A node answered `GetEvidence` with 16 MB of empty names of liars, and `korvane status` decoded them all.

## Cause

The SDK counted only a response's own fields and the parts of trades, and no other list that lies inside a field.

## Fix

One walk by the descriptor now counts every list at any depth, packed numbers too, before anything is decoded. A response may have 131,072 such items besides its own fields and its parts.

## Tests

`TestAListInsideAResponseCannotFillAClientsMemory`, the first case, printed "a response of 15 MB with empty liars took 804 MB to decode". `TestAResponseWithALongListInsideIsNotDecoded` checks the limit for texts, messages and numbers.

## Cost

The walk now enters every nested message. No format changed.

## The attempt to break it

By reading only. A second reader went through every list in the API for an honest response that the new limits on depth and items would refuse, and for a list that they miss. No response has a map or a choice of messages. Nothing was found.

# api-list-of-numbers-in-pieces: one message with a list of numbers in pieces took a core for a minute

## How it showed

While trying to break [api-full-call-in-json](api-full-call-in-json.md), by listing every list in every request from the schema. `GetOverruns` has a packed list of numbers, and the codec counted each piece of it as one part.
A request with four million numbers in one piece, and then 100 pieces of one number, made the decoder allocate 3.2 GB in 2 s. The limit allowed 4,111 such pieces, which is forty times as much.
A request is decoded before its auth token is needed, so anybody who could reach an authority could keep busy the cores that decode all large calls, against promise 19.

The SDK had the same fault. A response of 144 kB from one Byzantine node made it allocate 7.6 GB in 11 s, which no deadline interrupts.

## Cause

For each piece of a packed list, the decoder makes a new array of just the size that it needs, and copies all the earlier numbers into it. The server did not count the numbers at all.
The SDK counted them, but allowed 131,072 in any number of pieces.

## Fix

The server counts the numbers before it decodes them, and answers `TOO_LARGE` if there are more than a network can have shards. It still takes them packed, in pieces or unpacked.

The SDK refuses a response in which a list of numbers comes twice in one message. It does the same for a message that is in no list, since its copies would be merged and each could bring a piece. No node writes either.

No other request has a list of numbers. JSON is decoded by appending, and so is not concerned. The only other party that decodes a response is a council process, which believes its workers.

## Tests

`TestAListOfNumbersIsCountedBeforeItIsDecoded` and `TestAResponseWithAListOfNumbersInPiecesIsNotDecoded` failed before the fix, because every message was decoded.

## Cost

A `GetOverruns` with more than 256 numbers gets `TOO_LARGE`, where it got `MALFORMED`. The SDK no longer takes two ways of writing a response that Protocol Buffers allows.

## The attempt to break it

A second reader found nothing. By test, the SDK decoded each of the 78 messages that are not requests with every message inside it set and two items in every list. A walk of the schema found no other list of numbers in a request, and no map.
By reading, the server's count stops only where the decoder fails too, and it takes every encoding of up to 256 numbers. Only nodes write what the SDK reads, and they pack each list once.
JSON has no such count, but its limit on commas bounds the list, and it is decoded in linear time. Consensus messages have no list of numbers.

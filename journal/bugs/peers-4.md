# peers-4: one peer wrote 12 MB a second into every honest node's log

## How it showed

A replica sent HTTP/2 frames of an unknown type on the connections that its peers had dialled. Ten honest nodes each logged over 70 MB in 6 s. The SDK did the same to a member's log.

## Cause

The HTTP/2 client of net/http writes a line to the standard log for each frame that it has no use for, and reads on. That goes for priority frames too, which the first report missed.

## Fix

The transport and the SDK close a connection at the first such frame, before net/http sees it. To see the frames, the SDK now does its own TLS, as the nodes do.
Each other line that the library can be made to write ends a call or a connection. A node also sends the standard log through a throttle and into its own.
The SDK leaves a program's standard log alone, so there a liar can still cause one line for each call or connection that the program makes.

## Tests

- `TestStrayFramesCannotFillAMembersLog` printed "frames of type PRIORITY put 1000 lines in the log", and the same for an unknown type.
- `TestLibrariesCannotFloodTheLog` checks the throttle.
- The first case, `TestFramesOfAnUnknownTypeCannotFillANodesLog`, now passes on real processes.

## Cost

A later version of the nodes cannot send older clients a new type of frame. No format changed.

## The attempt to break it

By reading only. A second reader checked that the meter sees every byte before net/http does, in the transport and in the SDK, and that no node's server sends a frame that counts as stray. Nothing was found.

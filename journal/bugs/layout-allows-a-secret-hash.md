# layout-allows-a-secret-hash: any state machine could use a hash that differs in each process

Narrowed. Found by reading, in the review of 0856bba.

`TestTheStateMachinesHaveNoEngineClockDiskOrSocket` now allows `base/scatter` in one file, the table of unmatched sides, whose answers `TestEveryVersionTellsSidesAlikeThroughASwitchAndRestarts` and the frozen histories compare.
`hash/crc32` stays allowed everywhere, since it is the same in every process.

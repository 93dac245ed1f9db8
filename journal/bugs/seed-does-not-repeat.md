# seed-does-not-repeat: a simulated seed could take another course

`TestSimulatedSeeds` found it at b05c562e. Each course that was judged kept every promise.

## How it showed

About one run of seed 1 in three took a second course, always from the simulated time 19.907 s. A probe listed the runtime's random draws from 19.9 s on.
In both courses the first 2,606 came from the same places. Then `heads.Guard.Run` ran before a transport's reader in one, and after it in the other.

## Cause

Timers that are due together fire in the order of a random number, which each draws when somebody begins to wait for it. A `select` begins to wait for its channels in the order of their addresses.
`heads.Guard.Run` selects on two timers. So the same two numbers were drawn, but which timer got which depended on the allocator.

Real time and `iter.Pull2` were suspected, wrongly. The fault was in the simulation, and not in the nodes.

Runs of one seed that were side by side also drew the same name for a temporary folder. The loser then drew again, which shifted all its later draws.

## Fix

In the simulation's runtime, a `select` starts its timers in the order in which it polls them. Each run has a temporary folder of its own.
Before, one of four runs side by side parted from the others. Afterwards twelve agreed, four at a time.

## Test

`TestSimulatedSeeds` plays seed 1 twice again, and fails if the traces differ. It also races two timers with their addresses in either order, which fails every time without the fix.

## From one build to the next

Seed 7710089 took one of two courses, by the build, though the source was the same. The first packets to differ were JSON bodies of 413 and 405 bytes.
The protobuf library adds spaces to its JSON, or does not, by a hash of the program's file. That file names a temporary folder. So each run of `TestSimulatedSeeds` drew one of two sets of courses, and a pass said nothing of the other.

The simulation's program now hides its file from that library. `TestSimulatedSeeds` wants its JSON without spaces, which failed in half of all builds before.

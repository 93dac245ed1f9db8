# status-settling-with-intake-dead: `status` said SETTLING while no obligation could be saved

## How it showed

The review of 761de822 stopped every worker. `status` warned of it, but said SETTLING and exited with 7.

## Cause

Only a group's lack of a quorum counted as a stall.

## Fix

A shard's does too, unless another state already tells of it. It costs nothing.

## Test

`TestJudge`, whose case for this had wanted SETTLING.

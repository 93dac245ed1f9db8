# console-hides-switch-motion: the console listed no motion while a switch of the version was open

## How it showed

The review of 761de822 saw `motion list` show a switch that the console lacked.

## Cause

A switch is kept outside the log until the nodes are ready, and the console read only the log's motions.

## Fix

It reads both. It costs nothing.

## Test

`TestTheVersionSwitchesOnlyOnceEveryNodeIsReadyOrLeftBehind`.

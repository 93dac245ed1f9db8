# second-switch-waits-for-ever: a switch waited for a node that the last had cut off

Fixed before a second switch could be made. Found by reading, in the review of 0856bba.

## Cause

Only the latest switch's left-behind nodes are remembered. One that version 2 had left behind is cut off, yet a switch to version 3 wanted its readiness, unless the operator named it again.

## Fix

`Network.SwitchTo`, which `motion propose` uses, names such nodes again. The motion's text lists them, so each operator sees whom it leaves behind.
Refusing a switch that omits one was not built: a client learns handovers and amendments apart, so it could refuse an amendment that the nodes had enacted.

## Test

`TestASecondSwitchLeavesBehindWhoeverTheFirstDid`.

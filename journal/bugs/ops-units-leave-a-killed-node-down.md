# ops-units-leave-a-killed-node-down: systemd would not restart a node after SIGTERM, SIGHUP or SIGPIPE

## How it showed

The runbook says that systemd starts a node again when a signal has killed it. A real node died of SIGHUP. It also died of SIGPIPE when the reader of its output went away, though that signal was ignored at its start, as it is under systemd.
On SIGTERM, which any process may send, it exits with 0. By systemd.service(5) all three are clean ends, so the node would have stayed down until somebody answered `KorvaneDown`. Nothing is lost.

## Cause

The units had `Restart=on-failure`.

## Fix

They have `Restart=always`. Codes 1 and 78 still leave a node down, and so does `systemctl stop`.

## Tests

`TestTheUnitsRestartANodeAsTheRunbookSays` holds the units' settings against the runbook's table, by the manual's rules. Before the fix it failed for those three ends. The units have still not been run under systemd.

## Cost

A plain `kill` no longer keeps a node down. Use `systemctl stop`.

## The attempt to break it

Nothing was found. On real processes, a retired authority and a retired replica exited with 78, and did so again when they were started again. An unknown setting, a missing `node.toml` and a data folder in use each gave 1.
By the manual, `RestartPreventExitStatus` holds whatever `Restart` says. No procedure stops a node with a plain `kill`. This was not run under systemd either.

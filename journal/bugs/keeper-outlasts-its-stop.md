# keeper-outlasts-its-stop: a keeper that rationed a save did not notice that it was to stop

Fixed. Found by `go test -race -count 20 ./internal/replica/heads` at e2f319fc. No release had it, and no data or answer was at risk.

## How it showed

`TestOneSeatCannotKeepAKeepersDiskBusy` now and then ended the whole test binary with "main bubble goroutine has exited but blocked goroutines remain". A node would only have stopped up to 20 ms late.

## Cause

A deposit that is over its seat's ration waits for up to 20 ms. That wait did not listen to its context, and a fake clock stands still once its test has returned.

## Fix

The wait ends with the context. `TestAKeeperStopsAtOnceWhileASaveIsRationed` shows it.

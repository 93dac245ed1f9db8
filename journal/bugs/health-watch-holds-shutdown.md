# health-watch-holds-shutdown: a health watcher made a gateway's shutdown take its whole timeout

The review of 68e3ceba found it.

- **Cause.** `http.Server.Shutdown` waits for handlers, and neither `Health/Watch` nor a stream of reflection ends by itself.
- **Fix.** Both end when serving does, and a watcher is told `NOT_SERVING` first. A node closes its connections at once, and was not affected.
- **Tests.** `TestOpenStreamsDoNotHoldUpAShutdown`, `TestAWatcherIsToldOfAShutdown`.

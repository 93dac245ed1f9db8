# cut-download-looks-whole: over HTTP/1.0, a statement that was broken off looked whole

## How it showed

The authorities were killed while `curl -0` downloaded a day's `sese.025.tar`. It got 24.9 of 27.6 MB, with the status 200, and exited with 0. So it did after 1.8 MB when the gateway was killed.
Over HTTP/1.1 and HTTP/2 curl reported each break. A reverse proxy may speak HTTP/1.0 to the gateway, and would pass the part on as a whole.

## Cause

A streamed response has no length, and HTTP/1.0 has no chunks. So only the closing of the connection ends it.

## Fix

The gateway refuses a download over HTTP/1.0. `GetStatement` still serves such a client.

## Test

watch: the end of `TestEveryListHasACursorAndAStatementIsStreamed`.

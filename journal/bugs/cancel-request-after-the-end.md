# cancel-request-after-the-end: a request to cancel a trade that had just ended was told that the trade stays due

**Found by.** The review of 0856bba, by reading.

**How it showed.** The trade ended between the read of its status and the request.

**Cause.** The status was read only before.

**Fix.** It is read again once the request is kept. A status can still lag, so the advice no longer says that the trade is due.

**Cost.** One read.

**Tests.** `TestARequestToCancelATradeThatEndsMeanwhileIsTooLate`.

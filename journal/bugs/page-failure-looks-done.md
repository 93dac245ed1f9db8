# page-failure-looks-done: a failed hold or payment could look like a success

Found by the review of 68e3ceba, in a browser.

- **Cause.** The one warning was at the top of a long page, and only in memory, so the reload after a gateway's restart erased it. The dialog hid its first button while it sent, so Close slid under the pointer for a double click's second half.
- **Fix.** Each act is written to the browser's storage before it is sent. It is erased only when the dialog shows its success, or when somebody dismisses it. The rest stay at the top of the screen, and the page asks for their later outcomes. An outcome is a failure unless it is what was asked for. No button moves, and none takes the second click of a double click.
- **Test.** `TestAFailureStaysInSightOnTheGatewaysPage`.

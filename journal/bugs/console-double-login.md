# console-double-login: a double click on "Log in" doubled the totals

Found by the review of 68e3ceba, in a browser. Each cycle was also listed twice.

- **Cause.** Each submit began its own loop of calls, and two answers with the same cycles were both appended. The gateway's page began its lists twice too.
- **Fix.** A form does one thing at a time, on both pages. The console has one timer, and an answer replaces the cycles that it repeats.
- **Test.** `TestADoubleClickLogsInOnce`.

# queued-called-failing: a trade is reported as failing before its settlement date

- **Severity:** wrong answer
- **Who is affected:** Members that read sese.024 messages, after an outage.
- **What happens:** A venue's dated trade that is queued is reported as failing (`Flng`) before it is due.
- **What to do:** Ignore `Flng` before the settlement date.

## How it showed

The review of 68e3ceba found it. No test shows this yet.

## Cause

`Statement.status` changes `Flng` to `Pdg` only if the next day is the settlement date.

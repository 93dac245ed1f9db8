# euros-settle-as-cents: a file in euros is partly sent as cents

- **Severity:** wrong answer
- **Who is affected:** Members and venues whose trade file gives cash in major units by mistake.
- **What happens:** Rows with a decimal point are refused, but the rest are sent, and `9900` settles as 99.00.
- **What to do:** Check that all cash is in minor units, and give `--expect-cash`.

## How it showed

The review of 68e3ceba found it. No test shows this yet.

## Cause

`parseAmount` faults only its own row, and the commands send the rest.

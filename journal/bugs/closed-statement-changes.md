# closed-statement-changes: a closed period's confirmation changes after a later instruction

- **Severity:** wrong answer
- **Who is affected:** Members that trade through a venue, and fetch statements from a gateway.
- **What happens:** A past sese.025 changes its `AcctOwnrTxId` once the member uses the venue's trade id as a reference of its own.
- **What to do:** Give your references a prefix that no venue uses.

## How it showed

The review of 68e3ceba found it. No test shows this yet.

## Cause

`Gateway.nameInMessages` asks whether the folder has an entry with that name now.

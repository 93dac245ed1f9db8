# confirmation-under-anothers-id: a sese.025 confirms a reference whose instruction is failing

- **Severity:** wrong answer
- **Who is affected:** Members that trade through a venue, and match confirmations by `AcctOwnrTxId`.
- **What happens:** The venue's trade id is written there, so it can confirm the member's own instruction with the same reference.
- **What to do:** Give your references a prefix that no venue uses.

## How it showed

The review of 68e3ceba found it. No test shows this yet.

## Cause

`Statement.trade` falls back on the trade id where the member has given no reference.

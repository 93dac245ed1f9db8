# cancellation-requests-never-listed: a large member cannot list requests to cancel

- **Severity:** outage
- **Who is affected:** Members with a few hundred thousand open trades that use a gateway.
- **What happens:** `ListCancellationRequests` ends with 503 every time, and blames the authorities. `GetFunding` does the same at a million open trades, and `SearchTrades` reads as much.
- **What to do:** Read the status of the trade in question, which shows a request to cancel it. Ask counterparties to tell you of their requests.

## How it showed

The review of 68e3ceba found it. With 250,000 open dated trades on four cores, three calls of three failed after 15 s. An empty list took 0.14 s at 1,000 open trades, and 14 s at 100,000. No test shows this yet.

## Cause

`Gateway.ListCancellationRequests` reads the whole forecast, and then asks for every trade's status, within one deadline. It has no cursor.

# take-back-wrong-terms: a take-back with wrong terms did not say that it had worked

The attempt to break [blocked-payment-cannot-end](blocked-payment-cannot-end.md)'s fix found it. No release had it.

## How it showed

`--take-back` with a wrong amount said that the order's result stands, though it had ended the waiting payment.

## Cause

A void row goes by the id alone, and the result is told only for the right terms.

## Fix

The message says that a waiting order has been taken back, and how to learn its result.

## Tests

`repeats.txtar`.

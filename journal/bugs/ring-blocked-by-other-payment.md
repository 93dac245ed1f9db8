# ring-blocked-by-other-payment: a ring was not found while one of its payers had another payment waiting

## How it showed

The attempt to break [lost-payments-wait-for-each-other](lost-payments-wait-for-each-other.md)'s fix found it. No release had rings.

## Cause

The search dropped the last payment of an account that was short, and each repeat put the ring's payment last again.

## Fix

It first drops payments that fund no other, and a replica tries a new order each time.

## Cost

It was not timed. Each step of a search makes one more pass over the payments, and only a replica that has lost payments waiting searches.

## Tests

`TestARingIsFoundBesideAPaymentThatMustStillWait`.

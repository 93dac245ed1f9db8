# edited-outcomes-sign-a-zero: a zero in a list of outcomes was signed as a free delivery

## How it showed

On real processes, before any release had it. A member books a rejected sale again from the list that `outcomes --csv` wrote, and its cash has become 0 in the editing.
`sign` signed a free delivery, and exited with 0. The counterparty, who gains by it, need only countersign. In any other file that zero is `BAD_AMOUNT`.

## Cause

A CSV list of outcomes has no column `kind`, so the reader takes the kind from the zero. That is right for asking about a saved trade, or cancelling it. It was also done for rows that were to become trades.

## Fix

`sign`, `countersign`, `submit` and `match` refuse a row whose kind was only inferred, and name the cell. The list can be booked once it has a column `kind`.

## Tests

`kinds.txtar` in cmd/korvane.

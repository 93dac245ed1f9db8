# 132. Coupons and redemptions

## Problem

A bond could be traded, but never paid a coupon or matured. A rehearsal showed that transfers and sides were enough, but it needed an export of the whole history to find the holders, and ids made up by hand.

## The list

| option | verdict |
| --- | --- |
| An index by security in the ledger | Reasoned. Every leg of every network would pay for it, and older cycles would have none. |
| Take the books in memory back to the cycle | Reasoned. They reach back a few cycles, and a record date is often days old. |
| **Read each member's own journal, 256 members to a page** | Built. It stores nothing, works for any cycle of any version, and takes its turns with statements. |

A page is a fixed range of members, so two replicas give the same one whatever has been admitted since. The price is that it adds up all of a member's securities to keep one.

The issuer lists and the agent pays, and they are different firms. So a file goes between them. Each row has the total outstanding, and the ISIN comes last: a test cuts the file at every byte, and none of those reads.

## What names a coupon

| option | verdict |
| --- | --- |
| The terms of each payment, as in [104](104-payments-by-their-terms.md) | Two equal coupons half a year apart would be one. |
| The security and the record cycle | A job that lists again after a crash gets a later cycle, and pays everybody twice. |
| The security and the due date | Nobody is paid twice, but that job still pays whoever has bought since. |
| **That, and a refused row that fixes the cycle and the rate** | Built. It is one more record, and is sent after the check of funds, so a rate that is too large to pay fixes nothing. |

One transfer with 1,024 postings weighs an eighth as much as 1,024 transfers. But its id would depend on which rows a file has, and a holder could not be left out now and paid later. So each holder has its own.

**The quota was the limit, and not the speed.** A first payment to an account weighed 24 of 65,536, so a first coupon reached 2,730 holders in a cycle, and 6,000 took three cycles, or over ten minutes. Postings in bulk would have reached 4,096.
The extra 16 keeps a payer from filling a ledger with accounts. The cash ledger has one for each member and cannot be filled, so version 4 drops it there, and the record of who has paid whom.

Amounts are rounded down. With rounding to the nearest, the holders together could get more than the coupon on the whole issue, and one could gain by dividing its holding.

## Redemption

Paying and then burning lets the bonds move in between. A burn that the issuer ties to a payment on the other ledger is just what a cycle does, so a redemption is a purchase.

The holder's danger is an offer at par from a stranger, for a bond that is worth more. So it names the agent, and nothing but a plain sale counts: the same id on a repo or a free delivery is no offer.
The gateway's call only builds a side, and hands it to `Instruct`, so sums, approvals and the seal needed no change.

An offer's id has its list's cycle, and its trade date is that cycle's day, so a repeat on another day is the same side. The first version let a later list leave a good offer standing, and then offered again once that had been accepted,
since the list still showed the bonds. That was harmless, but the agent's check of its cash counted them twice. It now reads its own open trades, and its outcomes since the list's cycle.

## Statements

A coupon stays a `transfer` in `accounts.csv`, and its id names it. A new kind would break a program that knows the seven, at a holder who has not chosen anything. camt.053 has room for the standard's code beside ours.

## Measured

Whole commands with 6,002 holders, against 15 processes on four cores of a busy host with one-second cycles: `TestCouponsAndRedemptions -v -holders 6000`.

| | three runs, in seconds |
| --- | --- |
| `holders` | 0.18 to 0.52 |
| `coupon`, paying all | 0.80, 0.73, 0.76 |
| `coupon`, when all are paid | 0.25, 0.41, 0.20 |
| `redeem`, offering to all | 0.77, 0.85, 0.81 |
| `redeem`, with a later list | 0.66, 0.97, 0.68 |

Those lists were of the network's first 30 cycles. A member's balance is its last full record and up to 63 cycles of entries, so a later list reads more. Of cycle 79, among 6,001 idle members, it took 0.35 to 0.62 s. We have not timed one among members that trade much.

## What is left

- An offer cannot be made ahead of its day, with a settlement date.
- The gateway's page shows an offer, but has no button for it. A gateway does not withdraw its side if the offer has ended meanwhile, as the command does.
- Two different agents can each pay the same coupon.

# Generating a day, and checking its record

Figures are from a shared 32-core machine, at the brief's size with `--cycles 288 --cycle-ms 2000` (11.52 million rows).
The day's record came from the model service in `internal/check/model_test.go`, with hops of up to 60 ms, not from a cluster.

## Keeping 3% short in every cycle

A workload has opening balances and little else. An account that is underfunded for the day is at ease all morning and
fails all evening. Topping accounts up each cycle takes thousands of deposits (the `tight` shape does so: 10,365 over
its second and third cycles), and a row that slips past a cut-off would miss its money.

So accounts have roles. Ordinary ones get the least that covers them if every inflow comes half a cycle late. Shortfalls
are staged on accounts that ordinary trading never touches: sales of bonds not held, chains of them, holdings that cover
two sales of three, and buyers without cash. Deposits cure half of the chains.

| over the 288 cycles | |
| --- | --- |
| share of a cycle's new obligations that miss it | 2.93% to 3.08% |
| legs | 11,826 to 12,822, mean 12,154 |
| deposits | 15,690 |
| time and memory to generate | 20 s, 1.2 GB |

The first guess at the Zipf exponent, 1.345, gave about 12,900 legs; 1.37 gives the above. The price of staging is that
the `brief` shape is an easy netting problem: in its first cycle a greedy rule settles 96.96% of value against a linear
bound of 97.00%. Judge a netter on `tight` (61.47% against 95.54%) and `dealer`.

## The fault budget in a schedule written beforehand

A wiped or rolled-back node counts against the budget until it has applied a newer block. No fixed wait makes sure of
that, since its group may be cut off or slow meanwhile. So the seed picks two authorities and one replica of each ledger,
and only those ever lose their memory in that run. Other seeds pick others. The price is that `leader` is never wiped by name.

## Checking without false alarms

A record gives each event and commit only a window of time. Trying every order is out of reach with 5,000 events racing a
cut-off, so each account is bounded alone: credits early and debits late to find an overdraft, and the reverse to find a
needless exclusion. That cannot fail a good record, but it can miss a fault that only two accounts together reveal.

- A cut can be late, so only a cycle's commit bounds what it may have taken in. A rejection one cycle early is caught
  unless the row was sent between a cut-off and that cycle's commit.
- Leaving out the least value is a hard problem, so the check asks only that no single obligation, nor all that were
  left out together, would surely have fitted.
- A read may lag, so it must show only the events that came before its cycle.

The model's records passed on 14,000 small workloads, of every shape and both rules, with hops of up to three cycles.
The whole day takes 25 s and 3.8 GB to check.

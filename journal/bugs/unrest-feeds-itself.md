# unrest-feeds-itself: short of processor time, nodes multiplied their housekeeping, and empty cycles stalled

## How it showed

The review of 0856bba found it. Three empty networks, which need a third of a core at rest, were given one core. They had not settled a cycle when the next cut-off came.

## Cause

While a cycle is due, a node tests its links and repeats its questions ten times a second, and redials a peer that is silent for 400 ms. On a full host that work made every answer late, which caused more of it.

## Fix

Heartbeats, reports of progress and repeated questions go by an `idle.Pulse`. That measures how late its own last five beats woke, and leaves ten times the median between them, up to a second. Silence is counted in those beats, so patience with peers grows too.
All such tasks on a host wake together, so their lateness measures their own cost. No peer can slow a pulse, and one pause does not.

| pace | the last of the three was final after |
| --- | --- |
| as it was | over 25 s |
| five times the lateness | 9.3 and 11.6 s |
| ten times the lateness | 3.1 and 6.3 s, and 7.7 s with the change below, on a busy host |
| always that of rest, which is no fix | 3.4 s |

The loop in which a node notices its own pauses was stretched too at first. A review pointed out that a busy node would then time no cycle, so it keeps the plain beat, and sends nothing.

## Cost

A node whose timers are usually over 10 ms late notices a paused peer after 0.8 to 4 s, and not 0.4. A closed connection is noticed at once, as before. A healthy node still redials a starved peer.

## Tests

`TestAPulseSlowsInProportionToItsLatenessAndRecovers` tests the pulse alone. The table is from real processes.

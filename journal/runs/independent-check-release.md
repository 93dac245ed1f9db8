# The independent check of release 0.1.0

Somebody who wrote none of the service ran [the check](../../test/independent/README.md). Every seed was new, and every run is listed.
No run showed lost data or a wrong answer. Two failed through an error of the judge. The host was shared, with a load average of up to 180 on 32 cores, so no time is a measurement.

## The runs

Each command is `go run ./test/independent` with these flags. All but the simulation had `-rate 60 -duration 30s -cycle 2s`.

| commit | flags | faults | obligations | verdict |
| --- | --- | --- | --- | --- |
| deaa9d25 | `-faults basic -switch -seed 8101` | 8: 52 kills, 4 pauses, partitions, 2 wipes, 2 rollbacks, 3 handovers | 7,215 | No promise was broken. Handovers were not yet countersigned. |
| f1f3801b | `-simulate 81001-81016` | each seed's own | not counted | 16 seeds passed. |
| f1f3801b | `-faults all -drafts -seed 8102` | 23: 74 kills, 15 pauses, partitions, 10 wipes, 10 rollbacks, 4 damaged disks, 3 handovers | 17,619 | **B3 failed** 6 times. The mended judge passes the record. |
| f1f3801b | `-faults liars -drafts -seed 8103` | 7 kinds of lie, with 39 kills and 22 wipes | 10,463 | **B3 failed** once. The mended judge passes the record. |
| **3aae904c** | `-faults all -drafts -seed 8104` | 23: 99 kills, 31 pauses, partitions, 10 wipes, 10 rollbacks, 4 damaged disks, 3 handovers | 31,358 | No promise was broken. |
| **3aae904c** | `-faults liars -drafts -seed 8105` | 7 kinds of lie, with 39 kills and 22 wipes | 10,748 | No promise was broken. |

The last two are the runs that count. Between 3aae904c and the freeze, only documents and test/upgrade changed.

## The failure

**B3: funding sums below the judge's.** The five sums of securities were read against their lists. Each lacked the close of a repo whose open was on hold. The two sums of cash were not, but the same mending passes them.
The service counts such a close as it counts the open: the holder is asked for nothing, and nobody counts on its proceeds. That is right, since no cycle can try the close first. The judge had read only the close's own status, which shows no hold.

Commit 00c369eb mends the judge. The checker had found the same rule separately, and read that commit as its second reader. Both bounds move, so a service that counted on such proceeds would now fail. Sales are judged as before.

## What is newly promised

[The list](../../test/independent/PROMISE-LIST.md) has every promise. The rules for kinds, repos and countersignatures were added to the check by those features' authors, so they are less independent than the rest.

| promise | does the check judge it? |
| --- | --- |
| Free deliveries and payments | Yes, by all the rules of a sale. Not that a free delivery is urgent. |
| Repos | That the close follows the open, or is rejected with it. Not a close that is short, on a later day, barred, or ended by request or motion. |
| Countersigned handovers | That each has three replicas of one ledger. Not a rival to a recovery. |
| Netting's pledges | Only that exclusions keep promise 11. |
| The calendar; full queues and their counts; daily exports and audits; the gateway's `stopped` | No. |

**Not played on real processes:** workers (21), failing disks (18, N2), the clerks, the days, the brief's scale, and a switch of version with countersigned handovers.

## The shorter manual

PROMISES.md, the README's limits and RUNBOOK.md were read beside those of 0856bba0. Of PROTOCOL.md only the sentences that a script found gone were. Commit 6adca570 put back what mattered:

- the exceptions to B2, G1, H5, V2 and W2, without which they said more than holds;
- when acceptance ends, and what a partial search costs;
- what can never be changed, and when the council cannot be recovered;
- that a suspension is enacted before a stolen key is replaced, and that only an export which must extend the last shows that all nodes went back.

PROMISES.md now has a K1 to K3 of its own, which are not the K1 to K3 of the check's report.

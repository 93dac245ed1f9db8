# A fifteenth hunt: coupons, credit, two hosts and recoveries

A model that wrote none of this code used it through the commands and the gateway's JSON, on 15 real nodes. It recorded every call, and held the record against the members' statements and the audit.
All runs had six cores of a host whose load was between 50 and 140, so no time counts. The scripts were not kept.

It found [one wrong answer](../bugs/holders-from-a-gap.md), beyond the fault budget, and [one mistake of the judge](13-changed-tests.md#a-knock-on-from-a-hold-and-a-cap-on-a-thin-lines-excuse). Nobody was paid twice, or lost cash or bonds.

## The promises, and how each was tried

A *storm* had cycles of 5 s, some 150 other trades a second, and five firms with gateways on two folders each.
Nodes were killed or paused, up to all 15 at once. Gateways were killed, paused, cut off from the council, and put back to their first backup.

| promise | what the clients did | what the record had to show |
| --- | --- | --- |
| K2: a coupon pays each holder once | Four runs at once, with two lists and two rates, killed at random. From the fourth storm on, the agent's cash was taken away meanwhile. | The payments are exactly those of one list and rate, and each "paid" is true. |
| K3: nobody loses bonds unpaid | Old and new lists, offers at 99%, a stranger's at 60%, and acceptances at both hosts | Each redemption is the agent's, at par, and the cash matches the bonds. |
| Q4: credit keeps its limit | One borrower's gateway, and another borrower that offered good and bad repos by hand, reused ids, and moved the cash away | With each cycle's opens before its closes, no more than the limit is lent. No bad offer opens. |
| J6: giving up a close takes both | Each party gave up, cancelled plainly, or did nothing. One left its request unapproved, or declined it. | No close ends early without both, and each "given up" is true. |
| 13: parts of a reservation | Five draws and releases at once, for more than is held, by killed commands and at both hosts | The draws are just those that were confirmed, and the parts fit. |
| Q1 to Q3, N4: two hosts act as one | The same reference at both, with the same or another amount or account. Cancellations, approvals against declines, and replays of old holds. | Saved is paid once, and refused never. The daily sum holds, the last word wins, and both logs are equal. |
| A7, N1, N2: a recovery with accounts | See the runs. | Balances are as before, and an account still follows its owner. |

## The runs

| commit | run | verdict |
| --- | --- | --- |
| 595e46c8 | The market on real processes, `-faults basic -drafts -cycle 3s -rate 100 -seed 64613936`, which had stalled in the fourteenth hunt | **Failed 11**, by the judge's mistake. The same record passes the mended judge. |
| 595e46c8 | Storm 1: 29 coupons, 47 loans, 40 repos, 208 payments, 41 reservations | Kept. At most 987.30 of 1,000.00 was lent. |
| 595e46c8 | The last two gateway fixes: 27 runs of holds and releases that were told `NOT_SEALED` or went to a restored folder, and were repeated backwards. Nine settings at a stale copy. | Kept. One last release at a restored folder that was cut off was `OVERTAKEN`, as the manual allows. The script called one setting **wrong**, but the command had clearly refused it: a stale copy cannot remove a caller that it lacks. |
| 595e46c8 | Storm 2, with the council lost | **No verdict.** The script left out a flag of `recover sign`. |
| 595e46c8 | Both ledgers in turn, recovered from old exports, with accounts as agent and holders | **No verdict** at first, as the script had a wrong path. Then all balances came back once the coupons and payments were repeated, and other terms were refused. **The list of holders was wrong.** |
| 595e46c8 | Storm 3, with the council lost and recovered under load | All money was right. **The logs differed at four firms,** since one host of each was locked. We had left both running, and the manual says to run only the longest. |
| with the fix | The two ledgers again | Kept |
| with the fix | Storm 4: 30 coupons, with 11 payments on a later try, 42 loans, 48 repos, 254 payments | Kept. At most 990.00 was lent. |
| with the fix | No faults: a coupon whose agent moves to another firm halfway. Offers of credit that are on hold, shaped, over an overdue loan, after a default, and over the daily sum. | Kept |
| 595e46c8 | Simulated: 12 seeds with thin lines from 63266311, to measure backlogs | Kept |
| with accounts in disasters | Simulated: 22 disaster seeds from 1000008, and 12 of that range again after the fix. Eight of those had an account. | Kept |
| cfb543ed | Simulated: CI's seeds, and 14 new ones with thin lines and the capped excuse | Kept |
| cfb543ed | `TestShortRun` | **Did not end** within the seven minutes that we gave it. Its record had passed, and it was judging the doctored copies. |
| 32d7fe4a | Storm 5: 19 coupons, 40 loans, 32 repos, 180 payments | Kept. At most 997.20 was lent. |
| 35774705 | The first run's market again, with 100 s of faults | Kept |

## What is still not checked

CI gains only one disaster seed with an account. Its judge still knows nothing of coupons, credit, giving up a close or a second host, which only their builders' tests guard.
No run here had a liar, a council's recovery with a gap, an unlock, or a day's end beside these features.

# 94 Seeds: a value that no two foundings share

## The problem

[Two networks of one genesis took each other's signatures](bugs/same-genesis-replay.md). A rehearsal is run on copies of the real folders, so whatever is in those folders is the same in both.

## Options

Only the last was built. The others lost by reasoning.

| option | why not |
| --- | --- |
| A random value from `keygen`, `genesis` or `join` | It is copied with the folders. One from `genesis` would also keep parties from assembling the same file. |
| Founding only near the origin | It stops no twin, and breaks every late start. |
| The hash of all seven authorities' seeds | One that is missing blocks the founding, and one that lies can split it. |
| A command that collects the seeds | Two operators who run it at once split the authorities. |
| **A log of its own, before the network's** | Chosen. It is the usual engine, so it bears two faulty authorities. |

## How it ends

The log closes with seven seeds, or with five once three authorities have waited 2 s for the rest. A founder then posts the seeds in its notice, and posts any that three others do.
It leaves the log when five do, so three honest ones can tell every latecomer. All other processes, and clients, believe three.

A finished genesis could be copied too. So an authority may begin the council's log only if its own seed is among the seeds. That is kept in the mark `data/founding`, which the first start uses up.
Any other authority starts as one with an empty disk.

The attempt to break it found [a founding that stuck](bugs/founding-stuck-after-power-cut.md), and [seeds that were drawn too soon](bugs/trial-start-fixes-the-seeds.md).

## What stays

- A copy of a running network's disks is that network. [Signed heads](60-signed-heads.md) are the guard there.
- A Byzantine authority that kept a rehearsal's log of seeds can replay it at the second founding. Nobody then has a seed in it, so the council never starts, and the parties need a new `--origin`. Nothing false is signed.
- A member's charter takes the seeds of the first network that it meets. If that was the rehearsal, its signatures are refused until it gets the real genesis.

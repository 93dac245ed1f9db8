# 50. An audit that divides by shard

Figures are from four cores of a busy host. [PERFORMANCE.md](runs/performance-of-version-1.md#the-audit) has the table.

## The problem

The audit ran all the shards in one process, and each handed whole cycles to the council's audit through a channel. A cycle was held twice, once as the state machine had it and once in the
audit's own books, and up to five cycles could wait. That is about 20 GB for each cycle of 300 million, on one host that also has to check every signature.

## Options

| option | finding |
| --- | --- |
| Hosts stream to each other over the network | Reasoned. An offline tool would need links, keys and a way to resume. |
| Each shard's audit hands over only its sums | Reasoned. Netting needs the obligations, and the audit must net again. |
| Only the signatures are checked elsewhere | Reasoned. For a venue's row they are a quarter of the work, and the last host would still read every batch. |
| **Each shard's audit writes a report, with its contributions** | Built. It is 10 bytes an obligation. One host does the very same through a temporary folder, so there is one way to audit. |

The report could have held the terms twice, to keep the audit's books apart from the state machine's. Instead the shard's audit compares them, after encoding and decoding the chunk, and writes one copy. So the planted bug that adds a cent
to each obligation is now named at the shard, with the obligation's position, and no longer as a wrong leg.

## What dividing could have let through

- **A report among the export's files.** It would stand for signatures that nobody had checked. Reports are read only from a folder that the auditor names.
- **An old audit log of one shard, signed by keys that have since retired.** The shard's host may know of no handover. So the report carries the signed head, and the last step holds it to the latest roster of any part.
- **An audit log that was changed after its report was made.** If the last step has the audit log too, it checks its hashes, and that it has the report's signed head.

Every test of a forged export now runs the audit both ways, and demands equal reports. The test that changes every byte runs each shard's on its own host.

## What went wrong

Cancellations were first kept for "the cycle that is being settled", and read as its tally was filled. When cycles overlap, the next tally is filled before the last commit is checked, so a sound history failed. The audit's own tests had no
such overlap, and a test on a real cluster found it.

Adding up the legs took 0.7 µs a row on one core, which is 210 s for 300 million. It is now divided by account among up to eight cores. That costs more processor time, and takes 0.45 µs on four busy cores.

A state machine's scratch records went to disk every 32 MB, and four shards then took 1.5 GB. At 8 MB they take 0.8 GB, in about the same time.

## Left as it is

- An audit still starts from the genesis. So "keeping up" here is a rate: an audit of a day takes no longer than the day. Nothing follows a running network, or resumes from yesterday's audit.
- The last step is on one host, and about 0.8 µs a row of it is on one thread here. At 300 million that is 240 s of each 300. It has not been run at that size.
- The audit keeps its own record of each identity beside the shard's. That is over a quarter of the cost of a venue's row, and it is what catches an identity that is saved twice.

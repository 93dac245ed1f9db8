# A sixth hunt

The whole system was divided once more among reviewers who had written none of it. The hunt began at 8b4a074.

## Three open bugs, the audit and members' proofs

One reviewer tried again at [sync-thinnest-line](../bugs/sync-thinnest-line.md), [peers-liar-behind-cancelled-reply](../bugs/peers-liar-behind-cancelled-reply.md) and [sdk-free-object](../bugs/sdk-free-object.md).
All three are still open, and their files have the attempts. The first run of the model of resting peers had too many cases, and met its own time limit with half of them done.

The same reviewer read the audit, the audit logs' files, the export, and the making, renewing and checking of outcome proofs. This found [sdk-renewal-undoes-permanence](../bugs/sdk-renewal-undoes-permanence.md).

**Run, in a test that was not kept.** In 150 mixed histories, each of 29,815 obligations had a proof of just its terms and its ending, and 1,923 of those were of matched sides. No proof named another member.
All 164,707 proofs for other cycles were refused. Of 376,455 proofs with one bit changed, none showed anything false.

**Seen, and left.** A cycle that commits while a handover is being signed is only in the next one's accumulator, as PROTOCOL.md says. `korvane renew` says whether a proof has become permanent.

**Not reached.** No new forgery of an export was run, and the divided audit was only read.

## The commands and the users' documents

The reviewer first [followed the runbook's last procedures](guide-and-runbook-after-the-fixes.md#the-last-procedures-at-8b4a074). Nothing was found wrong in a node.

This found [edge-newcomer-without-an-answer](../bugs/edge-newcomer-without-an-answer.md), [ops-units-leave-a-killed-node-down](../bugs/ops-units-leave-a-killed-node-down.md) and [ops-retired-key-at-workers](../bugs/ops-retired-key-at-workers.md).

**By test, on real processes.**

- 485 runs of `mint`, `burn`, `transfer`, `reserve`, `draw`, `release`, `match` and `hold`, and 40 of `mandate`, were killed, interrupted, timed out within 60 ms, or given output that could not be written. Each that may have saved something was repeated twice, as it had said.
  Balances, sides, holds and mandates were exactly those of one effect for each, and of none after exit code 4.
- A venue's files of 9,000 rows, and 14 motions, were sent with short timeouts and then repeated. Every row that was called acknowledged was saved, and each settled once. No motion was made twice.
- 40 statements were killed or interrupted. Each was there whole or not at all. A SIGKILL may leave a folder named `.partial-…` beside it.
- About 60 commands had odd amounts, dates, shapes, ids or CSV. Each was refused, or signed as it was typed. A reservation in one's own favour was drawn, and its statement added up.

**The folder that was locked after a kill.** SIGKILL takes time to end a process, which holds its lock until then. Just after `kill` had returned, the folder of `korvane up` was still locked in 77 of 79 tries, for up to 74 ms.
After a `wait` for that process it was locked in 1 of 79, for 0.1 ms, which fits a child that has been forked and has not yet run its program. With `wait` between them, eight restarts of eight were ready. Without it three of four were refused.
The refusal is true, and changes nothing, so the code is unchanged. systemd waits for a node's end before it starts it again.

**Read, with nothing else found.** The commands of members, issuers and operators, `tradefile`, `deploy`, `statement`, the judging in `status`, the console's server, the Node example, and the folders and processes of `localnet`.

**Not reached.** `demo`, `replay`, `check`, the console's page, and the faults and relays of `localnet`. The guide was left to its test, which passed. A first try to run that lacked the tag `long`, and built nothing.

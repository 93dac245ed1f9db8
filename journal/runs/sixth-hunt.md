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

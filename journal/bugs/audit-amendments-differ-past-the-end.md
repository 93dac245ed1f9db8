# audit-amendments-differ-past-the-end: past the council's end, shards and ledgers with different amendments passed

## How it showed

Five authorities' node keys ended the council's audit log before a motion that replaced a member's key. Each of these exports passed, though its own files showed that it was forged.

- The ledgers had the amendment. No shard had it, and one had saved a later trade that the old key had signed.
- The shards had it. The ledgers settled that cut's cycle without it, and one then took a transfer that the old key had signed.
- A ledger was given it two cycles late, after the council had settled a trade under the old key.
- The two ledgers had different amendments under one number.

## Cause

A ledger's amendments were compared only with the council's instructions, and a shard's only with the council's cuts and other shards'. Nothing compared a ledger with a shard or with the other ledger.

## Fix

Each audit log's amendments must begin those of the one that has most. It may lack the next one only if it ends before that was enacted. For the council and a shard that goes by the last cut, and for a ledger by the
latest proposal, since the council sends an amendment before any lock for the cycle whose cut enacted it. A ledger that is given one after such a lock fails too. A repair of the schedule comes between two cuts, and is due only by the second.

## Tests

audit: all four cases of `TestAnAmendmentThatOnlySomeWereToldIsFoundPastTheCouncilsEnd` printed `PASSED: the history is sound`. `TestAnAuditLogMayEndBetweenACutAndARepair` is the honest case beside them.
In a test that was not kept, 150 random histories with repairs, halts and cuts of several cycles passed with their audit logs ending at random moments, some of them in the divided audit too.

## Cost

A shard's report has format 4, with about 90 bytes for each amendment, and an older one is refused.

## The attempt to break it

Nothing was found. By test, each of the two new checks is needed for some case, and the honest case fails if a repair is taken to be due at the earlier cut.

By reading, no honest history fails. The council puts an amendment before the lock in one instruction, and holds neither back. A shard and the council enact it in the very step that closes the cycle. A repair names the open cycle, for which no ledger can have a proposal.
Audit logs of different lengths are compared only as far as each one's last cut or proposal. A ledger that lacks an amendment and has no later proposal still passes, since an honest one that lags looks the same.

A second attempt, by test, found nothing either. 400 histories with new keys, repairs, halts and cuts of several cycles each passed with their audit logs ending at 8 sets of random moments, with shards and ledgers both behind the council and ahead of it.

# 31. The network's id, proofs that outlast keys, and who is blamed

A review showed three wrong answers, each with a failing test. Figures here are from four cores of a busy machine, three runs each.

## One id for two networks

The id covered the name and the keys, and a second hash covered the rest. A new genesis with the same keys, which is how the number of
shards is changed, therefore accepted the old network's instructions. Relayed to TitleNet alone, they delivered bonds without payment.

There is now one hash, of everything but the addresses. A test changes each field that reflection finds, so a new field cannot be forgotten.
We kept a written encoding rather than hashing the JSON, because other languages would have to reproduce Go's JSON byte for byte.

The id had left out the origin so that a replay could sign for minutes before it fixed the time. A replay now signs a sample, allows one and a half
times what that predicts, and fixes the origin first. A guess that is too short costs a cycle, as before.

## Retired keys forged a proof

A proof was five signatures, checked under the epoch that it named. Three retired keys and the two Byzantine nodes of the budget are five.

| option | why not, or why |
| --- | --- |
| Accept only the present roster | Every kept document would expire at each handover, and an outcome cannot be signed again once its date is forgotten. |
| Need three signers who still hold their seats | Taken, for everything. One of three is honest, and evidence already used this rule. Alone, it lets every proof expire in the end. |
| An accumulator of commits in each handover | Taken. A path to it never expires, and the records behind it are small enough to keep for good: two hashes a cycle. |
| Check only against the latest handover's accumulator | Each handover would void all earlier proofs. |
| Check against any known handover | Not safe as it stood. Retired keys could sign handover 1 again, with the same change and their own accumulator, and the true handovers 2 and 3 would still follow it. So each handover now names the one before. |

A proof made before a handover cannot hold a path to it, so it must be renewed once. That needs only the commits, and works at any age.

The same keys could seal a true amendment for the wrong cycle, or seal a motion that had lapsed. Seals are made once, so the rule of three would have
locked new clients out after three handovers. A handover therefore also lists the amendments since the last. We chose a list over a tree because a
client fetches every amendment anyway. Tapes have no such anchor, since the council does not know the ledgers' logs. The audit refuses an anchor of retired keys.

### Committing to outcomes cheaply

A leaf for each obligation would be 30 million hashes after the cut. Intake already hashes every answer, with both signatures as salt, so we reuse
that tree. Each batch adds one leaf, with its root, its first index and the rows that saved nothing. From those a reader computes the obligation's
position. The trees are `golang.org/x/mod/sumdb/tlog`, which has the roots and paths of our own `Tree`.

After the cut the council hashes only exceptions, in the pages of 512 positions in which it already stored them. Each page names where the next begins,
so it also proves that an obligation is no exception. A leaf for each exception would show fewer neighbours. We reasoned that it would cost about
four million more hashes at the largest tier, and hide little, since a leaf with five possible values can be guessed. A page names nobody.

| one obligation in 16 left out | before | after |
| --- | --- | --- |
| hashing between the cut and the lock, 40,000 rows | 0.06 ms | 0.10 to 0.14 ms |
| the same, 30 million rows in 32 shards | 48 to 70 ms | 76 to 101 ms |
| work while the ledgers lock, 40,000 rows | 0.3 ms | 0.9 ms |
| the same, 30 million rows | 0.6 s | 1.2 to 1.4 s |
| a shard takes 40,000 rows, in batches of 1,000 | 53 to 56 ms | 56 to 58 ms |
| the same, in batches of one | 297 to 334 ms | 352 to 357 ms |

The first four rows are `BenchmarkOutcomes`. TitleNet took 4.3 s to lock such a cycle when that was last measured, so the 1.3 s should be hidden.
We did not run that tier again, or measure finality from end to end.

One mistake of ours: the call for a whole proof passed the admission gate twice, and a gate frees only a call's last place. Four proofs would have
locked a member out of that authority. We found it by reading, and the test now asks one authority for a hundred.

## The victim was blamed, and its balance shown

A rejection told both parties who lacked exactly how much. With an accomplice who failed on purpose, a member could read a third's balance.

One function now makes every status, and takes the reader. Only the short party gets the amount. Under the `member` rule the short account may be in
another asset, which is hidden too. The proposal commits to neither, because a hash of an amount can be guessed.

What is a root cause? We considered three definitions.

- *The account is short with nothing left out.* Then a member who cannot pay for bonds is an innocent victim when it cannot deliver them.
- *Any account of the member is.* Then lacking one cent's worth of anything makes it the cause of whatever others do to it.
- *The account would be short if every other member performed.* Taken. Credits that a member forfeits by its own root causes count against it.

Netting did not change. The amount lacked gives the balance, so the council works the causes out from the fit alone, while the ledgers lock. The first version
kept a map of accounts, and took that work from 0.6 s to 5 s at 30 million rows. It now takes one security at a time, with a table by member.
`TestRootCausesAgreeWithTheirDefinition` holds it against the plain definition on 3,000 books.

## Left as it is

- Causes are judged cycle by cycle. Once the trade that a member relied on has been rejected, its gap is its own.
- A proposal's hashes of the legs have no salt, so a nearly empty cycle's trades could be guessed. They hold no balance. A salt would have to be secret
  from members, and the independent check could then no longer recompute those hashes.
- A counterparty still learns a bound on a balance from whether a trade settles.

# 153. The close of a record day, again

## The question

[144](144-the-record-day-in-full.md) missed its targets, on hosts whose clocks had drifted apart by up to 0.2 s. How much of the miss was that drift?
And do the changes since then make six cycles of 30 million final within 0.5 s, and acknowledge 99 in 100 rows of a rush within 0.5 s?

One machine cannot say, for the reason that 144 gives. The smallest cluster that answers is the target's own: 15 hosts of 8 cores, and four drivers.

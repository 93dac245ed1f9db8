# 144. The close of a record day, in full

## The question

Do 15 hosts of 8 cores, 30 ms apart, make six cycles of 30 million final within 0.5 s, and acknowledge 99 in 100 rows of a rush within 0.5 s? And within 1.5 s when three nodes die in the last rush, while a fourth stutters?
If not, which step takes the time, now that mends, knots, columns, fragments and patience under load have replaced what [109](109-where-the-time-goes.md) measured?

One machine cannot say. Seven authorities each check a million rows a second, which needs about 30 cores before netting, the ledgers and the drivers have any.
The smallest cluster that answers is the target's own: 15 hosts and four drivers.

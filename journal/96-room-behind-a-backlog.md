# 96. Room behind a backlog, held cuts, and the published bound

## Held cuts

A trade that is saved while a cut is held belongs to a cycle whose time has passed, and so lost a try.

| option | verdict |
| --- | --- |
| Call the held cycle late, so that it spares | No. It would delay nobody, but the workload format defines lateness by the time of finality, and every other cycle must count. |
| Put new trades off while a cut is held | No. The hold is there to take them. |
| Tell the log that the next cycle was touched | Chosen. The council already allows for that, and the same claim gives the shards the time for `accept_by_ms`. |

Only that one was built.

## The published bound

| option | verdict |
| --- | --- |
| Publish it if many members are short | No. A league that knows its own balances can be any number. |
| Round it, or add noise | No. A seller can move the step by its own trades, and a dated trade is tried 288 times a day. |
| Give members all that was due, and operators the real bound | Chosen. Only a figure that depends on no balance tells none. |

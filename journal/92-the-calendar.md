# 92. The calendar

Saturday was accepted as a settlement date, and Friday's fail expired on Monday. Two ways to survive a new holiday were reasoned about.

| option | why not, or why |
| --- | --- |
| Roll saved last days forward | A trade would settle after the day that its parties signed for, and outlive its place and its shard's memory. |
| Move nothing, and try an obligation on its last day even if that is a holiday | Chosen. No answer that was given changes, and nothing expires untried. |

Cycles go on through a holiday. Dated obligations are paused, as a repo's close is, and new undated ones are refused. Those that were carried from the evening before use up their few tries.

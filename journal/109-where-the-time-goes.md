# 109. Where the time goes at the close of a record day

## The question

With 30 million obligations in a five-minute cycle, which step between the cut-off and finality takes the time, on which hosts, and are those hosts computing or waiting?
One machine cannot say. Seven authorities each check every row, so the rush needs about 56 cores, and on shared cores one node's wait is another's work.
The smallest cluster that answers is the target's own: 15 hosts of 8 cores, and four drivers.

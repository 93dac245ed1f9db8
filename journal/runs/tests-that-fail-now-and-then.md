# Tests that fail now and then

## The quick suite and the race detector

The tests of client, protocol, cmd and internal were run on four cores, three to six test programs at once, most of them with `GOMAXPROCS=32`. The new ones that use real time, goroutines, sockets or files were also read for races that they have to win. The runs began on 3704da1. Three tests were wrong, and no fault of the system was found.

### What failed

**`TestAFailedWriteOfLastingRecordsStopsTheNode` could fail its whole package, though every test passed.** It forbids the process to write to any file. But `go test` has the process keep a list of the files that it opens, and writes that list out whenever 4 KiB have gathered. If that fell in the forbidden moment, the package ended with "can't write testlog.txt: file too large". This was found by reading, and shown by 60 runs in one process with `-test.testlogfile`. The test now runs in a process of its own, as its neighbour did. It passed 200 times with that flag, and still fails if the node is not stopped.

**`TestANodesWorkersTakeTurnsWithLongMessagesButNotWithShortOnes` gave up "waiting until all are handled"** under the race detector. It sent each message once. The transport replaces a connection that has been silent for 400 ms, and loses what that carried, as it says it may. The first failure kept no log of the links, but four more runs of the package showed 20 replaced connections that had taken such a message. A message is now sent again if its connection has been replaced, and only then, so one that is lost on a lasting connection still fails the test. So do a limit that is too high, and short messages that wait their turn: both were planted. `TestANodesWorkersShareItsQueues` had the same mistake. These two, and two more that start many workers or fill many queues, no longer run beside the package's other tests, many of which also need their links to last. The package then passed six times under the race detector.

**The script `cancel_waiting` gave its cancellation 30 s while cycles of 500 ms were still waiting to settle.** A cancellation rightly waits for those, and this one said so: "wins unless cycle 87 or an earlier one decides the obligation". The script now waits for the last short cycle first, and the cancellation has the same 30 s. It passed 20 times.

That failure came with eight clusters on four cores, which is eight times what the harness allows. In the same run `venue_files` waited in vain for two minutes for cycle 223: it had read 58 as the last settled cycle, some seconds before a row was saved for cycle 214. It is unchanged, and passed in all four later runs, with two clusters on those cores beside other tests.

### What passed

| tests | runs |
| --- | --- |
| Each package of `go test ./...` that the next row does not name | once |
| client, replica, consensus and transport, shuffled | 3 each |
| client, replica, consensus, apiserver, authority, blob, console, feed, localnet and shards, under the race detector | once, and client 4 times |
| The new tests of consensus, but the two of peers that keep old blocks | 25, and 4 under the race detector |
| The new tests of replica, but the one of a distant newcomer | 24 |
| Those of thin lines, drips and distant peers on a fake clock | 100 |
| The tests that call `synctest.Test`, under the race detector, which [can crash](https://go.dev/issue/78156) on their timers | 10, and six tests of fetching 20 more |
| Power cuts, random faults, and handovers amid those, with 8 seeds each | 6 |
| The property tests, which draw a new seed each time, and 100 cases in CI | 600 cases in archive and blob, 1,500 in netting, 5,000 in check, and 15,000 or more in the others |
| All the scripts of cmd/korvane | 4 |
| The long tests of transport | 2, and those of odd streams and of refusals 15 more |
| The long tests that measure memory or time in client, apiserver, shardrouter, council and intake | 10, 17, 3, 2 and 1 |
| The two long tests of mixed histories in audit | 4 |

The long tests of the simulator and the planted bugs were not run here.

The measurements are far from their limits, or steady. The closest is the council's live heap, at 596 to 603 MiB of the 768 allowed, in seven runs. Key updates took 0.8 s of processor time where 2.6 s are allowed, and a decoy held 24 blocks up for 5.6 s at most, where 15 s are.

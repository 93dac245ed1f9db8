# slow-worker-says-it-serves: a worker behind a slow link hid an outage

The eleventh hunt left it as a lead. A test of the shards shows the first half. It was not run on real processes.

**How it showed.** The answers of a council process take more than 1.5 s to reach its worker. The worker's reports still arrive, so it keeps its shards. It refuses every member with `NOT_READY`, since it may have been taken for dead, but it said that it served.
With three such authorities nothing is acknowledged, and the log would hear of no outage. By reading, the same held on a thin link that passes reports and holds up blocks.

**Cause.** A worker had one test for answering members, and a weaker one for saying that it serves. Neither asked whether blocks arrive.

**Fix.** Both now have the same test. A worker also stops saying that it serves a shard that is behind its council process and takes no block. Nothing replicated changes, so this holds in version 3 too.

Saying so only while it is within a second of the council process was rejected. A worker that is always a little further behind would then count as away for good, and no wait for funding would end.

**Tests.** `TestAShardThatIsBehindItsLastHolderDoesNotSayWhatIsSavedSoFar` failed first. `TestAShardThatLacksBlocksAndTakesNoneIsNotServed` came with the code that it tests.

# Tests that the scheduler changed

Nothing in test/hostile changed.

| test | change | why it is as strict |
| --- | --- | --- |
| apiserver: `TestABusyLeagueCannotPushOutAResponseThatIsOnItsWay` | It is no longer expected to fail, and calls the admission filter where it called a limiter. | A limiter no longer evicts, so the old form could not fail. The new one has 544 calls where it had 25, and overfills both memories. |
| eviction: `TestAPatientPoolSparesAPlaceOnlyWhileItIsNew` | Removed, with the patient pool | `TestUnreadResponsesAreBounded` has the bound on what took its place. |
| apiserver's tests of quotas, limiters, the queue, the pool and the codec; authority's of the pause; shards' of contributions; ledgernode's of statements | They build their limiters and cores in the new way. | Sizes, workloads and assertions are the same. |

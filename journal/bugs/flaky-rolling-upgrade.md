# flaky-rolling-upgrade: the rolling upgrade failed on loaded hosts, and could pass with nothing locked

Half mended. Listed in the review of 0856bba.

`TestANetworkOfEachReleaseRollsToTheLatestVersion` now fails if no bonds are locked across the switch. It still wants each cycle final within 4 s, so a starved host can still fail it.

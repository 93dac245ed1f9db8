# two-failures-never-read: two of six failures at e26870be were never read

The review of 0856bba listed it. Their output was not kept, so **their cause cannot be found.** The other four had run out of time on a starved host, as in [flaky-long-suites](flaky-long-suites.md). All six passed at 761de822.

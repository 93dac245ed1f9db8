# reads-never-go-back-workload: a test has four replicas lag in place of two

The review of 0856bba listed it. The test was wrong, so nothing is restored.

`TestReadsNeverGoBack` counted on a reader asking only the two that lag, and failed on a true and later answer. 9858d23a has all four lag in that step.
[A second reader](../runs/13-changed-tests.md) planted one floor for all handles, and it failed.

# retention-workload: a test keeps its trade open in another way

The review of 0856bba listed it. The test was wrong, so nothing is restored.

Since a1541e23, `TestOldDatesAreForgottenAndStillAudited` has a carry limit of 0 and not 6, because late cycles use no try and so keep its trade open.
[A second reader](../runs/13-changed-tests.md) found it as strict.

# Tests that changed with packed rows

No assertion, limit or workload changed.

- shards, `stray_test.go`: two calls of `store` also pass the batch's hash.
- replay, `clients_test.go` and `replay_test.go`: signed rows are passed by pointer.

Somebody who did not write these changes has read them, and found each test as strict as before.

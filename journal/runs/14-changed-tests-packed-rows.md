# Tests that changed with packed rows

No assertion, limit or workload changed.

- shards, `stray_test.go`: two calls of `store` also pass the batch's hash.
- replay, `clients_test.go` and `replay_test.go`: signed rows are passed by pointer.

# may-destroy-misses-moved-peer: `may-destroy disk` waited for a peer at its old address

Fixed. Found on real processes by the seventh hunt.

At a ledger it said NOT YET for good once a peer had moved. It asks the nodes as `status` does, so its cause, fix and test are those of [status-misses-moved-node](status-misses-moved-node.md). The hunt's script now behaves.

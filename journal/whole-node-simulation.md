# Whole nodes in a simulation

## Old bugs, chosen before any was tried

log-1, known-1, peers-distant-links (network), sync-batch-on-stopped-workers (workers) and ops-1 (keys).

package consensus

// Waiting reports whether any entry waits here to be ordered.
func (l *Log) Waiting() bool { return !l.pool.empty() }

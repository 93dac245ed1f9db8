package authority

import "korvane.example/korvane/internal/storage/auditlog"

// auditLog implements apiserver.AuditLogs.
func (a *authority) auditLog(shard *uint32) *auditlog.Log {
	switch {
	case shard == nil && a.council != nil:
		return a.council.AuditLog()
	case shard != nil && int(*shard) < len(a.batchers) && a.batchers[*shard] != nil:
		return a.batchers[*shard].shard.AuditLog()
	}
	return nil
}

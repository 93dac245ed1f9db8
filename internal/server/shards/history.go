package shards

import (
	rpc "korvane.example/korvane/api/korvane/v1/korvanev1connect"
	"korvane.example/korvane/internal/server/apiserver"
	"korvane.example/korvane/internal/storage/auditlog"
)

// History serves the shards' audit logs, wherever they are. A call that names no shard gets councilLog,
// or is refused if that is nil.
func (set *Set) History(councilLog *auditlog.Log) rpc.HistoryServiceHandler {
	here := apiserver.History(set.node, func(shard *uint32) *auditlog.Log {
		switch {
		case shard == nil:
			return councilLog
		case int(*shard) < len(set.batchers) && set.batchers[*shard] != nil:
			return set.batchers[*shard].shard.AuditLog()
		}
		return nil
	})
	return routedHistory{set: set, here: here}
}

package authority

import "korvane.example/korvane/internal/storage/auditlog"

// tape implements apiserver.Tapes.
func (a *authority) tape(shard *uint32) *auditlog.Tape {
	switch {
	case shard == nil && a.council != nil:
		return a.council.Tape()
	case shard != nil && int(*shard) < len(a.desks) && a.desks[*shard] != nil:
		return a.desks[*shard].shard.Tape()
	}
	return nil
}

package authority

import "korvane.example/korvane/internal/tape"

// tape implements serve.Tapes.
func (a *authority) tape(shard *uint32) *tape.Tape {
	switch {
	case shard == nil && a.council != nil:
		return a.council.Tape()
	case shard != nil && int(*shard) < len(a.desks) && a.desks[*shard] != nil:
		return a.desks[*shard].shard.Tape()
	}
	return nil
}

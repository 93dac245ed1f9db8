package feed

import (
	"context"

	"korvane.example/korvane/internal/core/council/outcome"
	"korvane.example/korvane/internal/core/intake"
	"korvane.example/korvane/protocol"
)

// A shard saves a hold or a cancellation of a repo without knowing whether its open has settled. What either means for the close
// depends on that: nothing if it has, and otherwise the same as for the open.

// A changedClose is the close of a repo that is held, or has a cancellation which no committed cycle has decided.
type changedClose struct {
	*Outcome
	cancelled bool
}

// followOpens clears the conditions of the closes whose opens have settled, and returns the opens whose cancellation is sure to win.
// The closes are in order. A book reads the same from its flags.
func (f *Feed) followOpens(ctx context.Context, net *protocol.Network, reader Reader, closes []changedClose, at Point) (gone map[intake.Ref]bool, err error) {
	var cancelled []intake.Ref
	var stretch intake.Ref
	var unsettled outcome.Outcomes
	for _, c := range closes {
		open := c.firstPart()
		if open.Cycle <= at.Cycle {
			if next := (intake.Ref{Cycle: open.Cycle, Shard: f.source.Shard, Index: f.startOf(open.Index)}); next != stretch {
				stretch = next
				unsettled, err = f.source.Unsettled(ctx, at.Cycle, stretch)
			}
			if err != nil {
				return nil, err
			}
			unsettled = since(unsettled, open.Cycle, open.Index)
			if len(unsettled) == 0 || unsettled[0].Ref != open || unsettled[0].Final() {
				c.Conditions = intake.TradeConditions{}
				continue
			}
		}
		if c.cancelled {
			cancelled = append(cancelled, open)
		}
	}
	gone = map[intake.Ref]bool{}
	return gone, f.rowsAt(ctx, protocol.Member(reader), at, cancelled, func(row *Row) bool {
		gone[row.Ref] = !f.stands(net, row, at)
		return true
	})
}

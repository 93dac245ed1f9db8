package shards

import (
	"context"
	"slices"

	"korvane.example/korvane/api"
	"korvane.example/korvane/internal/server/apiserver"
	"korvane.example/korvane/protocol"
)

// admitAfterStart turns new business away while a council that has just started cannot acknowledge it, so that it is not saved
// behind its sender's back. A call that cancels, withdraws or holds anything is ordered all the same, and only its answer is
// withheld: it must be in the log before the ledgers return, or the trade that it was to stop would settle.
func (s *Service) admitAfterStart(ctx context.Context, rows *api.Rows) error {
	if s.set.node.StartChecked() || slices.ContainsFunc(upTo(rows.Len()), func(row int) bool { return mayStopATrade(rows.Read(row, new(protocol.Obligation))) }) {
		return nil
	}
	return apiserver.AwaitCovered(ctx, s.set.node, 0)
}

func mayStopATrade(row *protocol.Obligation) bool {
	switch row.RowKind() {
	case protocol.CancellationRow, protocol.WithdrawalRow, protocol.CancellationRequestRow, protocol.ModificationRow, protocol.ProvisoRow:
		return true
	case protocol.TradeRow, protocol.SideRow:
	}
	return false
}

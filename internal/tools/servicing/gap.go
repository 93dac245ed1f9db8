package servicing

import (
	"context"
	"iter"
	"slices"

	"korvane.example/korvane/client"
	"korvane.example/korvane/protocol"
)

// A Registrar is TitleNet's issuer's view of that ledger, such as a [client.Handle].
type Registrar interface {
	WatchVerdicts(ctx context.Context, ledger protocol.Group, fromCycle uint64) iter.Seq2[client.Applied, error]
}

// CheckGaps fails with a [Refusal] if a settled cycle lies in history that a recovery of TitleNet has lost. Its list then lacks
// the lost transfers and has the issuer's advances, for good: what is sent again counts only for later cycles.
func CheckGaps(ctx context.Context, amendments []protocol.Amendment, recoveries []protocol.Recovery, issuer Registrar, cycle uint64) error {
	for _, r := range recoveries {
		closedBefore := func(a protocol.Amendment) bool {
			return cycle < a.Cycle && slices.Contains(a.Motion.Changes, protocol.Change(r))
		}
		if r.Group != protocol.TitleNet || !r.HasGap() || !slices.ContainsFunc(amendments, closedBefore) {
			continue
		}
		height, err := committedAt(ctx, issuer, cycle)
		if err != nil {
			return err
		}
		if height > r.Kept.Height {
			return refuse(protocol.LostHistory, "A recovery of TitleNet has lost transfers, mints or burns that may have come before the end of cycle %d, so this list may be wrong. "+
				"Use one that you made before the loss, or correct this one by what was sent again.", cycle)
		}
	}
	return nil
}

// committedAt returns the block in which TitleNet applied a cycle.
func committedAt(ctx context.Context, issuer Registrar, cycle uint64) (uint64, error) {
	for applied, err := range issuer.WatchVerdicts(ctx, protocol.TitleNet, cycle) {
		if err != nil || applied.Verdict == protocol.Commit {
			return applied.Version, err
		}
	}
	return 0, context.Cause(ctx)
}

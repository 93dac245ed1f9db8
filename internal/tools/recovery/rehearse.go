package recovery

import (
	"context"
	"fmt"
	"iter"
	"log/slog"
	"os"
	"path/filepath"

	"korvane.example/korvane/internal/replica"
	"korvane.example/korvane/internal/replica/config"
	"korvane.example/korvane/internal/storage/auditlog"
	"korvane.example/korvane/protocol"
)

// RehearseDismissal returns how the council would be recovered from a history, if the ledgers dismissed it now that they have taken so many instructions.
func RehearseDismissal(ctx context.Context, net *protocol.Network, history string, signed []protocol.Mark, confirm Confirm, taken map[protocol.Group]uint64, log *slog.Logger, results ...Results) (*protocol.Recovery, error) {
	q := Request{Network: net, History: history, Signed: signed, Confirm: confirm, rehearsal: true}
	for _, own := range results {
		q.Results = own
	}
	for id := range protocol.NodeID(protocol.Authorities) {
		q.Seats = append(q.Seats, protocol.ReplaceNode{Node: id, Info: net.Node(id)})
	}
	plan, err := Draft(ctx, q)
	if err != nil {
		return nil, err
	}
	for _, g := range protocol.Ledgers {
		if has := plan.Recovery().Taken[g]; has < taken[g] {
			return nil, fmt.Errorf("%s has %d instructions, and that ledger has taken %d: export it again", auditlog.Ledger(g).File(), has, taken[g])
		}
	}
	return plan.Recovery(), plan.Rehearse(ctx, net, history, log)
}

// Rehearse restores the history that the plan keeps, in a temporary folder. Where there are salvaged blocks, it runs those in the place of the audit records.
func (p *Plan) Rehearse(ctx context.Context, net *protocol.Network, history string, log *slog.Logger) error {
	r := p.Recovery()
	return source{net: net, dir: history, group: r.Group, from: r.ClosingStates()}.rehearse(ctx, r.Kept.Height, log, func(stateMachine) error { return nil })
}

// rehearse gives then a ledger once it is restored.
func (s source) rehearse(ctx context.Context, height uint64, log *slog.Logger, then func(stateMachine) error) error {
	dir, err := os.MkdirTemp("", "korvane-rehearsal-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	node := &config.Node{ID: s.group.Node(0), DataDir: filepath.Join(dir, "data"), Network: s.net.Original()}
	node.Shards, err = config.ParseShards("all", s.net.Shards)
	if err != nil {
		return err
	}
	var afterwards error
	if err := replica.Offline(ctx, log, func(ctx context.Context, w *replica.Workshop) error {
		return Processes{node}.run(ctx, w.OpenBehind, func(m stateMachine) error {
			next, stop := iter.Pull2(s.blocks(height))
			defer stop()
			m.log = &logReader{next: next}
			err := m.restore(ctx, s, height, nil)
			if err == nil && m.books != nil {
				afterwards = then(m)
			}
			return err
		})
	}); err != nil {
		if _, absent := os.Stat(filepath.Join(s.dir, blocksFile(s.group))); absent == nil {
			err = s.contradicted(fmt.Errorf("%w. If the audit logs do not follow from the disk's own blocks", err))
		}
		return fmt.Errorf("a trial restore fails: %w", err)
	}
	return afterwards
}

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
	"korvane.example/korvane/protocol"
)

// RehearseDismissal fails unless the council could be recovered from a history, if the ledgers dismissed it where their parts end.
func RehearseDismissal(ctx context.Context, net *protocol.Network, history string, signed []protocol.Mark, log *slog.Logger) error {
	q := Request{Network: net, History: history, Signed: signed, rehearsal: true}
	for id := range protocol.NodeID(protocol.Authorities) {
		q.Seats = append(q.Seats, protocol.ReplaceNode{Node: id, Info: net.Node(id)})
	}
	plan, err := Draft(ctx, q)
	if err != nil {
		return err
	}
	return plan.Rehearse(ctx, net, history, log)
}

// Rehearse restores the history that the plan keeps, in a temporary folder. Where there are salvaged blocks, it runs those in the place of the audit records.
func (p *Plan) Rehearse(ctx context.Context, net *protocol.Network, history string, log *slog.Logger) error {
	dir, err := os.MkdirTemp("", "korvane-rehearsal-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	r := p.Recovery()
	node := &config.Node{ID: r.Group.Node(0), DataDir: filepath.Join(dir, "data"), Network: net.Original()}
	node.Shards, err = config.ParseShards("all", net.Shards)
	if err != nil {
		return err
	}
	from := source{net: net, dir: history, group: r.Group}
	if err := replica.Offline(ctx, log, func(ctx context.Context, w *replica.Workshop) error {
		return Processes{node}.run(ctx, w.OpenBehind, func(m stateMachine) error {
			next, stop := iter.Pull2(from.blocks(r.Kept.Height))
			defer stop()
			m.log = &logReader{next: next}
			return m.restore(ctx, from, r.Kept.Height, nil)
		})
	}); err != nil {
		if _, absent := os.Stat(filepath.Join(history, blocksFile(r.Group))); absent == nil {
			err = from.contradicted(fmt.Errorf("%w. If the audit logs do not follow from the disk's own blocks", err))
		}
		return fmt.Errorf("a trial restore fails: %w", err)
	}
	return nil
}

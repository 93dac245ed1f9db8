package recovery

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"slices"

	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/internal/replica"
	"korvane.example/korvane/internal/replica/consensus"
	"korvane.example/korvane/internal/storage/auditlog"
	"korvane.example/korvane/protocol"
)

// Restore fills the empty folders of a node to which a recovery has given its seat. It runs the history again, and checks it against the
// hash that was approved, and any closing state against its approved digest, so it believes neither the export nor the plan. Last of all, it lets the node take part in founding the new log.
func Restore(ctx context.Context, node Processes, history string, plan *Plan, log *slog.Logger) error {
	return restore(ctx, node, history, plan, log, false)
}

// RestoreWithArchive also gives a node that begins at closing states the days before those, which its peers then fetch from it.
func RestoreWithArchive(ctx context.Context, node Processes, history string, plan *Plan, log *slog.Logger) error {
	return restore(ctx, node, history, plan, log, true)
}

func restore(ctx context.Context, node Processes, history string, plan *Plan, log *slog.Logger, withArchive bool) error {
	own := node[0]
	net, g := own.Network, own.ID.Group()
	epoch := net.Roster().Recovered(g)
	r := net.RecoveryIn(epoch)
	if until, listed := own.HoldsSeat(); r == nil || !listed || until != 0 || net.Roster().Since(own.ID) != epoch {
		return fmt.Errorf("the latest recovery has not given %s to this node's keys", own.ID)
	}
	for _, c := range node {
		if c.ID != own.ID || c != own && c.Worker == 0 {
			return errors.New("name one node's own node.toml, and besides that only those of its workers")
		}
		if err := requireEmpty(c.DataDir); err != nil {
			return err
		}
	}
	from := source{net: net, dir: history, group: g, from: r.ClosingStates()}
	if kept, hash, err := from.upTo(ctx, r.Kept.Height, nil); err != nil || kept != r.Kept || hash != r.History {
		return cmp.Or(err, fmt.Errorf("%s is not the history that was approved", history))
	}
	last, blobs, err := plan.blocks(net, epoch)
	if err != nil {
		return err
	}
	if err := replica.Offline(ctx, log, func(ctx context.Context, w *replica.Workshop) error {
		return node.run(ctx, w.OpenBehind, func(m stateMachine) error {
			if err := m.feed(ctx, nil, blobs); err != nil {
				return err
			}
			if err := m.restore(ctx, from, r.Kept.Height, last); err != nil || !withArchive {
				return err
			}
			return m.fillArchive(ctx, from)
		})
	}); err != nil {
		return fmt.Errorf("%w. Empty the data folders before you try again", err)
	}
	for _, c := range node {
		if err := replica.KeepRosters(c); err != nil {
			return err
		}
	}
	return own.FoundAgain()
}

func requireEmpty(dir string) error {
	entries, err := os.ReadDir(dir)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if slices.ContainsFunc(entries, func(e fs.DirEntry) bool { return e.Name() != "lost+found" }) {
		return fmt.Errorf("%s is not empty, and nothing is written over", dir)
	}
	return err
}

// blocks returns those that lead from the surviving history to the new log, and the blobs that they name. It makes sure that the plan is the one that was approved.
func (p *Plan) blocks(net *protocol.Network, epoch uint32) (blocks []consensus.Block, blobs [][]byte, _ error) {
	r, notApproved := net.RecoveryIn(epoch), errors.New("the plan is not the one that was approved")
	if r.Group.IsLedger() {
		if _, err := p.replay(); err != nil || p.Entries[0].Claim.Root != r.Replay {
			return nil, nil, notApproved
		}
		e, blobs := machine.StoreReplay(p.Entries[0], r.Group)
		return []consensus.Block{{Height: r.Height, Epoch: epoch, Maker: consensus.NoMaker, Entries: [][]byte{e.Encode()}}}, blobs, nil
	}
	// The plan also has the handovers that the lost log had yet to order. Nodes may know one with different signers, so its entry has none.
	rest := slices.DeleteFunc(slices.Clone(p.Entries), func(e machine.Entry) bool { return e.Claim.Kind == protocol.NewRoster })
	unordered := uint32(len(p.Entries) - len(rest))
	if unordered >= epoch {
		return nil, nil, notApproved
	}
	add := func(epoch uint32, entries ...machine.Entry) {
		block := consensus.Block{Height: heightOf(r, len(blocks)), Epoch: epoch, Maker: consensus.NoMaker}
		for _, e := range entries {
			e.Shares = nil
			block.Entries = append(block.Entries, e.Encode())
		}
		blocks = append(blocks, block)
	}
	for _, h := range net.HandoversAfter(epoch - 1 - unordered)[:unordered+1] {
		for _, claims := range h.Recovery.FoundBlocks() {
			entries := rest[:min(len(claims), len(rest))]
			if !slices.EqualFunc(entries, claims, func(e machine.Entry, s protocol.Claim) bool {
				return e.Claim == s && e.Stored == nil && (machine.Lists(s, e.Items) || !s.Kind.Lists() && len(e.Items) == 0)
			}) {
				return nil, nil, notApproved
			}
			add(h.Attestation.Epoch, entries...)
			rest = rest[len(entries):]
		}
		add(h.Attestation.Epoch, machine.HandoverEntry(h))
	}
	if len(rest) > 0 {
		return nil, nil, notApproved
	}
	blocks[len(blocks)-1].Height = r.Height
	return blocks, nil, nil
}

// syncBytes is how much of an audit log has its blobs stored in one go.
const syncBytes = 16 << 20

func (m *stateMachine) restore(ctx context.Context, from source, height uint64, last []consensus.Block) error {
	after, err := m.adopt(ctx, from)
	if err != nil {
		return err
	}
	if m.Applied() > height {
		return errors.New("the closing state is from after the end of the history")
	}
	var blocks []*auditlog.Block
	var blobs [][]byte
	size := 0
	end, err := from.read(ctx, m.name, reading{after: after, upTo: height}, func(_ *auditlog.Reader, b *auditlog.Block) error {
		if b != nil {
			_, more := b.Raw()
			blocks = append(blocks, b)
			blobs = append(blobs, more...)
			size += b.Size
			if size < syncBytes {
				return nil
			}
		}
		err := m.feed(ctx, blocks, blobs)
		blocks = nil
		blobs = nil
		size = 0
		return err
	})
	if err == nil {
		_, err = m.log.upTo(height, nil, func(b consensus.Block) error { return m.Feed(ctx, b) })
	}
	if err != nil {
		return err
	}
	if m.AuditLog().Head() != end {
		return errors.New("this program makes another history of the same entries")
	}
	for _, block := range last {
		before := m.AuditLog().Head()
		if err := m.Feed(ctx, block); err != nil {
			return err
		}
		if isShard := !m.name.Among([]int{}); !isShard && m.AuditLog().Head() == before {
			return errors.New("an entry of the plan has no effect")
		}
	}
	m.Checkpoint(ctx)
	return nil
}

func (m *stateMachine) feed(ctx context.Context, blocks []*auditlog.Block, blobs [][]byte) error {
	if _, err := m.node.Fetcher.Blobs.Put(blobs...); err != nil {
		return err
	}
	for _, b := range blocks {
		entries, _ := b.Raw()
		*m.choice = b.Choice
		fed, err := m.log.upTo(b.Height, b, func(b consensus.Block) error { return m.Feed(ctx, b) })
		if err == nil && !fed {
			err = m.Feed(ctx, consensus.Block{Height: b.Height, Epoch: b.Epoch, Maker: consensus.NoMaker, Entries: entries})
		}
		if err != nil {
			return err
		}
	}
	return nil
}

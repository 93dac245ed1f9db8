package recovery

import (
	"bytes"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"korvane.example/korvane/internal/replica/config"
	"korvane.example/korvane/internal/storage/auditlog"
	"korvane.example/korvane/protocol"
)

// The nodes know the handover with different signers, and the history has archived days and a trade that waits on disk.
func TestEveryNewAuthorityIsRestoredToTheSameCheckpoints(t *testing.T) {
	s := newScene(t)
	first := s.Today()
	s.Trade("ada", "bob", "GILT", 1, 10)
	s.DatedTrade(protocol.Timing{SettlementDate: first.AddDays(20)}, "ada", "bob", "GILT", 1, 10)
	s.Enact(protocol.SetCycle{MS: (12 * time.Hour).Milliseconds()})
	s.SettleUntil(first.AddDays(10))
	s.Block(protocol.Council, s.ClockVote(protocol.RetentionCutoff, uint64(first.AddDays(4))))
	s.DatedTrade(protocol.Timing{}, "ada", "bob", "GILT", 1, 10)
	s.Cut()
	s.export(protocol.Council)
	s.Run()
	s.dismiss()

	q := Request{Network: s.Net, History: s.dir}
	var nodes []*config.Node
	for id := range protocol.NodeID(protocol.Authorities) {
		keys, err := config.EnsureNodeKeys(filepath.Join(t.TempDir(), "node.key"))
		must(t, err)
		shards, err := config.ParseShards("all", s.Net.Shards)
		must(t, err)
		nodes = append(nodes, &config.Node{ID: id, Keys: keys, Shards: shards, DataDir: t.TempDir(), Network: s.Net.WithoutHandovers()})
		q.Seats = append(q.Seats, protocol.ReplaceNode{Node: id, Info: keys.Info("a.example:1", "a.example:2")})
	}
	plan, err := Draft(t.Context(), q)
	must(t, err)
	restore := func(c *config.Node, plan *Plan) error {
		return Restore(t.Context(), Processes{c}, s.dir, plan, slog.New(slog.DiscardHandler))
	}
	wantError(t, restore(nodes[0], plan), "has not given")

	var want []byte
	for absent, c := range nodes[:3] {
		h := protocol.Handover{Attestation: protocol.Attestation{Claim: plan.Claim()}, Transition: *plan.Transition}
		for id := protocol.NodeID(protocol.Authorities); id < protocol.Nodes; id++ {
			if id.Index() != absent {
				h.Attestation.Shares = append(h.Attestation.Shares, s.Witness(id, plan.Claim()))
			}
		}
		must(t, c.Network.Learn(h))
		wantError(t, restore(c, &Plan{Decree: plan.Decree, Entries: plan.Entries[1:]}), "not the one that was approved")
		if absent == 2 {
			s.exportUpTo(auditlog.Shard(0), 1)
			wantError(t, restore(c, plan), "not the history that was approved")
			break
		}
		c.Folder = t.TempDir()
		must(t, c.SpendFounding()) // The lost node had the same folder.
		must(t, restore(c, plan))
		if founds, err := c.MayFound(slog.New(slog.DiscardHandler)); !founds {
			t.Fatalf("the restored node will not begin the new log (error: %v)", err)
		}
		wantError(t, restore(c, plan), "is not empty")

		paths, err := filepath.Glob(filepath.Join(c.DataDir, "*", "checkpoints", "*"))
		must(t, err)
		var got []byte
		for _, path := range paths {
			data, err := os.ReadFile(path)
			must(t, err)
			got = slices.Concat(got, data)
		}
		if len(got) == 0 || want != nil && !bytes.Equal(got, want) {
			t.Fatal("two nodes have different checkpoints, or none")
		}
		want = got
	}
}

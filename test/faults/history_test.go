//go:build long

package faults

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"

	"korvane.example/korvane/client"
	"korvane.example/korvane/internal/lab/generate"
	"korvane.example/korvane/internal/lab/localnet"
	"korvane.example/korvane/internal/lab/workload"
	"korvane.example/korvane/internal/replica/config"
	"korvane.example/korvane/internal/storage/blob"
	"korvane.example/korvane/protocol"
	"korvane.example/korvane/test/harness"
)

// victims are the nodes whose disks suffer, one in each group.
var victims = nodes{authorities[6], titleNet[3], reserve[3]}

// outsider names a member that the workload does not know, so that a story may do business that the check does not see.
func outsider(i int) string { return fmt.Sprintf("a firm with no part in the workload, number %d", i) }

func addOutsiders(g *protocol.Genesis, n int) {
	for i := range n {
		g.Members = append(g.Members, protocol.MemberInfo{Name: outsider(i)})
	}
}

func (s *story) as(name string) *client.Handle {
	key, err := config.ReadKey(s.Local.MemberKeyPath(name))
	s.must(err)
	return s.client.As(name, key)
}

// issue has a ledger's issuer place a ledger transaction.
func (s *story) issue(o protocol.Transaction) client.Result {
	key, err := s.Local.IssuerKey(o.Ledger)
	s.must(err)
	issuer := s.client.As("", key)
	s.must(issuer.SignTransaction(&o))
	results, err := issuer.SubmitTransactions(s.ctx, o.Ledger, o)
	s.must(err)
	return results[0]
}

func (s *story) assetOf(ledger protocol.Group) string {
	if ledger == protocol.TitleNet {
		return s.w.Securities[0]
	}
	return protocol.CashName
}

// A past is what the cluster answered early on. All of it must outlive the logs.
type past struct {
	*story
	obligations []protocol.Obligation
	answers     []client.Answer
	mints       []protocol.Transaction
	results     []client.Result
	batches     []protocol.Hash
}

// tellPruned starts the plot once every log has lost the blocks that a past was in.
func tellPruned(t *testing.T, seconds int, plot func(*past)) {
	w := harness.Workload(t, generate.Margin, func(o *generate.Options) { o.Cycles, o.CycleMs, o.Obligations = 2*seconds, 500, 200 })
	program := harness.Build(t, "korvane.example/korvane/test/faults/shortlog")
	tell(t, w, func(g *protocol.Genesis, o *localnet.Options) {
		addOutsiders(g, 1)
		o.Binary, g.Shards = program, 2
	}, func(s *story) {
		p := s.remember()
		s.prune()
		plot(p)
	})
}

func (s *story) remember() *past {
	p := &past{story: s}
	s.awaitCycle(s.CyclesBefore + 1)
	for _, e := range s.entries(protocol.Council) {
		if e.Claim.Kind == protocol.BatchStored {
			p.batches = append(p.batches, e.Claim.Root)
		}
	}
	for i := range min(100, len(s.w.Trades)) {
		p.obligations = append(p.obligations, s.sign(s.w.Trades[i]))
	}
	p.answers = s.submit(p.obligations)
	for _, ledger := range protocol.Ledgers {
		mint := protocol.Transaction{Ledger: ledger, Kind: protocol.Mint, ID: "once", Postings: []protocol.Posting{{Member: outsider(0), Asset: s.assetOf(ledger), Amount: 1}}}
		p.mints, p.results = append(p.mints, mint), append(p.results, s.issue(mint))
	}
	return p
}

func (s *story) sign(t workload.Trade) protocol.Obligation {
	o := protocol.Obligation{Identity: s.Identity(&t), Terms: protocol.Terms{ISIN: s.w.AssetName(t.ISIN), Quantity: uint64(t.Quantity), Cash: uint64(t.Cash)}}
	s.must(s.Member(t.Buyer).SignObligation(&o))
	s.must(s.Member(t.Seller).SignObligation(&o))
	return o
}

func (s *story) submit(obligations []protocol.Obligation) []client.Answer {
	answers, err := s.Member(0).Submit(s.ctx, obligations...)
	s.must(err)
	return answers
}

// recall asks it all again. In a bare quorum an answer takes every node's signature, so each must remember.
func (p *past) recall() {
	changed := p.w.Trades[0]
	changed.Quantity++
	answers := p.submit(append(slices.Clip(p.obligations), p.sign(changed)))
	for i, before := range p.answers {
		if !before.Saved() || answers[i].Answer != before.Answer {
			p.failf("row %d was answered %+v, and its retry %+v", i+1, before.Answer, answers[i].Answer)
		}
	}
	if got := answers[len(p.answers)].Reason; got != protocol.Conflict {
		p.failf("a conflict with an old obligation got %q", got)
	}
	for i, mint := range p.mints {
		if got := p.issue(mint); !got.Applied() || got != p.results[i] {
			p.failf("a mint was answered %+v, and its retry %+v", p.results[i], got)
		}
		// A replica that had forgotten the transaction would obey it again when the log brings it.
		mint.Postings = slices.Repeat(mint.Postings, 2)
		if got := p.issue(mint); got.Reason != protocol.IDReused {
			p.failf("a mint with an old id was answered %+v", got)
		}
	}
	if first := p.cycle(p.CyclesBefore + 1); first.State != client.Committed {
		p.failf("the first cycle is now %s", first.State)
	}
}

// awaitBatches waits until an authority has every old batch on its disk again. Nothing reads them but a repair.
func (p *past) awaitBatches(id protocol.NodeID) {
	p.await(fmt.Sprint(id, " to hold every old batch"), func() bool {
		missing := slices.Clone(p.batches)
		for _, segments := range p.files(id, "blobs/segments") {
			dir, err := os.MkdirTemp("", "korvane-blobs-")
			p.must(err)
			defer os.RemoveAll(dir)
			p.must(os.CopyFS(filepath.Join(dir, "segments"), os.DirFS(segments)))
			store, err := blob.Open(dir)
			p.must(err)
			defer store.Close()
			missing = slices.DeleteFunc(missing, func(hash protocol.Hash) bool { return store.Has(hash) })
		}
		return len(missing) == 0
	})
}

// base returns the oldest block on a node's disk.
func (s *story) base(id protocol.NodeID) uint64 {
	segments := s.files(id, "log/blocks/*.blocks")
	if len(segments) == 0 {
		return 0
	}
	first, err := strconv.ParseUint(strings.TrimSuffix(filepath.Base(segments[0]), ".blocks"), 10, 64)
	s.must(err)
	return first
}

// prune pads each log with long requests that are refused, until no running node has any block that exists now.
func (s *story) prune() { s.pruneLogs(protocol.Groups[:]...) }

func (s *story) pruneLogs(groups ...protocol.Group) {
	var heights [len(protocol.Groups)]uint64
	for _, g := range protocol.Groups {
		heights[g] = s.height(members(g)...)
	}
	// A node that was stopped may have more on its disk than it has reported.
	const margin = 32
	for _, g := range groups {
		s.await(fmt.Sprint("the log of ", g, " to be pruned"), func() bool {
			for range 8 {
				s.pad(g)
			}
			return !slices.ContainsFunc(s.Local.Running(), func(id protocol.NodeID) bool { return id.Group() == g && s.base(id) <= heights[g]+margin })
		})
	}
}

func (s *story) pad(g protocol.Group) {
	if g.IsLedger() {
		tooMuch := protocol.Posting{Member: outsider(0), Asset: s.assetOf(g), Amount: 1000}
		s.issue(protocol.Transaction{Ledger: g, Kind: protocol.Burn, ID: rand.Text(), Postings: slices.Repeat([]protocol.Posting{tooMuch}, protocol.MaxPostings)})
		return
	}
	s.must(s.councilPadding()(s.ctx))
}

// councilPadding signs requests that fill a block of the council, and returns the call that sends them.
func (s *story) councilPadding() func(context.Context) error {
	name := outsider(0)
	if len(s.padders) > 0 {
		name = s.padders[int(s.pads.Add(1))%len(s.padders)]
	}
	beneficiary, requests := s.as(name), make([]protocol.Request, 128)
	for i := range requests {
		requests[i] = protocol.Request{
			Action: protocol.Release, ID: rand.Text(), Member: s.w.Members[0], Beneficiary: name,
			Asset: protocol.CashName, Amount: 1, Reservation: strings.Repeat("none", protocol.MaxName/4),
		}
		s.must(beneficiary.SignRequest(&requests[i]))
	}
	return func(ctx context.Context) error {
		_, err := beneficiary.Reserve(ctx, requests...)
		return err
	}
}

// pauseUntilGivenUp pauses nodes until their peers have closed the links. Until then, all that they miss waits for them in queues.
func (s *story) pauseUntilGivenUp(ids nodes) {
	closings := func() (counts []int) {
		for _, id := range ids {
			for _, peer := range without(members(id.Group()), id) {
				counts = append(counts, s.logged(peer, fmt.Sprintf(`msg="link down" node=%s peer=%d lane=urgent`, peer, id)))
			}
		}
		return counts
	}
	before := closings()
	s.each(s.Local.Pause, ids...)
	s.await("the peers to close their links", func() bool {
		for i, count := range closings() {
			if count == before[i] {
				return false
			}
		}
		return true
	})
}

// rebuilds counts the times that each victim has taken a checkpoint from its peers.
func (s *story) rebuilds() (counts []int) {
	for _, id := range victims {
		counts = append(counts, s.logged(id, "rebuilding from the peers' checkpoint"))
	}
	return counts
}

func TestNodesReturnAfterTheLogsWerePruned(t *testing.T) {
	t.Parallel()
	tellPruned(t, 40, func(p *past) {
		for _, c := range []struct {
			name string
			hurt func()
		}{
			{"wiped", func() { p.each(p.Local.Wipe, victims...) }},
			{"rolled back", func() {
				p.each(p.Local.Backup, victims...)
				p.prune()
				p.each(p.Local.Rollback, victims...)
			}},
			{"paused", func() {
				p.pauseUntilGivenUp(victims)
				p.prune()
				p.each(p.Local.Resume, victims...)
			}},
		} {
			p.t.Log(c.name)
			before := p.rebuilds()
			c.hurt()
			p.start(victims...)
			p.leanOn(victims, p.recall)
			p.awaitBatches(victims[0])
			for i, after := range p.rebuilds() {
				if after == before[i] {
					p.failf("%s was %s, but needed no checkpoint", victims[i], c.name)
				}
			}
		}
	})
}

// TestEveryNodeIsReplacedInTurn leaves no disk that the history was first written to.
func TestEveryNodeIsReplacedInTurn(t *testing.T) {
	t.Parallel()
	tellPruned(t, 12, func(p *past) {
		for i, some := range slices.Collect(slices.Chunk(authorities, 2)) {
			some = append(slices.Clip(some), titleNet[i], reserve[i])
			p.each(p.Local.Wipe, some...)
			p.start(some...)
			p.settles()
			p.awaitBatches(some[0])
		}
		p.recall()
	})
}

var damages = map[string]func(path string) error{
	"delete": os.Remove,
	"truncate": func(path string) error {
		data, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		return os.Truncate(path, int64(used(data)/2))
	},
	"flip": func(path string) error {
		data, err := os.ReadFile(path)
		if err != nil || len(data) == 0 {
			return err
		}
		// Both ends are spared, so that the damage is found as late as it can be.
		for size, at := used(data), used(data)/4; at <= size*3/4; at += max(size/16, 1) {
			data[at] ^= 0x10
		}
		return os.WriteFile(path, data, 0o600)
	},
}

// used leaves out the zeros with which some files are filled ahead of time.
func used(data []byte) int { return len(strings.TrimRight(string(data), "\x00")) }

// TestDamagedFiles keeps a bare quorum running, so each damaged node is needed as soon as it is back.
func TestDamagedFiles(t *testing.T) {
	t.Parallel()
	all := func(paths []string) []string { return paths }
	first := func(paths []string) []string { return paths[:1] }
	last := func(paths []string) []string { return paths[len(paths)-1:] }
	for name, damage := range damages {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			tellPruned(t, 20, func(p *past) {
				p.kill(authorities[0], authorities[1], titleNet[0], reserve[0])
				for _, kind := range []struct {
					pattern string
					pick    func([]string) []string
				}{
					{"owner", all}, {"log/signer", all}, {"log/wal", all}, {"log/blocks/*.blocks", first}, {"log/blocks/*.blocks", last},
					{"*/checkpoints/*", last}, {"*/checkpoints/*", all}, {"*/index/*/*.run", all},
					{"blobs/index/*.run", all}, {"blobs/segments/*.seg", all}, {"*", nil},
				} {
					p.t.Log(kind.pattern)
					p.kill(victims...)
					for _, id := range victims {
						paths := p.files(id, kind.pattern)
						switch {
						case kind.pick == nil:
							paths = p.allFiles(id)
						case len(paths) == 0:
							p.failf("%s has no %s", id, kind.pattern)
						default:
							paths = kind.pick(paths)
						}
						for _, path := range paths {
							p.must(damage(path))
						}
					}
					p.start(victims...)
					p.recall()
					p.settles()
					p.awaitBatches(victims[0])
				}
			})
		})
	}
}

func (s *story) allFiles(id protocol.NodeID) (paths []string) {
	for _, p := range s.processes(id) {
		s.must(filepath.WalkDir(p.DataDir(), func(path string, entry os.DirEntry, err error) error {
			if err == nil && entry.Type().IsRegular() {
				paths = append(paths, path)
			}
			if errors.Is(err, os.ErrNotExist) {
				return nil // A running node removes files.
			}
			return err
		}))
	}
	return paths
}

// TestALogLosesItsFirstBlocks damages a log at a point that no checkpoint has passed yet. A node that
// took the gap for pruning would wait for the next checkpoint, which a bare quorum cannot reach without it.
func TestALogLosesItsFirstBlocks(t *testing.T) {
	t.Parallel()
	tell(t, cycles(t, generate.Margin, 8), func(g *protocol.Genesis, _ *localnet.Options) { addOutsiders(g, 1) }, func(s *story) {
		for _, id := range victims {
			s.await("a second segment of blocks", func() bool {
				s.pad(id.Group())
				return len(s.files(id, "log/blocks/*.blocks")) > 1
			})
		}
		s.kill(authorities[0], authorities[1], titleNet[0], reserve[0])
		s.settles()
		s.kill(victims...)
		for _, id := range victims {
			s.must(os.Remove(s.files(id, "log/blocks/*.blocks")[0]))
		}
		s.start(victims...)
		s.settles()
	})
}

// TestLongRefusedTransactionsDoNotFillALog orders long entries that leave almost no record, in far fewer blocks than make
// a checkpoint.
func TestLongRefusedTransactionsDoNotFillALog(t *testing.T) {
	t.Parallel()
	tell(t, cycles(t, generate.Margin, 8), func(g *protocol.Genesis, _ *localnet.Options) { addOutsiders(g, 1) }, func(s *story) {
		// Each is 56 KB, so these are five checkpoints' worth.
		for range 1500 / 10 {
			var transactions sync.WaitGroup
			for range 10 {
				transactions.Go(func() { s.pad(protocol.ReserveLedger) })
			}
			transactions.Wait()
		}
		s.await("the log to be pruned", func() bool { return s.base(reserve[0]) > 1 })
	})
}

// TestARestartHasFewCyclesToRedo uses cycles with next to no business, so that only their number can call for a checkpoint.
func TestARestartHasFewCyclesToRedo(t *testing.T) {
	t.Parallel()
	w := harness.Workload(t, generate.Brief, func(o *generate.Options) { o.CycleMs, o.Obligations, o.Short = 250, 10, 0 })
	tell(t, w, nil, func(s *story) {
		s.await("a checkpoint of the council and of each ledger", func() bool {
			return len(s.files(authorities[0], "council/checkpoints/*[0-9]")) > 0 &&
				len(s.files(titleNet[0], "ledger/checkpoints/*[0-9]")) > 0 && len(s.files(reserve[0], "ledger/checkpoints/*[0-9]")) > 0
		})
		if height := s.height(everyone...); height >= 2048 {
			s.failf("the first checkpoints took %d blocks", height)
		}
	})
}

// TestARestartHasFewLargeCyclesToRedo settles 280,000 obligations in far fewer cycles and blocks than would call for a checkpoint.
// All seven authorities must take one at the same height, and then start from it after a power cut.
func TestARestartHasFewLargeCyclesToRedo(t *testing.T) {
	t.Parallel()
	w := harness.Workload(t, generate.Brief, func(o *generate.Options) { o.Cycles, o.CycleMs, o.Obligations, o.Short = 1, 10_000, 280_000, 0 })
	tellThroughVenues(t, w, 1, 4*hung, nil, func(s *story) {
		const pattern = "council/checkpoints/*[0-9]"
		for cycle, netted := s.CyclesBefore+1, uint64(0); netted < uint64(len(w.Trades)); cycle++ {
			s.awaitCycle(cycle)
			netted += s.cycle(cycle).Settled
		}
		s.await("a checkpoint of the council at every authority", func() bool {
			return !slices.ContainsFunc(authorities, func(id protocol.NodeID) bool { return len(s.files(id, pattern)) == 0 })
		})
		first := filepath.Base(s.files(authorities[0], pattern)[0])
		for _, id := range authorities {
			if name := filepath.Base(s.files(id, pattern)[0]); name != first {
				s.failf("%s took its first checkpoint at height %s, and %s at %s", authorities[0], first, id, name)
			}
		}
		height, err := strconv.ParseUint(first, 10, 64)
		s.must(err)
		if cycles := s.closed(); cycles >= 16 || height >= 2048 {
			s.failf("the first checkpoint took %d cycles and %d blocks", cycles, height)
		}
		s.kill(everyone...)
		s.start(everyone...)
		s.awaitReady(everyone...)
	})
}

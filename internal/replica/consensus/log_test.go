package consensus

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/cometbft/cometbft/consensus"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"
)

func TestOrders(t *testing.T) {
	for _, n := range []int{1, 4, 7} {
		t.Run(fmt.Sprint(n), func(t *testing.T) {
			c := newCluster(t, n).startAll()
			for _, n := range c.nodes {
				n.order(3, 100)
			}
			c.nodes[0].order(2, MaxEntry)
			c.converge()
			c.stopAll()
			c.startAll().nodes[0].order(10, 100)
			c.converge()
		})
	}
}

func TestIdleGroupDecidesNothing(t *testing.T) {
	c := newCluster(t, 4).startAll()
	c.nodes[0].order(5, 100)
	c.eventually("the group rest", func() bool {
		height := c.nodes[0].log.Load().Height()
		time.Sleep(600 * time.Millisecond)
		return c.nodes[0].log.Load().Height() == height
	})
}

func TestOrdinaryEntriesWaitWhileOnlyUrgentOnesAreProposed(t *testing.T) {
	c := newCluster(t, 4).startAll()
	c.converge()
	urgentOnlyFrom := func(from time.Time) {
		for _, n := range c.nodes {
			n.log.Load().UrgentOnlyFrom(from)
		}
	}
	urgentOnlyFrom(time.Now())
	ordinary, urgent := c.entry(100), append([]byte("!"), c.entry(100)...)
	for _, n := range c.nodes {
		c.check(n.log.Load().Submit(ordinary, false))
		c.check(n.log.Load().Submit(urgent, false))
	}
	c.eventually("the urgent entry be ordered", func() bool { return c.timesOrdered(urgent) > 0 })
	if c.timesOrdered(ordinary) > 0 {
		t.Fatal("the ordinary entry was ordered too")
	}
	urgentOnlyFrom(time.Time{})
	c.eventually("the ordinary entry be ordered", func() bool { return c.timesOrdered(ordinary) > 0 })
}

func TestUnforwardedEntryIsOrderedOnce(t *testing.T) {
	c := newCluster(t, 4).startAll()
	c.converge()
	for _, submitters := range [][]*node{c.nodes, c.nodes[:1], c.nodes[1:2]} {
		entry := c.entry(100)
		for _, n := range submitters {
			c.check(n.log.Load().Submit(entry, false))
		}
		c.eventually("the entry ordered", func() bool { return c.timesOrdered(entry) > 0 })
		c.nodes[0].order(5, 100)
		if times := c.timesOrdered(entry); times != 1 {
			t.Errorf("ordered %d times", times)
		}
	}
}

func TestPool(t *testing.T) {
	c := newCluster(t, 4)
	l := c.nodes[0].open()
	for _, bad := range [][]byte{[]byte("?"), make([]byte, MaxEntry+1)} {
		if err := l.Submit(bad, false); !errors.Is(err, ErrRefused) {
			t.Errorf("got %v", err)
		}
	}
	for range 20 {
		l.Receive(1, frame(kindEntries, c.entry(MaxEntry)))
	}
	if share := l.pool.shares[1][1]; share == 0 || share > maxShare {
		t.Errorf("a peer holds %d bytes", share)
	}
	c.check(l.Submit([]byte("not starved by the peer"), false))
	for l.Submit(c.entry(100), false) == nil {
	}
	if err := l.Submit(c.entry(100), false); !errors.Is(err, ErrBusy) {
		t.Errorf("got %v", err)
	}
	c.check(l.Submit([]byte("!urgent"), false))
	if first := l.pool.oldest(maxBlock)[0]; string(first) != "!urgent" {
		t.Errorf("%.10q went first", first)
	}
	l.purge([][]byte{[]byte("!urgent")})
	c.check(l.Submit([]byte("!urgent"), false))
	if first := l.pool.oldest(maxBlock)[0]; string(first[:8]) != "entry 1\x00" {
		t.Errorf("%.10q went first", first)
	}
}

func TestGuard(t *testing.T) {
	c := newCluster(t, 4).startAll()
	c.nodes[0].order(20, 100)
	c.converge()
	top, n := c.nodes[0].log.Load().Height(), c.nodes[3]
	c.stopAll()
	n.wipe()
	c.setDrop(func(from, _ *node, msg []byte) bool {
		if from == n && (msg[0] == kindVotes || msg[0] == kindProposal) {
			t.Error("signed before StartVoting")
		}
		return false
	})
	c.nodes[0].start()
	l := n.open()
	l.Receive(1, encodeStatus(status{Nonce: 1, Echo: 2, Base: 1})) // It is from before this start.
	n.read(top)
	ctx, cancel := context.WithTimeout(t.Context(), 400*time.Millisecond)
	defer cancel()
	if _, err := l.CaughtUp(ctx); err == nil {
		t.Fatal("one peer's word was enough")
	}
	c.nodes[1].start()
	if height, err := l.CaughtUp(t.Context()); err != nil || height < top {
		t.Fatalf("caught up at %d of %d: %v", height, top, err)
	}
	c.nodes[2].start()
	c.nodes[0].order(10, 100)
	n.read(top + 10)

	// A bare quorum that needs this node's votes.
	c.heal()
	c.nodes[2].stop()
	l.StartVoting()
	c.nodes[0].order(5, 100)
}

func TestPruneAndSkipAhead(t *testing.T) {
	c := newCluster(t, 4).startAll()
	c.nodes[0].order(3, 100)
	c.converge()
	late := c.nodes[3]
	late.stop()
	c.nodes[0].order(40, 300_000)
	c.converge()
	for _, n := range c.nodes[:3] {
		l := n.log.Load()
		l.Prune(l.Height() - 5)
		if s := l.Status(); s.Base < 20 || s.Base > s.Height-5 {
			t.Fatalf("after pruning: %+v", s)
		}
		if info, err := os.Stat(filepath.Join(n.dir, "wal")); err != nil || info.Size() > maxWAL+maxBlock {
			t.Errorf("WAL: %v, %v", info, err)
		}
	}
	c.nodes[0].stop() // The others cannot go on unless the late one joins them.
	late.start()
	c.nodes[1].order(5, 100)
	c.converge()
	_, err := late.log.Load().Read(t.Context(), 4)
	if pruned, ok := errors.AsType[PrunedError](err); !ok || pruned.Base != c.nodes[1].log.Load().Status().Base {
		t.Errorf("got %v", err)
	}
	c.stopAll()
	c.startAll().nodes[0].order(3, 100)
	c.converge()
}

func TestDamageFoundWhileRunning(t *testing.T) {
	c := newCluster(t, 4).startAll()
	c.nodes[0].order(12, 200_000)
	c.converge()
	n := c.nodes[3]
	n.stop()
	n.start()
	c.converge()
	c.flip(n.log.Load().store.path(1), 100_000)
	c.converge()
	c.nodes[0].stop()
	n.order(3, 100)
}

func TestFailedWriteIsFatal(t *testing.T) {
	for name, spoil := range map[string]func(*Log) error{
		"signer": func(l *Log) error { return l.signer.file.Close() },
		"blocks": func(l *Log) error { return l.store.tail.Close() },
		"wal":    func(l *Log) error { return os.Mkdir(filepath.Join(l.cfg.Dir, "wal-new"), 0o700) },
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 4)
			n := c.nodes[3]
			n.fatal = make(chan error, 1)
			c.startAll().nodes[0].order(1, 100)
			c.converge()
			l := n.log.Load()
			c.check(spoil(l))
			c.eventually("a fatal error", func() bool {
				c.nodes[0].order(1, MaxEntry)
				return len(n.fatal) > 0
			})
			if _, err := l.Read(t.Context(), maxHeight); err != <-n.fatal {
				t.Errorf("Read gave %v", err)
			}
		})
	}
}

func TestConsensusPanicIsFatal(t *testing.T) {
	c := newCluster(t, 1)
	n := c.nodes[0]
	n.fatal = make(chan error, 1)
	l := n.open()
	l.cfg.Admit = func([]byte) ([32]byte, bool, bool) { panic("on the consensus goroutine") }
	l.pool.add(0, [32]byte{}, false, nil, true)
	l.StartVoting()
	c.eventually("a fatal error", func() bool { return len(n.fatal) > 0 })
}

func TestSigner(t *testing.T) {
	c := newCluster(t, 4)
	path := filepath.Join(t.TempDir(), "signer")
	syncs := 0
	sign := func(round int32, kind cmtproto.SignedMsgType, id types.BlockID) ([]byte, error) {
		s, err := openSigner(path, c.chain, c.keys[0], slog.Default())
		c.check(err)
		defer s.close()
		vote := c.vote(0, 5, round, kind, id)
		vote.Signature = nil
		err = s.signVote(vote, func() error { syncs++; return nil })
		return vote.Signature, err
	}
	none, some := types.BlockID{}, c.propose(0, "a").proposal.BlockID
	for i, step := range []struct {
		round int32
		kind  cmtproto.SignedMsgType
		id    types.BlockID
		syncs int
		err   error
	}{
		{0, cmtproto.PrevoteType, some, 0, nil},
		{0, cmtproto.PrevoteType, none, 0, errSignedBefore},
		{0, cmtproto.PrecommitType, none, 0, nil},
		{0, cmtproto.PrevoteType, some, 0, nil},
		{1, cmtproto.PrevoteType, some, 0, nil},
		{1, cmtproto.PrecommitType, some, 1, nil}, // A lock.
		{2, cmtproto.PrecommitType, none, 2, nil}, // A skipped step.
		{2, cmtproto.PrevoteType, none, 2, errSignedBefore},
		{3, cmtproto.PrevoteType, none, 3, nil},
	} {
		signature, err := sign(step.round, step.kind, step.id)
		if err != step.err || syncs != step.syncs || err == nil && !slices.Equal(signature, c.vote(0, 5, step.round, step.kind, step.id).Signature) {
			t.Fatalf("step %d: %v after %d syncs", i, err, syncs)
		}
	}
	for slot := range int64(2) {
		c.flip(path, slot*slotSize+20)
		if _, err := sign(2, cmtproto.PrecommitType, some); err != errSignedBefore {
			t.Errorf("with slot %d torn: %v", slot, err)
		}
		c.flip(path, slot*slotSize+20)
	}
}

func TestProposersTakeTurns(t *testing.T) {
	for _, n := range []int{1, 4, 7} {
		c := newCluster(t, n).chain
		set := c.genesis.Validators
		for height := int64(1); height < 30; height++ {
			derived := c.stateAfter(&decided{block: &types.Block{Header: types.Header{Height: height}}, commit: &types.Commit{}})
			next := set.CopyIncrementProposerPriority(1)
			if derived.LastValidators.String() != set.String() || derived.Validators.String() != next.String() {
				t.Fatalf("wrong priorities after height %d of %d nodes", height, n)
			}
			for round := int32(1); round < 30; round++ {
				index, _ := set.GetByAddress(set.CopyIncrementProposerPriority(round).GetProposer().Address)
				if c.at(1).nodes[index] != c.proposer(height, round) {
					t.Fatalf("wrong proposer at %d/%d of %d nodes", height, round, n)
				}
			}
			set = next
		}
	}
}

func TestPrivateFields(t *testing.T) {
	cs := new(consensus.State)
	if private(cs, "wal").Type() != reflect.TypeFor[consensus.WAL]() || private(cs, "statsMsgQueue").Kind() != reflect.Chan {
		t.Error("consensus.State has changed")
	}
}

// A Byzantine node's block of a million empty entries took every node seconds to hash and check.
func TestABlockHasOnlySoManyEntries(t *testing.T) {
	c := newCluster(t, 4)
	for count, good := range map[int]bool{maxEntries: true, maxEntries + 1: false} {
		p := c.propose(0, "x", func(b *types.Block) {
			b.Data = types.Data{Txs: make(types.Txs, count)}
			b.DataHash = b.Data.Hash()
		})
		if _, err := c.chain.decode(p.message()); (err == nil) != good {
			t.Errorf("a block of %d entries gets %v", count, err)
		}
	}
	l := c.nodes[0].open()
	for range maxEntries + 1 {
		c.check(l.Submit(c.entry(100), false))
	}
	if proposed := len(l.pool.oldest(maxBlock)); proposed != maxEntries {
		t.Errorf("%d entries would be proposed", proposed)
	}
}

// A precommit that locks is synced only in the WAL, so a power cut may take it from the signer's file.
func TestPrecommitSurvivesInTheWALAlone(t *testing.T) {
	c := newCluster(t, 4)
	a, b, d := c.chain.proposer(1, 0), c.chain.proposer(1, 1), c.chain.proposer(1, 2)
	n := c.nodes[c.chain.proposer(1, 3)]
	c.setDrop(func(*node, *node, []byte) bool { return true })
	l, first := n.open(), c.propose(0, "first")
	id := first.proposal.BlockID
	c.nodes[a].open() // So that the proposer seems alive.
	l.Receive(a, first.message())
	l.StartVoting()
	n.sent(0, stepPrevote)
	path := filepath.Join(n.dir, "signer")
	synced, err := os.ReadFile(path)
	c.check(err)
	l.Receive(a, c.votes(0, cmtproto.PrevoteType, id, a, d, n.index))
	n.sent(0, stepPrecommit)

	n.stop()
	c.check(os.WriteFile(path, synced, 0o600))
	l = n.open()
	l.Receive(b, c.propose(1, "second").message())
	l.Receive(b, c.votes(0, cmtproto.PrecommitType, types.BlockID{}, a, b, d))
	l.StartVoting()
	if !n.sent(1, stepPrevote).Equals(id) || !n.sent(0, stepPrecommit).Equals(id) {
		t.Fatal("forgot its lock")
	}
}

// A peer that has spent its allowance for forwarding must still have its entries ordered, though the group is idle.
func TestAnEntryThatNoPeerTakesIsOrderedInItsOwnersTurn(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4)
	c.setDrop(func(_, _ *node, msg []byte) bool { return msg[0] == kindEntries })
	c.startAll()
	for _, n := range c.nodes {
		n.order(2, 100)
	}
}

package consensus

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"
)

var faultSeeds = flag.Int("seeds", 4, "how many random schedules of faults to run")

const faultsPerSeed = 30

// load submits entries at every running node until the returned function is called.
func (c *cluster) load() (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var wg sync.WaitGroup
	wg.Go(func() {
		for i := 0; ctx.Err() == nil; i++ {
			if l := c.nodes[i%len(c.nodes)].log.Load(); l != nil {
				_ = l.Submit(c.entry(i%5*1000), i%3 > 0)
			}
			time.Sleep(2 * time.Millisecond)
		}
	})
	return func() { cancel(); wg.Wait() }
}

// TestRandomFaults spends the whole fault budget. Node 0 of four forgets, and of
// seven, node 0 forgets and node 1 runs as twins. Any node may stop or be cut off.
func TestRandomFaults(t *testing.T) {
	for seed := range *faultSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, 4)
			if seed%2 == 1 {
				c = newCluster(t, 7, 1)
			}
			c.nodes[0].faulty.Store(true)
			c.startAll()
			stopLoad := c.load()
			defer stopLoad()
			random, backup := rand.New(rand.NewPCG(uint64(seed), 0)), filepath.Join(t.TempDir(), "backup")
			for i := range faultsPerSeed {
				c.randomFault(random, backup)
				time.Sleep(time.Duration(random.IntN(150)) * time.Millisecond)
				if i%6 == 5 {
					c.heal()
					c.startAll().nodes[2].order(2, 100)
				}
			}
			stopLoad()
			c.converge()
		})
	}
}

func (c *cluster) randomFault(random *rand.Rand, backup string) {
	n, forgetful, mask := c.nodes[random.IntN(len(c.nodes))], c.nodes[0], random.Uint64()
	switch random.IntN(10) {
	case 0:
		n.stop()
	case 1:
		n.stop()
		n.start()
	case 2:
		c.setDrop(func(*node, *node, []byte) bool { return true })
		for _, n := range c.nodes {
			n.stop()
			n.cutPower()
		}
		c.heal()
		c.startAll()
	case 3:
		c.setDrop(func(from, to *node, _ []byte) bool { return mask>>from.id&1 != mask>>to.id&1 })
	case 4:
		c.setDrop(func(from, to *node, _ []byte) bool { return mask&(mask>>1)>>(from.id*8+to.id)&1 == 1 })
	case 5:
		var count atomic.Uint64
		c.setDrop(func(*node, *node, []byte) bool { return mask&(mask>>1)>>(count.Add(1)%61)&1 == 1 })
	case 6:
		forgetful.stop()
		forgetful.wipe()
		forgetful.start()
	case 7: // Takes a backup, or rolls back to the one taken before.
		forgetful.stop()
		if _, err := os.Stat(backup); err != nil {
			c.check(os.CopyFS(backup, os.DirFS(forgetful.dir)))
		} else {
			forgetful.wipe()
			c.check(os.Rename(backup, forgetful.dir))
		}
		forgetful.start()
	case 8:
		forgetful.stop()
		files, _ := filepath.Glob(filepath.Join(forgetful.dir, "blocks", "*"+segmentSuffix))
		files = append(files, filepath.Join(forgetful.dir, "wal"), filepath.Join(forgetful.dir, "signer"))
		file := files[mask%uint64(len(files))]
		if info, err := os.Stat(file); err == nil && info.Size() > 0 {
			c.flip(file, int64(mask>>8)%min(info.Size(), 20_000))
		}
		forgetful.start()
	case 9:
		c.heal()
		c.startAll()
	}
}

// TestDamagedFiles makes the damaged node part of a bare quorum.
func TestDamagedFiles(t *testing.T) {
	for _, file := range []string{"signer", "wal", fmt.Sprintf("blocks/%020d%s", 1, segmentSuffix)} {
		for how, damage := range map[string]func(*cluster, string){
			"flipped":   func(c *cluster, path string) { c.flip(path, 10); c.flip(path, slotSize+10) },
			"truncated": func(c *cluster, path string) { c.check(os.Truncate(path, 3000)) },
			"removed":   func(c *cluster, path string) { c.check(os.Remove(path)) },
		} {
			t.Run(filepath.Base(file)+"/"+how, func(t *testing.T) {
				t.Parallel()
				c := newCluster(t, 4).startAll()
				c.nodes[0].order(8, 200_000)
				c.converge()
				c.stopAll()
				damage(c, filepath.Join(c.nodes[0].dir, file))
				c.nodes[0].faulty.Store(true)
				for _, n := range c.nodes[:3] {
					n.start()
				}
				c.nodes[0].order(3, 100)
				c.converge()
			})
		}
	}
}

// TestLoneDecisionSurvivesRestarts is the schedule that forked SmartBFT. One node
// alone sees a decision, and the rest restart while they change rounds without it.
func TestLoneDecisionSurvivesRestarts(t *testing.T) {
	for _, size := range []int{4, 7} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			c := newCluster(t, size)
			var order []int
			for round := range int32(size) {
				order = append(order, c.chain.proposer(1, round))
			}
			// The first proposer is scripted, and is the only one to see the decision.
			// Those who propose next never see its block, so they will offer another.
			lone, blind, lockers := order[0], order[1:1+c.chain.faults], order[1+c.chain.faults:]
			first := c.propose(0, "first")
			id := first.proposal.BlockID
			c.setDrop(func(*node, *node, []byte) bool { return true })
			c.nodes[lone].open()
			for _, i := range lockers {
				l := c.nodes[i].open()
				l.Receive(lone, first.message())
				l.Receive(lone, c.votes(0, cmtproto.PrevoteType, id, append([]int{lone}, lockers...)...))
				l.StartVoting()
				if !c.nodes[i].sent(0, stepPrecommit).Equals(id) {
					t.Fatal("did not lock")
				}
			}
			c.stopAll()
			c.record(c.nodes[lone], Block{Height: 1, Entries: [][]byte{[]byte("first")}})

			// Nothing of the first round's prevotes or block gets through, so only
			// the locks protect the decision. Precommits stop until both restarts.
			var restarted atomic.Bool
			c.setDrop(func(_, _ *node, msg []byte) bool {
				body, _ := c.chain.decode(msg)
				switch body := body.(type) {
				case proposed:
					return body.proposal.Height == 1 && body.proposal.Round == 0
				case ballot:
					at := positionOf(body[0])
					return at == position{1, 0, stepPrevote} || at == position{1, 1, stepPrecommit} && !restarted.Load()
				}
				return false
			})
			restart := func() {
				c.stopAll()
				for _, i := range order[1:] {
					c.nodes[i].cutPower()
					c.nodes[i].start()
					c.check(c.nodes[i].log.Load().Submit(c.entry(100), true))
				}
			}
			// The blind nodes are handed the precommits that end the first round.
			for _, i := range blind {
				l := c.nodes[i].open()
				l.Receive(lone, c.votes(0, cmtproto.PrecommitType, id, lockers...))
				l.Receive(lone, c.votes(0, cmtproto.PrecommitType, types.BlockID{}, lone))
				l.StartVoting()
				c.nodes[i].sent(0, stepPrecommit)
			}
			restart()
			for _, i := range lockers {
				c.nodes[i].sent(1, stepPrevote)
			}
			restart()
			restarted.Store(true)
			c.nodes[blind[0]].order(2, 100)
			c.converge()
		})
	}
}

// TestLockSurvivesRestarts scripts all but one node. The majority that locks it includes a Byzantine
// node's second vote, which CometBFT's replay alone would not count.
func TestLockSurvivesRestarts(t *testing.T) {
	for _, withByzantineNode := range []bool{false, true} {
		t.Run(fmt.Sprint("liar=", withByzantineNode), func(t *testing.T) {
			c := newCluster(t, 4)
			a, b, byzantine := c.chain.proposer(1, 0), c.chain.proposer(1, 1), c.chain.proposer(1, 2)
			n, none := c.nodes[c.chain.proposer(1, 3)], types.BlockID{}
			c.setDrop(func(*node, *node, []byte) bool { return true })
			l, first := n.open(), c.propose(0, "first")
			id := first.proposal.BlockID
			c.nodes[a].open() // So that the proposer seems alive.
			if withByzantineNode {
				l.Receive(byzantine, c.votes(0, cmtproto.PrevoteType, none, byzantine))
			}
			l.Receive(a, first.message())
			l.StartVoting()
			if !n.sent(0, stepPrevote).Equals(id) {
				t.Fatal("did not prevote for the block")
			}
			l.Receive(a, c.votes(0, cmtproto.PrevoteType, id, a, byzantine, n.index))
			if !n.sent(0, stepPrecommit).Equals(id) {
				t.Fatal("did not lock")
			}
			for round := int32(1); round <= 2; round++ {
				n.stop()
				n.tearWAL()
				l = n.open()
				l.Receive(b, c.propose(round, "second").message())
				l.Receive(b, c.votes(round-1, cmtproto.PrecommitType, none, a, b, byzantine))
				l.StartVoting()
				if !n.sent(round, stepPrevote).Equals(id) {
					t.Fatalf("forgot its lock in round %d", round)
				}
			}
		})
	}
}

// TestHostilePeer floods a bare quorum with spoiled copies of its own traffic, and
// with well-signed votes that conflict or lie far ahead.
func TestHostilePeer(t *testing.T) {
	c := newCluster(t, 4)
	const byzantine = 3
	seen := make(chan []byte, 64)
	c.setDrop(func(_, to *node, msg []byte) bool {
		select {
		case seen <- msg:
		default:
		}
		return false
	})
	for _, n := range c.nodes[:byzantine] {
		n.start()
	}
	ctx, cancel := context.WithCancel(t.Context())
	var wg sync.WaitGroup
	defer wg.Wait()
	defer cancel()
	id := c.propose(0, "x").proposal.BlockID
	wg.Go(func() {
		for random := rand.New(rand.NewPCG(1, 0)); ctx.Err() == nil; {
			var msg []byte
			select {
			case msg = <-seen:
			case <-ctx.Done():
				return
			}
			l := c.nodes[random.IntN(byzantine)].log.Load()
			msg = slices.Clone(msg)
			for range random.IntN(3) {
				msg[random.IntN(len(msg))] ^= 1 << random.IntN(8)
			}
			l.Receive(byzantine, msg)
			round := []int32{0, 0, 1, random.Int32()}[random.IntN(4)]
			kind := cmtproto.PrevoteType + cmtproto.SignedMsgType(random.IntN(2))
			l.Receive(byzantine, encodeVotes(c.vote(byzantine, int64(l.Height())+random.Int64N(3), round, kind, []types.BlockID{{}, id}[random.IntN(2)])))
			l.Receive(byzantine, encodeStatus(status{Nonce: 1, Base: random.Uint64N(2) * 1000, Height: 1 << 40}))
		}
	})
	c.nodes[0].order(40, 100)
	c.converge()
}

// TestOtherFormOfBlock has a proposer give one node a block with the right hash but
// other bytes. CometBFT would panic once the rest backed the real one.
func TestOtherFormOfBlock(t *testing.T) {
	c := newCluster(t, 4)
	a, b, d := c.chain.proposer(1, 0), c.chain.proposer(1, 1), c.chain.proposer(1, 2)
	n := c.nodes[c.chain.proposer(1, 3)]
	real, other := c.propose(0, "x"), c.propose(0, "x", func(b *types.Block) { b.LastCommit.Round = 1 })
	if !slices.Equal(real.proposal.BlockID.Hash, other.proposal.BlockID.Hash) {
		t.Fatal("the forms should have one hash")
	}
	l := n.open()
	l.Receive(a, other.message())
	l.StartVoting()
	n.sent(0, stepPrevote)
	for _, signer := range []int{a, b, d} {
		l.Receive(signer, c.votes(0, cmtproto.PrecommitType, real.proposal.BlockID, signer))
	}
	n.sent(0, stepPrecommit)
	c.eventually("the real block decided", func() bool {
		l.Receive(b, real.message())
		return l.Height() == 1
	})
}

func FuzzReceive(f *testing.F) {
	c := newCluster(f, 4)
	p := c.propose(0, "x")
	f.Add(p.message())
	f.Add(c.votes(0, cmtproto.PrevoteType, p.proposal.BlockID, 1, 2, 3))
	f.Add(c.votes(1, cmtproto.PrecommitType, types.BlockID{}, 1))
	f.Add(encodeStatus(status{Nonce: 1, Base: 1, Voting: true}))
	f.Add(frame(kindEntries, []byte("a"), nil))
	f.Add(frame(kindRequest, []byte{0, 0, 0, 0, 0, 0, 0, 1}))
	c.startAll().nodes[0].order(2, 100)
	c.converge()
	b, err := c.nodes[0].log.Load().store.load(2)
	c.check(err)
	f.Add(frame(kindBlocks, b.record))

	// The target is alone at the first height, where the messages above apply.
	alone := newCluster(f, 4).nodes[0]
	alone.fatal = make(chan error, 1)
	l := alone.open()
	l.StartVoting()
	c.stopAll()
	f.Fuzz(func(t *testing.T, msg []byte) {
		l.Receive(1, slices.Clone(msg))
		_, _ = l.Serve(msg) // Only a panic matters.
		_, _ = l.chain.decodeFetched(slices.Clone(msg))
		if len(alone.fatal) > 0 {
			t.Fatal(<-alone.fatal)
		}
	})
}

// TestBacklogOverSlowLinks loses big proposals, as if they always came too late.
func TestBacklogOverSlowLinks(t *testing.T) {
	c := newCluster(t, 4)
	c.setDrop(func(_, _ *node, msg []byte) bool { return msg[0] == kindProposal && len(msg) > 100_000 })
	c.startAll()
	var last []byte
	for range 100 {
		last = c.entry(2000)
		for _, n := range c.nodes {
			c.check(n.log.Load().Submit(last, false))
		}
	}
	c.eventually("the backlog ordered", func() bool { return c.timesOrdered(last) > 0 })
}

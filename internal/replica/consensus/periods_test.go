package consensus

import (
	"bytes"
	"crypto/ed25519"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"
)

func handoverEntry(epoch uint32) []byte { return fmt.Appendf(nil, "!handover %d", epoch) }

// withHeirs makes n nodes, and for each seat given a newcomer who takes it in the next epoch.
func withHeirs(t testing.TB, n int, seats ...int) *cluster {
	c := newCluster(t, n, seats...)
	c.rosters = [][]ed25519.PublicKey{c.public}
	for i, heir := range c.nodes[n:] {
		heir.key = ed25519.NewKeyFromSeed(bytes.Repeat([]byte{byte(100 + i)}, 32))
		next := slices.Clone(c.rosters[i])
		next[heir.index] = heir.key.Public().(ed25519.PublicKey)
		c.rosters = append(c.rosters, next)
	}
	for _, n := range c.nodes {
		n.faulty.Store(false)
	}
	return c
}

func (c *cluster) handover(epoch uint32, entry []byte) ([]ed25519.PublicKey, bool) {
	if epoch > c.announced.Load() || !bytes.Equal(entry, handoverEntry(epoch)) {
		return nil, false
	}
	return c.rosters[epoch], true
}

func (c *cluster) retired(node int, key ed25519.PublicKey) bool {
	return c.rosters != nil && !c.rosters[c.announced.Load()][node].Equal(key)
}

func (c *cluster) heirs(node int, key ed25519.PublicKey) (heirs []ed25519.PublicKey) {
	for epoch := c.announced.Load(); epoch > 0 && !c.rosters[epoch][node].Equal(key); epoch-- {
		heirs = append(heirs, c.rosters[epoch][node])
	}
	return heirs
}

// calls returns the index by which a node knows another, or -1 if it has no link to it.
func (n *node) calls(other *node) int {
	c, l := n.c, n.log.Load()
	if !c.retired(other.index, other.key.Public().(ed25519.PublicKey)) {
		return other.index
	}
	if l != nil && other != n {
		_, deciding := l.Epochs()
		if deciding < c.announced.Load() && c.rosters[deciding][other.index].Equal(other.key.Public()) && !c.rosters[deciding+1][other.index].Equal(other.key.Public()) {
			return c.chain.size
		}
	}
	return -1
}

func (c *cluster) start(nodes ...*node) {
	for _, n := range nodes {
		if n.log.Load() == nil {
			n.start()
		}
	}
}

// handOver announces the next handover, and waits until a node has passed it.
func (n *node) handOver() {
	n.c.Helper()
	n.awaitEpoch(n.c.announced.Add(1))
}

func (n *node) awaitEpoch(epoch uint32) {
	n.c.Helper()
	n.c.eventually(fmt.Sprint("epoch ", epoch), func() bool {
		l := n.log.Load()
		ordered, deciding := l.Epochs()
		if ordered < epoch {
			_ = l.Submit(handoverEntry(epoch), true)
		}
		return deciding >= epoch
	})
}

func TestEverySeatChangesHandsAndAWipedNodeFollows(t *testing.T) {
	t.Parallel()
	c := withHeirs(t, 4, 0, 1, 2, 3)
	old, heirs := c.nodes[:4], c.nodes[4:]
	c.start(old...)
	observer := old[3]
	for i, heir := range heirs {
		observer.order(3, 100)
		observer.handOver()
		old[i].stop()
		heir.start()
		observer = heirs[0]
		observer.order(3, 100)
		c.converge()
	}
	heirs[1].stop()
	heirs[1].wipe()
	heirs[1].start()
	c.converge()
	heirs[2].stop() // Now the wiped node's vote is needed.
	heirs[1].order(3, 100)

	epoch := uint32(0)
	for height := uint64(1); height <= heirs[1].log.Load().Height(); height++ {
		block := heirs[1].read(height)
		if block.Epoch != epoch {
			t.Fatalf("block %d is of epoch %d, after %d handovers", height, block.Epoch, epoch)
		}
		if len(block.Entries) > 0 && bytes.Equal(block.Entries[0], handoverEntry(epoch+1)) {
			epoch++
		}
	}
}

// With one node dead, the last block of the old period needs the outgoing validator, and the first of
// the new period needs the newcomer.
func TestABareQuorumHandsOver(t *testing.T) {
	t.Parallel()
	c := withHeirs(t, 4, 0)
	c.start(c.nodes[0], c.nodes[1], c.nodes[2], c.nodes[4])
	c.nodes[1].handOver()
	c.nodes[0].stop()
	c.nodes[1].order(8, 100)
	c.converge()
}

func TestPeriodsOutliveTheirBlocksAndTheirFiles(t *testing.T) {
	t.Parallel()
	c := withHeirs(t, 4, 0, 1)
	c.start(c.nodes[:4]...)
	for i := range 2 {
		c.nodes[2].handOver()
		c.nodes[i].stop()
		c.nodes[4+i].start()
		c.converge()
	}
	c.nodes[2].order(8, 400_000)
	c.converge()
	for _, n := range c.nodes[2:] {
		n.log.Load().Prune(n.log.Load().Height())
	}
	c.stopAll()
	c.flip(filepath.Join(c.nodes[2].dir, "terms", "0000000001"), 100)
	c.nodes[4].wipe()
	c.start(c.nodes[2:]...)
	c.converge()
	if s := c.nodes[4].log.Load().Status(); s.Base == 1 {
		t.Fatal("the wiped node did not need a state sync")
	}
	c.nodes[5].stop()
	c.nodes[4].order(3, 100)
}

func TestPeriodsThatNoNodeHasAreMadeAgainFromTheBlocks(t *testing.T) {
	t.Parallel()
	c := withHeirs(t, 4, 0, 1)
	c.start(c.nodes[:4]...)
	for i := range 2 {
		c.nodes[2].handOver()
		c.nodes[i].stop()
		c.nodes[4+i].start()
		c.nodes[2].order(3, 100)
		c.converge()
	}
	c.stopAll()
	for _, n := range c.nodes[2:] {
		c.check(os.RemoveAll(filepath.Join(n.dir, "terms")))
	}
	c.start(c.nodes[2:]...)
	if ordered, _ := c.nodes[2].log.Load().Epochs(); ordered != 2 {
		t.Fatalf("the node knows of %d handovers, and its blocks hold 2", ordered)
	}
	c.nodes[4].order(3, 100)
}

func TestHandoversAmidRandomFaults(t *testing.T) {
	for seed := range *faultSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			size := []int{4, 7}[seed%2]
			c := withHeirs(t, size, 1, 2, 1)
			c.nodes[0].faulty.Store(true)
			c.startAll()
			stopLoad := c.load()
			defer stopLoad()
			random, backup := rand.New(rand.NewPCG(uint64(seed), 1)), filepath.Join(t.TempDir(), "backup")
			for epoch := uint32(1); epoch <= 3; epoch++ {
				c.announced.Store(epoch)
				for range 6 {
					if l := c.nodes[random.IntN(size)].log.Load(); l != nil {
						_ = l.Submit(handoverEntry(epoch), true)
					}
					time.Sleep(time.Duration(random.IntN(12)) * time.Millisecond)
					c.randomFault(random, backup)
				}
				c.heal()
				c.startAll().nodes[3].awaitEpoch(epoch)
				newcomer := c.nodes[size+int(epoch)-1]
				newcomer.order(2, 100)
				// A newcomer is a fault until it has caught up, so the next must wait for that.
				height := c.nodes[3].log.Load().Height()
				c.eventually("the newcomer catch up", func() bool { return newcomer.log.Load().Height() >= height })
			}
			stopLoad()
			for _, retired := range []int{1, 2, size} {
				c.nodes[retired].stop()
			}
			c.converge()
		})
	}
}

// forgeFirstBlock has the first three validators of the genesis decide a block of their own.
func (c *cluster) forgeFirstBlock(entry string) *decided {
	p := c.propose(0, entry)
	votes := types.NewVoteSet(c.chain.id, 1, 0, cmtproto.PrecommitType, c.chain.at(1).set)
	for index := range 3 {
		_, err := votes.AddVote(c.vote(index, 1, 0, cmtproto.PrecommitType, p.proposal.BlockID))
		c.check(err)
	}
	block, parts, err := decodeBlock(blockBytes(p.parts), p.proposal.BlockID)
	c.check(err)
	return newDecided(block, parts, votes.MakeExtendedCommit(types.ABCIParams{}).ToCommit())
}

// Two retired keys and one Byzantine node are a quorum of the genesis. They offer a wiped node another
// history, in which the first handover came earlier, before anyone else can answer.
func TestRetiredKeysCannotRewriteHistory(t *testing.T) {
	t.Parallel()
	c := withHeirs(t, 4, 0, 1)
	c.start(c.nodes[:4]...)
	for i := range 2 {
		c.nodes[2].order(2, 100)
		c.nodes[2].handOver()
		c.nodes[i].stop()
		c.nodes[4+i].start()
		c.converge()
	}
	const byzantine = 2
	victim := c.nodes[3]
	c.nodes[byzantine].stop()
	victim.stop()
	victim.wipe()
	forged, asked := c.forgeFirstBlock(string(handoverEntry(1))), make(chan struct{}, 1)
	c.setDrop(func(from, to *node, msg []byte) bool {
		if from == victim && to.index == byzantine && msg[0] == kindRequest {
			signal(asked)
			return false
		}
		return from == victim || to == victim
	})
	c.nodes[byzantine].replyWith(func([]byte) []byte { return frame(kindBlocks, forged.record) })
	c.nodes[byzantine].open() // Only so that it counts as alive.
	victim.start()
	l := victim.log.Load()
	for range 2 { // It asks again only when it has dealt with the first answer.
		c.eventually("the Byzantine node asked", func() bool {
			l.Receive(byzantine, encodeStatus(status{Nonce: 1, Base: 1, Height: 50, Epoch: 2}))
			select {
			case <-asked:
				return true
			default:
				return false
			}
		})
		l.Receive(byzantine, frame(kindPeriod, forged.record))
	}
	if ordered, _ := l.Epochs(); l.Height() != 0 || ordered != 0 {
		t.Fatalf("it took the forgery: height %d, epoch %d", l.Height(), ordered)
	}
	c.nodes[byzantine].stop()
	c.heal()
	victim.order(2, 100)
	c.converge()
}

// One peer has said something false, and has then been replaced. Another peer says the same.
func TestARetiredPeerBearsNobodyOut(t *testing.T) {
	t.Parallel()
	for name, believes := range map[string]func(d *driver, from int, forged *decided) bool{
		"a period": func(d *driver, from int, forged *decided) bool {
			d.handle(message{from: from, body: forged})
			return d.chain.latest().epoch > 0
		},
		"a block": func(d *driver, from int, forged *decided) bool {
			return len(d.corroborate(from, fetched{forged})) > 0
		},
		"that the log is empty": func(d *driver, from int, _ *decided) bool {
			d.handle(message{from: from, body: status{Nonce: 1, Echo: d.nonce, Base: 1}})
			d.guard()
			return d.guarded
		},
	} {
		t.Run(name, func(t *testing.T) {
			const retired, byzantine = 2, 0
			c := withHeirs(t, 4, 0, 1, retired)
			forged := c.forgeFirstBlock(string(handoverEntry(1)))
			c.announced.Store(2)
			d := newDriver(c.nodes[3].open()) // The log's own driver hears nobody.
			if believes(d, retired, forged) {
				t.Fatal("one peer's word was enough")
			}
			c.announced.Store(3)
			d.Replaced(retired)
			d.handle(message{from: retired, body: forged}) // These were still in the inbox.
			d.handle(message{from: retired, body: status{Nonce: 1, Echo: d.nonce, Base: 1}})
			if believes(d, byzantine, forged) {
				t.Error("the retired peer's word still counted")
			}
		})
	}
}

func TestALaterCopyOfAHandoverProvesNothing(t *testing.T) {
	t.Parallel()
	c := withHeirs(t, 4, 0)
	c.start(c.nodes[:4]...)
	n := c.nodes[1]
	n.handOver()
	l := n.log.Load()
	first := l.chain.latest().ordered
	c.eventually("a copy ordered", func() bool {
		_ = l.Resubmit(handoverEntry(1))
		return c.timesOrdered(handoverEntry(1)) > 1
	})
	c.nodes[0].stop()
	c.converge()
	for height := uint64(first) + 1; height <= l.Height(); height++ {
		b, err := l.store.load(height)
		c.check(err)
		if _, err := c.chain.decodeDecided(b.record); err != errUnknownPeriod || l.chain.latest().ordered != first {
			t.Errorf("block %d, to one who lacks the period: %v", height, err)
		}
	}
}

func TestANewcomerStandsInForAnOldHolderThatIsGone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := withHeirs(t, 4, 0)
		c.announced.Add(1)
		for _, n := range []*node{c.nodes[1], c.nodes[2], c.nodes[4]} {
			n.open()
			n.log.Load().StartVoting()
			c.check(n.log.Load().Submit(handoverEntry(1), true))
		}
		time.Sleep(time.Minute)
		if _, deciding := c.nodes[1].log.Load().Epochs(); deciding == 0 {
			t.Error("the log has not passed the handover")
		}
	})
}

func TestBlocksThatAnHeirHelpedToDecideAreTakenByAll(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := withHeirs(t, 4, 0, 0)
		old, down, heir, next := c.nodes[0], c.nodes[3], c.nodes[4], c.nodes[5]
		c.start(c.nodes[:4]...)
		old.order(2, 100)
		c.converge()
		old.stop()
		down.stop()
		c.announced.Add(1)
		heir.start()
		heir.awaitEpoch(1)
		c.converge()
		c.stopAll() // Each begins again from a commit that has the heir's vote.
		c.start(c.nodes[1], c.nodes[2], heir)
		heir.order(2, 100)
		heir.handOver()
		c.converge()
		heir.stop()
		c.nodes[1].stop()
		c.start(down, next)
		next.order(2, 100)
		c.converge()
	})
}

func TestOnlyASeatsOwnHeirVotesForIt(t *testing.T) {
	c := withHeirs(t, 4, 0)
	c.chain.heirs = c.heirs
	forged := func(seat int) bool {
		vote := c.vote(seat, 1, 0, cmtproto.PrevoteType, types.BlockID{})
		vote.Signature = ed25519.Sign(c.nodes[4].key, types.VoteSignBytes(c.chain.id, vote.ToProto()))
		return c.chain.forged(vote)
	}
	if !forged(0) {
		t.Error("a newcomer's vote counts before its handover is known")
	}
	if c.announced.Add(1); forged(0) || !forged(1) {
		t.Error("afterwards it does not count for just its own seat")
	}
}

package consensus

import (
	"bytes"
	"testing"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"
)

func withTxs(txs [][]byte) func(*types.Block) {
	return func(b *types.Block) {
		b.Data = types.Data{Txs: types.ToTxs(txs)}
		b.DataHash = b.Data.Hash()
	}
}

func (c *cluster) signedEntries(height int64, maker, signer int, entries ...[]byte) [][]byte {
	txs, err := SignEntries(c.chain.id, height, maker, c.keys[signer], entries)
	c.check(err)
	return txs
}

func TestNoVoteForABlockThatItsMakerHasNotSigned(t *testing.T) {
	t.Parallel()
	junk := []byte("junk")
	for name, txs := range map[string]func(c *cluster, proposer, other int) [][]byte{
		"no signature":      func(*cluster, int, int) [][]byte { return [][]byte{junk} },
		"in another's name": func(c *cluster, proposer, other int) [][]byte { return c.signedEntries(1, other, proposer, junk) },
		"in nobody's name":  func(c *cluster, proposer, _ int) [][]byte { return c.signedEntries(1, 200, proposer, junk) },
		"of another height": func(c *cluster, _, other int) [][]byte { return c.signedEntries(2, other, other, junk) },
		"with an entry slid in": func(c *cluster, _, other int) [][]byte {
			return append([][]byte{junk}, c.signedEntries(1, other, other, junk)...)
		},
		"junk beside a handover": func(c *cluster, proposer, _ int) [][]byte {
			c.announced.Store(1)
			return c.signedEntries(1, proposer, proposer, handoverEntry(1), junk)
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := withHeirs(t, 4)
			c.rosters = append(c.rosters, c.public)
			proposer, other := c.chain.proposer(1, 0), c.chain.proposer(1, 1)
			c.setDrop(func(*node, *node, []byte) bool { return true })
			c.nodes[proposer].open() // So that it seems alive.
			voter := c.nodes[c.chain.proposer(1, 3)]
			l := voter.open()
			l.Receive(proposer, c.propose(0, "", withTxs(txs(c, proposer, other))).message())
			l.StartVoting()
			if !voter.sent(0, stepPrevote).IsZero() {
				t.Error("an honest node voted for the block")
			}
		})
	}
}

// The header of the block names the first validator, and the second proposes it in the round that decides.
func TestABlockIsLaidToItsMakerWhoeverProposesItAgain(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4)
	var order []int
	for round := range int32(4) {
		order = append(order, c.chain.proposer(1, round))
	}
	maker, repeater, voter := order[2], order[1], c.nodes[order[3]]
	c.setDrop(func(*node, *node, []byte) bool { return true })
	again := c.propose(1, "", withTxs(c.signedEntries(1, maker, maker, []byte("junk"))))
	l := voter.open()
	l.Receive(repeater, again.message())
	l.Receive(repeater, c.votes(1, cmtproto.PrecommitType, again.proposal.BlockID, order[:3]...))
	l.StartVoting()
	for _, from := range []string{"memory", "disk"} {
		if b := voter.read(1); b.Maker != maker || len(b.Entries) != 1 || !bytes.Equal(b.Entries[0], []byte("junk")) {
			t.Errorf("from %s the block is %+v, and its maker is %d", from, b, maker)
		}
		voter.stop()
		voter.open()
	}
}

func TestAProposerLeavesOutWhatDoesNotHoldInTheBlocksEpoch(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4)
	l := c.nodes[0].open()
	good, early := c.entry(100), c.entry(100)
	l.cfg.SignedIn = func(_ uint32, entry []byte) bool { return !bytes.Equal(entry, early) }
	c.check(l.Submit(early, false))
	c.check(l.Submit(good, false))
	if proposed := l.propose(1, maxBlock); len(proposed) != 1 || !bytes.Equal(proposed[0], good) || len(l.pool.all()) != 1 {
		t.Errorf("%d entries are proposed, and %d wait", len(proposed), len(l.pool.all()))
	}
}

func TestOnlyAnEntryThatWasWaitingIsRequeued(t *testing.T) {
	p := newPool(0, 4)
	ours, theirs := [32]byte{1}, [32]byte{2}
	p.add(1, ours, false, []byte("ours"), false)
	for _, key := range [][32]byte{ours, theirs, ours} {
		p.ordered(key)
	}
	p.requeue(ours)
	p.requeue(theirs)
	if waiting := p.all(); len(waiting) != 1 || string(waiting[0]) != "ours" || p.knows(theirs) {
		t.Errorf("the pool has %q", waiting)
	}
}

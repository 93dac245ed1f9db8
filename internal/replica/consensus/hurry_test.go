package consensus

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	cstypes "github.com/cometbft/cometbft/consensus/types"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"
)

// The Byzantine nodes vote for no block as soon as each round begins, so the others give it up without
// two distant honest nodes, whose votes they need. Only a longer wait for votes ends that.
func TestByzantineHasteCannotShutOutDistantNodesForACycle(t *testing.T) {
	t.Parallel()
	for _, oneWay := range []time.Duration{300 * time.Millisecond, time.Second, 2 * time.Second} {
		for _, toAll := range []bool{false, true} {
			t.Run(fmt.Sprint(oneWay, " to all ", toAll), func(t *testing.T) { hurry(t, oneWay, toAll) })
		}
	}
}

func hurry(t *testing.T, oneWay time.Duration, toAll bool) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 7)
		honest, distant := c.nodes[:c.chain.quorum], c.nodes[:c.chain.faults]
		hurried := honest[len(distant):]
		if toAll {
			hurried = honest
		}
		c.hurry(oneWay, distant, honest[len(distant):], hurried, c.nodes[c.chain.quorum:])
	})
}

// hurry has the liars send the hurried nodes their votes for no block. The distant and the near nodes are honest, and any others are down.
func (c *cluster) hurry(oneWay time.Duration, distant, near, hurried, liars []*node) {
	limit, honest := 15*oneWay, slices.Concat(distant, near)
	var byzantine []int
	for _, n := range liars {
		byzantine = append(byzantine, n.index)
	}
	c.setDrop(func(from, to *node, msg []byte) bool {
		if !slices.Contains(honest, from) || !slices.Contains(honest, to) {
			return true
		}
		if !slices.Contains(distant, from) && !slices.Contains(distant, to) {
			return false
		}
		if l, msg := to.log.Load(), bytes.Clone(msg); l != nil {
			time.AfterFunc(oneWay, func() { l.Receive(from.index, msg) })
		}
		return true
	})
	for _, n := range slices.Concat(honest, liars) {
		n.open() // The Byzantine nodes only seem alive.
	}
	entry := c.entry(100)
	for _, n := range honest {
		c.check(n.log.Load().Submit(entry, false))
		n.log.Load().StartVoting()
	}
	began, watched, next := time.Now(), near[0].log.Load(), 0
	for ; watched.Height() == 0; time.Sleep(plotterStep) {
		for ; next <= watched.Status().Round; next++ {
			for _, n := range hurried {
				for _, kind := range []cmtproto.SignedMsgType{cmtproto.PrevoteType, cmtproto.PrecommitType} {
					n.log.Load().Receive(byzantine[0], c.votes(int32(next), kind, types.BlockID{}, byzantine...))
				}
			}
		}
		if time.Since(began) > limit {
			c.Fatalf("nothing is decided after %v, in round %d", limit, next-1)
		}
	}
	c.Logf("decided after %v, in round %d", time.Since(began), next-1)
}

// One node is down, one votes for no block as each round begins, and one honest node is a second away.
// CometBFT numbers the validators in another order than the group numbers its nodes.
func TestPatienceDoesNotDependOnWhichNodeIsDown(t *testing.T) {
	t.Parallel()
	for down := range 7 {
		far := (down + 1) % 7
		t.Run(fmt.Sprint("node ", down), func(t *testing.T) { hurryWithOneDown(t, far, down) })
	}
}

func hurryWithOneDown(t *testing.T, far, down int) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 7)
		others := slices.DeleteFunc(slices.Clone(c.nodes), func(n *node) bool { return n.index == far || n.index == down })
		distant, near := c.nodes[far:far+1], others[:4]
		c.hurry(time.Second, distant, near, near, others[4:])
	})
}

func TestNodesThatAreLateAndThenSilentCostAHeightOnlySoMuch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var p patience
		for height := int64(1); height <= 2; height++ {
			var added time.Duration
			for round := range int32(20) {
				p.began(timeout{Height: height, Round: round, Step: cstypes.RoundStepPrevoteWait})
				if round == 0 && p.lengthen(round, voteTimeout, 1, []int{6}) != voteTimeout {
					t.Error("a height begins with patience")
				}
				p.late[6] = time.Duration(round) * time.Second
				wait := p.lengthen(round, voteTimeout, 1, []int{6})
				time.Sleep(wait)
				added += wait - voteTimeout
			}
			if added != maxPatience {
				t.Errorf("they have added %v", added)
			}
		}
	})
}

package consensus

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	cstypes "github.com/cometbft/cometbft/consensus/types"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"
)

// A script leads three honest nodes through the first height, while nothing that they send arrives.
// It plays the fourth node, which proposes in every fourth round, and hands on the votes that the others have cast.
type script struct {
	*cluster
	scripted int
	// The honest nodes, in the order in which they propose.
	first, second, third *node
}

func newScript(t *testing.T) script {
	c := newCluster(t, 4)
	c.setDrop(func(*node, *node, []byte) bool { return true })
	proposer := func(round int32) *node { return c.nodes[c.chain.proposer(1, round)] }
	for _, n := range c.nodes {
		n.open() // The scripted node only seems alive.
	}
	return script{cluster: c, scripted: proposer(0).index, first: proposer(1), second: proposer(2), third: proposer(3)}
}

// give has a node take some messages one right after the other.
func (s script) give(n *node, messages ...[]byte) {
	l := n.log.Load()
	for _, msg := range messages {
		l.Receive(s.scripted, msg)
	}
	l.StartVoting()
	synctest.Wait()
}

// relay is a message with the votes that some nodes cast at a step, and the scripted node's vote for a block.
func (s script) relay(round int32, kind cmtproto.SignedMsgType, id types.BlockID, from ...*node) []byte {
	ids := map[int]types.BlockID{s.scripted: id}
	for _, n := range from {
		ids[n.index] = n.sent(round, positionOf(&types.Vote{Type: kind}).Step)
	}
	var votes ballot
	for _, index := range s.chain.at(1).nodes {
		if id, voted := ids[index]; voted {
			votes = append(votes, s.vote(index, 1, round, kind, id))
		}
	}
	return encodeVotes(votes...)
}

// failRound ends a round for some nodes, by the votes of two honest nodes and the scripted one's for no block.
func (s script) failRound(round int32, a, b *node, others ...*node) {
	for _, kind := range []cmtproto.SignedMsgType{cmtproto.PrevoteType, cmtproto.PrecommitType} {
		votes := s.relay(round, kind, types.BlockID{}, a, b)
		for _, n := range append(others, a, b) {
			s.give(n, votes)
		}
	}
}

// requireDecision stops the scripted node for good, and lets the others hear each other.
func (s script) requireDecision() {
	s.nodes[s.scripted].stop()
	s.heal()
	for _, n := range []*node{s.first, s.second, s.third} {
		s.eventually("a decision", func() bool { return n.log.Load().Height() > 0 })
	}
}

// splitLocks has the third node lock on a block, and the others on another in round 4. It returns the quorum of that round.
func (s script) splitLocks() (polka []byte) {
	a, b, behind := s.first, s.second, s.third
	early, late := s.propose(0, "early"), s.propose(4, "late")
	s.give(behind, early.message())
	s.give(a, early.message())
	s.give(b)
	s.give(behind, s.relay(0, cmtproto.PrevoteType, early.proposal.BlockID, a, behind))
	if !behind.sent(0, stepPrecommit).Equals(early.proposal.BlockID) {
		s.Fatal("it did not lock")
	}
	b.sent(0, stepPrevote)
	for _, n := range []*node{a, b} {
		s.give(n, late.message())
	}
	for round := range int32(4) {
		s.failRound(round, a, b)
	}
	polka = s.relay(4, cmtproto.PrevoteType, late.proposal.BlockID, a, b)
	s.give(a, polka)
	s.give(b, polka)
	s.failRound(4, a, b)
	return polka
}

// One node locks on a block and is cut off. The others lock on another block in a later round, and one of them then stops.
// The first node has to give up its lock, although it passes the round of that quorum without voting in it. No node is Byzantine.
func TestALockIsReleasedByAQuorumInARoundThatIsSkipped(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s := newScript(t)
		polka := s.splitLocks()
		s.give(s.third, polka, s.relay(5, cmtproto.PrevoteType, types.BlockID{}, s.first, s.second))
		s.requireDecision()
	})
}

// The node restarts before it has released its lock, so that is the first thing that its consensus does.
// The race detector notices if CometBFT may still be starting then, though only at about one start in four.
func TestALockIsReleasedRightAfterARestart(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s := newScript(t)
		s.give(s.third, s.splitLocks())
		s.third.stop()
		path := filepath.Join(s.third.dir, "wal")
		locked, err := os.ReadFile(path)
		s.check(err)
		for range 24 {
			s.third.stop()
			s.check(os.WriteFile(path, locked, 0o600))
			s.third.open()
			s.give(s.third)
		}
		s.requireDecision()
	})
}

// A node is locked in round 1, where another node may have decided. It then learns of a quorum for no block in round 0,
// a quorum for its own block in round 2, and split prevotes in round 3. None of them may release the lock.
func TestOnlyALaterQuorumForSomethingElseReleasesALock(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s := newScript(t)
		n, others, none := s.third, []int{s.scripted, s.first.index, s.second.index}, types.BlockID{}
		proposal := s.propose(1, "first")
		id := proposal.proposal.BlockID
		s.give(n, s.votes(1, cmtproto.PrevoteType, id, others...), proposal.message())
		if !n.sent(1, stepPrecommit).Equals(id) {
			t.Fatal("it did not lock")
		}
		s.give(n, s.votes(3, cmtproto.PrecommitType, none, others...))
		s.give(n, s.votes(0, cmtproto.PrevoteType, none, others...), s.votes(2, cmtproto.PrevoteType, id, others...))
		s.give(n, s.votes(3, cmtproto.PrevoteType, none, others[:2]...), s.votes(3, cmtproto.PrevoteType, id, others[2]))
		s.give(n, s.votes(4, cmtproto.PrecommitType, none, others...), s.propose(5, "second").message())
		if !n.sent(5, stepPrevote).Equals(id) {
			t.Fatal("it gave up its lock")
		}
	})
}

// A Byzantine node completes a quorum's precommits some rounds late, and only at the node that lacks the block.
// That node votes no more. So the others, who have the block, must be sent those precommits.
func TestPrecommitsOfAnOldRoundReachThoseWhoHaveTheBlock(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s := newScript(t)
		blind, a, b := s.first, s.second, s.third
		proposal := s.propose(0, "first")
		id := proposal.proposal.BlockID
		s.give(a, proposal.message())
		s.give(b, proposal.message())
		s.give(blind)
		for round := range int32(4) {
			polka := s.relay(round, cmtproto.PrevoteType, id, a, b)
			for _, n := range []*node{a, b, blind} {
				s.give(n, polka)
			}
			s.failRound(round, a, b, blind)
		}
		s.eventually("the scripted node's next round", func() bool { return blind.log.Load().Status().Round == 4 })
		s.give(blind, s.relay(0, cmtproto.PrecommitType, id, a, b))
		s.requireDecision()
	})
}

// A Byzantine proposer chooses to whom it seems absent, and to whom it sends its proposal late. If that let one node begin
// the next round long before another, the next proposer's block would miss it, at every turn of the group.
func TestAByzantineProposerCannotSpreadTheStartOfTheNextRound(t *testing.T) {
	t.Parallel()
	for name, tc := range map[string]struct {
		round        int32
		absentAtBoth bool // One of the two is then sent its first proposal late.
	}{
		"late at one, in the first turn": {round: 0, absentAtBoth: true},
		"late at one, in a later turn":   {round: 8, absentAtBoth: true},
		"absent at one, in a later turn": {round: 8},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s := newScript(t)
				a, b, none := s.first, s.second, types.BlockID{}
				a.log.Load().peers[s.scripted].following.Store(true)
				if tc.absentAtBoth {
					b.log.Load().peers[s.scripted].following.Store(true)
					s.give(b, s.votes(0, cmtproto.PrevoteType, none, s.scripted))
					s.check(b.log.Load().Submit(s.entry(100), true))
					b.sent(0, stepPrevote)
					s.give(b, s.propose(0, "late").message())
					if b.log.Load().timeouts.trustsAbsence() {
						t.Fatal("the late proposal was not noticed")
					}
				}
				s.give(a, s.votes(tc.round, cmtproto.PrecommitType, none, s.scripted, b.index, s.third.index))
				s.give(b, s.votes(tc.round, cmtproto.PrecommitType, none, s.scripted, a.index, s.third.index))
				hasGoneOn := func(n *node) bool { return n.log.Load().Status().Round > int(tc.round) }
				s.eventually("one of them in the next round", func() bool { return hasGoneOn(a) || hasGoneOn(b) })
				began := time.Now()
				s.eventually("both in the next round", func() bool { return hasGoneOn(a) && hasGoneOn(b) })
				if apart := time.Since(began); apart > voteTimeout/2 {
					t.Errorf("they began it %v apart", apart)
				}
			})
		})
	}
}

// lockOneOfSeven plays two Byzantine nodes of seven through round 0. They complete a quorum of prevotes at one honest node alone,
// which is the last of the group to propose. It returns once the five honest nodes are in round 1, and the two have stopped.
func lockOneOfSeven(t *testing.T) (c *cluster, locked *node) {
	c = newCluster(t, 7)
	c.setDrop(func(*node, *node, []byte) bool { return true })
	var turn []int
	for round := range int32(7) {
		turn = append(turn, c.chain.proposer(1, round))
		c.nodes[turn[round]].open()
	}
	s, none := script{cluster: c, scripted: turn[0]}, types.BlockID{}
	byzantine, blind, shown := turn[:2], turn[2:4], turn[4:]
	locked = c.nodes[turn[6]]
	proposal := s.propose(0, "first")
	id := proposal.proposal.BlockID
	for _, index := range shown {
		s.give(c.nodes[index], proposal.message())
	}
	for _, index := range blind {
		s.give(c.nodes[index])
		c.nodes[index].sent(0, stepPrevote)
	}
	s.give(locked, s.votes(0, cmtproto.PrevoteType, id, slices.Concat(byzantine, shown)...))
	if !locked.sent(0, stepPrecommit).Equals(id) {
		t.Fatal("it did not lock")
	}
	for _, index := range turn[2:6] {
		s.give(c.nodes[index], s.votes(0, cmtproto.PrevoteType, id, shown...), s.votes(0, cmtproto.PrevoteType, none, turn[:4]...))
		c.nodes[index].sent(0, stepPrecommit)
	}
	for _, index := range turn[2:] {
		n := c.nodes[index]
		s.give(n, s.votes(0, cmtproto.PrecommitType, none, turn[:6]...))
		s.eventually("round 1", func() bool { return n.log.Load().Status().Round == 1 })
	}
	for _, index := range byzantine {
		c.nodes[index].stop()
	}
	return c, locked
}

// One node of a bare quorum is locked, and the proposal of its next turn is lost. Every other message arrives at once.
func TestABareQuorumWithOneLockedNodeSoonDecides(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const limit, missedTurn = 20 * time.Second, 6
		c, locked := lockOneOfSeven(t)
		c.setDrop(func(_, _ *node, msg []byte) bool {
			if msg[0] != kindProposal {
				return false
			}
			body, _ := c.chain.decode(msg)
			p, ok := body.(proposed)
			return ok && p.proposal.Round == missedTurn
		})
		l := locked.log.Load()
		for began := time.Now(); l.Height() == 0; time.Sleep(100 * time.Millisecond) {
			if time.Since(began) > limit {
				t.Fatalf("five honest nodes decided nothing in %v, and wait %v for prevotes in round %d",
					limit, l.timeouts.at(cstypes.RoundStepPrevoteWait), l.Status().Round)
			}
		}
	})
}

// None of the locked node's proposals arrives, so another node must offer its block.
func TestAnotherNodeProposesTheBlockOfALoneLock(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c, locked := lockOneOfSeven(t)
		c.setDrop(func(from, _ *node, msg []byte) bool { return from == locked && msg[0] == kindProposal })
		c.eventually("a block", func() bool { return locked.log.Load().Height() > 0 })
	})
}

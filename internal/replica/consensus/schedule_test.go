package consensus

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	cstypes "github.com/cometbft/cometbft/consensus/types"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"
)

var schedules = flag.Int("schedules", 6, "how many random Byzantine schedules to run")

const plotterStep = 5 * time.Millisecond

// A plot is what the Byzantine nodes do in one round of the first height. They never help to decide.
type plot struct {
	shown        []*node   // Who gets the proposal, if it is theirs.
	locker       *node     // Who alone is given a quorum of prevotes, once they can complete one.
	hurried      []*node   // Who is sent their votes for no block.
	waitingSince time.Time // When the locker began its last wait for prevotes.
	done         bool
}

// A plotter plays as many Byzantine nodes as the budget allows. It sees every honest vote at once.
type plotter struct {
	*cluster
	random    *rand.Rand
	byzantine []int
	honest    []*node
	sloth     int     // In so many rounds of four they give nobody a lock.
	plots     []*plot // By round.
}

func (p *plotter) some(count int) (nodes []*node) {
	for _, i := range p.random.Perm(len(p.honest))[:count] {
		nodes = append(nodes, p.honest[i])
	}
	return nodes
}

func (p *plotter) tell(msg []byte, nodes ...*node) {
	for _, n := range nodes {
		n.log.Load().Receive(p.byzantine[0], msg)
	}
}

func (p *plotter) begin(round int32) {
	enough := p.chain.quorum - p.chain.faults
	next := &plot{shown: p.some(enough)}
	next.done = round > 0 && p.random.IntN(4) < p.sloth
	// The node that has just proposed has longest to wait for its turn.
	for back := int32(p.chain.size - p.random.IntN(2)); next.locker == nil; back-- {
		if index := p.chain.proposer(1, round+back); !slices.Contains(p.byzantine, index) {
			next.locker = p.nodes[index]
		}
	}
	if p.random.IntN(3) == 0 {
		next.hurried = p.some(p.random.IntN(len(p.honest) + 1))
	}
	p.plots = append(p.plots, next)
	if slices.Contains(p.byzantine, p.chain.proposer(1, round)) && p.random.IntN(4) > 0 {
		p.tell(p.propose(round, fmt.Sprint("round ", round)).message(), next.shown...)
	}
	others := slices.DeleteFunc(slices.Clone(next.hurried), func(n *node) bool { return n == next.locker })
	p.tell(p.votes(round, cmtproto.PrevoteType, types.BlockID{}, p.byzantine...), others...)
	p.tell(p.votes(round, cmtproto.PrecommitType, types.BlockID{}, p.byzantine...), next.hurried...)
}

// backers returns a block for which enough honest nodes have prevoted in a round, and those nodes.
func (p *plotter) backers(round int32) (id types.BlockID, indexes []int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	byBlock := map[string][]int{}
	for _, n := range p.honest {
		if vote := p.signed[fmt.Sprint(n.index, position{1, round, stepPrevote})]; vote != nil && !vote.BlockID.IsZero() {
			key := vote.BlockID.Key()
			byBlock[key] = append(byBlock[key], n.index)
			if len(byBlock[key])+len(p.byzantine) == p.chain.quorum {
				return vote.BlockID, byBlock[key]
			}
		}
	}
	return id, nil
}

// step returns the latest round.
func (p *plotter) step() int {
	for _, n := range p.honest {
		for len(p.plots) <= n.log.Load().Status().Round {
			p.begin(int32(len(p.plots)))
		}
	}
	for round := max(0, len(p.plots)-3); round < len(p.plots); round++ {
		plot := p.plots[round]
		id, backers := p.backers(int32(round))
		if backers == nil || plot.done {
			continue
		}
		l := plot.locker.log.Load()
		if v := l.view.Load(); v == nil || int(v.round) != round || v.step != cstypes.RoundStepPrevoteWait {
			continue
		}
		if plot.waitingSince.IsZero() {
			plot.waitingSince = time.Now()
		}
		// At the last moment, so that the others cannot learn of it in time.
		if time.Since(plot.waitingSince)+3*plotterStep >= l.timeout(timeout{Height: 1, Round: int32(round), Step: cstypes.RoundStepPrevoteWait}) {
			plot.done = true
			p.tell(p.votes(int32(round), cmtproto.PrevoteType, id, slices.Concat(backers, p.byzantine)...), plot.locker)
		}
	}
	return len(p.plots) - 1
}

// Byzantine nodes keep giving single honest nodes a lock, so that every honest vote is needed. For some rounds each proposal also misses some honest
// nodes. From then on every message arrives, and the Byzantine nodes carry on.
func TestRandomByzantineSchedulesEndWellWithinACycle(t *testing.T) {
	t.Parallel()
	playSchedules(t, 60*time.Second, false)
}

// The same, but every message between honest nodes arrives, with a round trip of 30 ms.
func TestByzantineSchedulesOnATimelyNetworkEndInSeconds(t *testing.T) {
	t.Parallel()
	playSchedules(t, 5*time.Second, true)
}

func playSchedules(t *testing.T, limit time.Duration, timely bool, twists ...func(*plotter)) {
	for seed := range uint64(*schedules) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				random := rand.New(rand.NewPCG(seed, 0))
				p := &plotter{cluster: newCluster(t, []int{7, 7, 4}[seed%3]), random: random, sloth: random.IntN(5)}
				p.delay = []time.Duration{0, 5, 15, 75}[random.IntN(4)] * time.Millisecond
				p.byzantine = random.Perm(p.chain.size)[:p.chain.faults]
				if first := p.chain.proposer(1, 0); timely && !slices.Contains(p.byzantine, first) {
					p.byzantine[0] = first // An honest one would decide at once.
				}
				for _, n := range p.nodes {
					if !slices.Contains(p.byzantine, n.index) {
						p.honest = append(p.honest, n)
					}
				}
				var missed [][]*node // By round.
				for round := range int32(2 + random.IntN(2*p.chain.size)) {
					others := slices.DeleteFunc(p.some(len(p.honest)), func(n *node) bool { return n.index == p.chain.proposer(1, round) })
					missed = append(missed, others[:p.chain.faults])
				}
				if timely {
					p.delay = 15 * time.Millisecond
					missed = nil
				}
				for _, twist := range twists {
					twist(p)
				}
				var lossy atomic.Bool
				lossy.Store(true)
				p.setDrop(func(from, to *node, msg []byte) bool {
					if !slices.Contains(p.honest, from) || !slices.Contains(p.honest, to) {
						return true
					}
					if msg[0] != kindProposal || !lossy.Load() {
						return false
					}
					body, _ := p.chain.decode(msg)
					round := int(body.(proposed).proposal.Round)
					return round < len(missed) && slices.Contains(missed[round], to)
				})
				for _, n := range p.nodes {
					n.open() // The Byzantine nodes only seem alive.
				}
				entry := p.entry(100)
				for _, n := range p.honest {
					p.check(n.log.Load().Submit(entry, false))
					n.log.Load().StartVoting()
				}
				began := time.Now()
				for slices.ContainsFunc(p.honest, func(n *node) bool { return n.log.Load().Height() == 0 }) {
					round := p.step()
					if round >= len(missed) {
						lossy.Store(false)
					}
					if time.Since(began) > limit {
						t.Fatalf("nothing is decided after %v, in round %d, and the last proposal was lost before round %d", limit, round, len(missed))
					}
					time.Sleep(plotterStep)
				}
				t.Logf("decided after %v, in round %d of which %d lossy", time.Since(began), len(p.plots)-1, len(missed))
				for _, n := range p.honest {
					p.record(n, n.read(1))
				}
			})
		})
	}
}

// No block can be decided while proposals are lost. But that must leave no long wait, which a silent proposer could then spend.
func TestABlockFollowsSoonAfterProposalsHaveLongBeenLost(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const liar = 3
		c := withPast(t, 4, 100)
		c.startAll().converge()
		c.setDrop(func(_, _ *node, msg []byte) bool { return msg[0] == kindProposal })
		l := c.nodes[0].log.Load()
		c.check(l.Submit(c.entry(100), true))
		time.Sleep(3 * time.Minute)
		for _, its := range []bool{true, false} {
			for (l.Status().Proposer == liar) == its {
				time.Sleep(time.Second)
			}
		}
		c.setDrop(func(from, _ *node, msg []byte) bool { return from.id == liar && msg[0] != kindStatus })
		began := time.Now()
		if c.nodes[0].order(1, 100); time.Since(began) > 2*maxRemembered {
			t.Errorf("it took %v", time.Since(began))
		}
	})
}

func TestProposalsThatTakeAMinuteAreStillWaitedFor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ts := newTimeouts(4, 1)
		for proposer, want := range []time.Duration{maxRemembered, 2 * time.Minute} {
			ts.began(timeout{Height: 1, Round: int32(1 + proposer), Step: cstypes.RoundStepPropose})
			time.Sleep(time.Minute)
			if ts.proposalArrived(proposer, 1, int32(1+proposer)); ts.worthWaiting() != want {
				t.Errorf("after %d such proposers, one is worth %v", proposer+1, ts.worthWaiting())
			}
		}
	})
}

func TestADayOfLostProposalsLeavesNoWaitOfAMinute(t *testing.T) {
	t.Parallel()
	ts := newTimeouts(7, 2)
	for lost := time.Duration(0); lost < 24*time.Hour; lost += ts.worthWaiting() {
		ts.waitedOut(cstypes.RoundStepPropose)
	}
	// The failed round has a last wait too, which goes by its number.
	if wait := ts.worthWaiting() + stepped(ts.expiries[cstypes.RoundStepPropose]); wait > 30*time.Second {
		t.Errorf("a silent proposer costs %v", wait)
	}
}

package consensus

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/cometbft/cometbft/libs/bits"

	cstypes "github.com/cometbft/cometbft/consensus/types"
)

// maxPatience is the most that patience adds to the waits of one height.
const maxPatience = 15 * time.Second

// patience learns how long the prevotes of distant nodes take. Byzantine nodes that vote for no block as each round
// begins start the wait for prevotes at once, and it would take many rounds to grow long enough by itself.
//
// It goes by how late each node's prevotes have come at this height. Byzantine nodes can be late on purpose and then silent, and
// nothing tells them from distant ones. So it is spent only while late nodes could give a block its quorum, and then it is gone.
type patience struct {
	mu     sync.Mutex
	height int64
	waits  map[int32]prevoteWait // Of the latest rounds.
	late   map[int]time.Duration // By CometBFT's index of the validator.
	spent  time.Duration
	extra  time.Time // When the present wait would have ended without patience, or zero.
}

type prevoteWait struct {
	since time.Time
	voted *bits.BitArray // When it was last looked at.
}

// began notes that the consensus has started to wait at a step.
func (p *patience) began(t timeout) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if !p.extra.IsZero() {
		p.spent += max(time.Since(p.extra), 0)
		p.extra = time.Time{}
	}
	if t.Height != p.height {
		p.height = t.Height
		p.waits = map[int32]prevoteWait{}
		p.late = map[int]time.Duration{}
		p.spent = 0
	}
	if _, noted := p.waits[t.Round]; !noted && t.Step >= cstypes.RoundStepPrevoteWait {
		p.waits[t.Round] = prevoteWait{since: time.Now()}
		maps.DeleteFunc(p.waits, func(round int32, _ prevoteWait) bool { return round+timedRounds <= t.Round })
	}
}

// learn looks for prevotes that have come since it was last called.
func (p *patience) learn(votes *cstypes.HeightVoteSet) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if votes.Height() != p.height {
		return
	}
	for round, w := range p.waits {
		voted := votes.Prevotes(round).BitArray()
		for i := range w.voted.Size() {
			if voted.GetIndex(i) && !w.voted.GetIndex(i) {
				p.late[i] = max(p.late[i], time.Since(w.since))
			}
		}
		p.waits[round] = prevoteWait{since: w.since, voted: voted}
	}
}

// lengthen returns how long to wait in a round for so many more prevotes from these nodes, in place of the usual time.
func (p *patience) lengthen(round int32, usual time.Duration, lacking int, awaited []int) time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	w, waits := p.waits[round]
	if !waits || lacking <= 0 || lacking > len(awaited) {
		return usual
	}
	slices.SortFunc(awaited, func(a, b int) int { return cmp.Compare(p.late[a], p.late[b]) })
	// A vote that was cast without the proposal shows only the way back.
	longer := min(p.late[awaited[lacking-1]]*5/2, usual+maxPatience-p.spent)
	if longer <= usual {
		return usual
	}
	p.extra = w.since.Add(usual)
	return longer
}

// lackingPrevotes returns how many more this round's proposal needs, and the validators, by CometBFT's index, that are alive and have yet to cast theirs.
func (l *Log) lackingPrevotes(t timeout) (lacking int, awaited []int) {
	v := l.view.Load()
	if v == nil || v.height != t.Height || v.round != t.Round || !v.hasBlock() {
		return 0, nil
	}
	lacking = l.chain.quorum
	for i, node := range l.chain.at(t.Height).nodes {
		switch vote := v.votes.Prevotes(t.Round).GetByIndex(int32(i)); {
		case vote == nil && (node == l.cfg.Self || l.cfg.Net.Alive(node)):
			awaited = append(awaited, i)
		case vote != nil && vote.BlockID.Equals(v.proposal.BlockID):
			lacking--
		}
	}
	return lacking, awaited
}

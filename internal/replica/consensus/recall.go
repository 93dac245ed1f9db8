package consensus

import (
	"math/bits"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/cometbft/cometbft/types"

	"korvane.example/korvane/internal/storage/vfs"
)

// A node on an old or empty disk may have voted at the open height, and cannot tell. So at each start it asks its
// peers for the votes that they have had from it, and stands by those. If it was behind, it also leaves
// the heights at which it may have voted to the others, unless they cannot decide them alone.

const (
	// unsureHeights are the open one and the next, which a node may have begun alone.
	unsureHeights = 2
	// standByFor is how long the others get to decide such a height, and recallPatience how long those beyond a quorum get to answer.
	standByFor     = time.Second
	recallPatience = time.Second
	// maxRecalled is how many of a peer's latest votes are kept for it.
	maxRecalled = 64
)

// heardVotes has the latest votes that each member has sent as its own. Only that member verifies them.
type heardVotes struct {
	mu       sync.Mutex
	byMember map[int][]*types.Vote
	readWAL  sync.Once
}

func (h *heardVotes) note(member int, vote *types.Vote) {
	h.mu.Lock()
	defer h.mu.Unlock()
	votes := h.byMember[member]
	if !slices.ContainsFunc(votes, func(v *types.Vote) bool { return positionOf(v) == positionOf(vote) }) {
		h.byMember[member] = append(votes[max(0, len(votes)+1-maxRecalled):], vote)
	}
}

// forget is for a member whose votes may be of another history.
func (h *heardVotes) forget(member int) {
	h.mu.Lock()
	defer h.mu.Unlock()
	delete(h.byMember, member)
}

// serveRecall gives a member its votes for blocks that are not decided here. Some may have come by way of others, or before this node's own restart.
func (l *Log) serveRecall(member int) []byte {
	h := &l.heardVotes
	if v := l.view.Load(); v != nil {
		index := int32(slices.Index(l.chain.at(v.height).nodes, member))
		for round := max(0, v.round-maxRecalled/2); round <= v.round+1; round++ {
			for _, set := range []*types.VoteSet{v.votes.Prevotes(round), v.votes.Precommits(round)} {
				if vote := set.GetByIndex(index); vote != nil {
					h.note(member, vote)
				}
			}
		}
	} else {
		h.readWAL.Do(l.noteVotesInWAL)
	}
	msg, height := []byte{kindRecall}, int64(l.top())
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, vote := range h.byMember[member] {
		if vote.Height > height {
			msg = join(msg, must(vote.ToProto().Marshal()))
		}
	}
	return msg
}

func (l *Log) noteVotesInWAL() {
	data, _ := vfs.ReadFile(filepath.Join(l.cfg.Dir, walFile)) // The engine meets any error in its turn.
	records, _ := recordsAfter(int64(l.top()), data)
	for _, record := range records {
		if vote := voteIn(peek(record)); vote != nil && !l.chain.forged(vote) {
			l.heardVotes.note(l.chain.voter(vote), vote)
		}
	}
}

// A recalledVote is one of this node's, with a bit for each peer that has it.
type recalledVote struct {
	*types.Vote
	holders uint32
}

// recaller is the driver's state for all this.
type recaller struct {
	openedAt   uint64 // The last block at the start.
	unsureUpTo uint64
	guardedAt  time.Time
	waitingAt  uint64 // The height that peers have been deciding since waitingFor.
	waitingFor time.Time
	sure       bool
}

// recall asks each member that has yet to answer, from when it is first heard.
func (d *driver) recall() {
	if d.sure {
		return
	}
	for i := range d.members() {
		if p := &d.known[i]; p.fresh && d.reachable(i) {
			if p.recall == nil {
				p.recall = &inquiry{kind: kindRecall, number: uint64(d.cfg.Self)}
			}
			d.inquire(i, p.recall)
		}
	}
}

func (d *driver) onRecalled(from int, fields [][]byte) {
	recalled := slices.Clone(*d.recalled.Load())
	for _, field := range fields[:min(len(fields), maxRecalled)] {
		votes, err := d.chain.decodeBallot([][]byte{field})
		if err != nil || !d.signer.signed(votes[0]) {
			continue
		}
		i := slices.IndexFunc(recalled, func(r recalledVote) bool { return slices.Equal(r.Signature, votes[0].Signature) })
		if i < 0 {
			i = len(recalled)
			recalled = append(recalled, recalledVote{Vote: votes[0]})
		}
		recalled[i].holders |= 1 << from
	}
	d.recalled.Store(&recalled)
}

// sureOfItsVotes reports whether the node may begin to vote.
func (d *driver) sureOfItsVotes() bool {
	if d.sure || !d.guarded {
		return true
	}
	answered, unheard := 1, 0
	for i, p := range d.members() {
		if p.recall != nil && p.recall.answered {
			answered++
		} else if d.reachable(i) {
			unheard++
		}
	}
	recalled := answered >= d.chain.quorum && (unheard == 0 || time.Since(d.guardedAt) >= recallPatience)
	d.sure = recalled && (d.top() >= d.unsureUpTo || d.needed())
	d.standingBy.Store(recalled && !d.sure)
	return d.sure
}

// needed reports whether the others cannot decide the next block without this node.
func (d *driver) needed() bool {
	voting, next := 0, d.top()+1
	for i, p := range d.members() {
		if !p.status.Voting || !d.reachable(i) {
			continue
		}
		voting++
		if p.status.deciding() && d.waitingAt != next {
			d.waitingAt = next
			d.waitingFor = time.Now()
		}
	}
	return voting < d.chain.quorum || d.waitingAt == next && time.Since(d.waitingFor) >= standByFor
}

// boundTo returns what this node must vote for instead of a vote that it is about to cast, by those that it has recalled.
func (e *engine) boundTo(vote *types.Vote) types.BlockID {
	at, c := positionOf(vote), e.log.chain
	if !at.after(e.log.signer.last) {
		return vote.BlockID // The signer knows better.
	}
	var latest position
	var lock *types.Vote
	for _, r := range *e.log.recalled.Load() {
		then := positionOf(r.Vote)
		if then.Height != at.Height {
			continue
		}
		if then == at {
			// A liar may have a precommit from a lost history, and to cast that again would make peers wait for its block (replayed.go).
			if at.Step == stepPrecommit && bits.OnesCount32(r.holders) <= c.faults && !e.cs.ProposalBlock.HashesTo(r.BlockID.Hash) {
				return types.BlockID{}
			}
			return r.BlockID
		}
		if then.after(latest) {
			latest = then
		}
		if then.Step == stepPrecommit && !r.BlockID.IsZero() && at.after(then) && (lock == nil || r.Round > lock.Round) {
			lock = r.Vote
		}
	}
	switch {
	case at.Step == stepPrecommit && latest.after(at):
		return types.BlockID{} // Its later votes took no account of such a lock.
	// Whoever else has that lock proposes its block within two turns. If nobody does, the block may be lost.
	case at.Step == stepPrevote && lock != nil && int(at.Round-latest.Round) <= 2*c.size && !e.outvoted(lock):
		return lock.BlockID
	}
	return vote.BlockID
}

// outvoted reports whether so many have prevoted otherwise since a precommit that its block cannot have been decided then.
func (e *engine) outvoted(lock *types.Vote) bool {
	for round := lock.Round + 1; round <= e.cs.Round; round++ {
		others := 0
		for i := range int32(e.log.chain.size) {
			if vote := e.cs.Votes.Prevotes(round).GetByIndex(i); vote != nil && !vote.BlockID.Equals(lock.BlockID) {
				others++
			}
		}
		if others > e.log.chain.faults {
			return true
		}
	}
	return false
}

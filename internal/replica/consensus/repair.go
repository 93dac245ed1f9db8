package consensus

import (
	"slices"
	"time"

	"github.com/cometbft/cometbft/types"
)

const (
	repairEvery = 50 * time.Millisecond
	// The same block is sent to a peer again after repeatAfter, and repeatPerByte for each byte. That doubles each time, up to maxDoublings.
	repeatAfter   = 200 * time.Millisecond
	repeatPerByte = 16 * time.Microsecond
)

func (d *driver) announce() {
	d.announcedAt = time.Now()
	for to := range d.known {
		if to != d.cfg.Self {
			d.sendStatus(to)
		}
	}
}

func (d *driver) sendStatus(to int) {
	s := status{Nonce: d.nonce, Echo: d.known[to].status.Nonce, Epoch: d.chain.latest().epoch, Step: stepSound}
	if d.empty.Load() {
		s.Step = stepEmpty
	}
	s.Base, s.Height = d.store.span()
	if v := d.view.Load(); v != nil {
		s.Voting = true
		s.Step = 0
		if uint64(v.height) == s.Height+1 {
			s.Round = v.round
			s.Step = uint8(v.step)
			s.HasBlock = v.hasBlock()
		}
	}
	d.send(to, encodeStatus(s))
}

func (d *driver) onStatus(from int, s status) {
	p := &d.known[from]
	before := p.status
	p.status = s
	p.height = s.Height
	p.heardAt = time.Now()
	d.peers[from].following.Store(!s.Voting)
	if s.Echo == d.nonce {
		p.noteFresh(s)
	}
	if s.Nonce != before.Nonce || !s.Voting || d.engine == nil {
		d.peers[from].excusedUpTo.Store(d.top() + unsureHeights)
	}
	if s.Nonce != before.Nonce {
		p.forgive(false)
		d.sendStatus(from) // It has just started, and its guard is waiting.
	}
	d.offerPeriod(from, before.Epoch)
	stuck := s.Height == before.Height && s.Round == before.Round && s.Step == before.Step
	if !s.Voting || stuck && (s.Height < d.top() || s.deciding()) {
		d.helpUntil = time.Now().Add(helpFor)
	}
	if s.Voting && stuck && !p.astray() && time.Since(p.repairAt) >= repairEvery {
		p.repairAt = time.Now()
		d.repair(from, s)
	}
}

// repair sends a peer that is stuck at our height all that could move it on. It is
// the gossip that Tendermint needs for liveness: what one honest node has seen, the
// others will see too.
func (d *driver) repair(to int, s status) {
	v := d.view.Load()
	if v == nil || uint64(v.height) != s.Height+1 {
		return
	}
	// Beside the rounds that we and it are in, it may need the one that led us here,
	// and those whose prevotes release its lock or justify the proposal. If we have a quorum's
	// precommits and lack their block, we vote no more, so whoever has the block needs those too.
	polka, _ := v.votes.POLInfo()
	rounds := []int32{s.Round, v.round - 1, v.round, polka, v.commitRound}
	if v.proposal != nil {
		rounds = append(rounds, v.proposal.POLRound)
	}
	slices.Sort(rounds)
	for _, round := range slices.Compact(rounds) {
		for _, set := range []*types.VoteSet{v.votes.Prevotes(round), v.votes.Precommits(round)} {
			if votes := bestVotes(set); len(votes) > 0 {
				d.send(to, encodeVotes(votes...))
			}
		}
	}
	if v.hasBlock() && s.Round == v.round && !s.HasBlock && v.parts.HasHeader(v.proposal.BlockID.PartSetHeader) {
		d.repairBlock(to, v)
	}
}

// repairBlock sends a peer a megabyte a second at most, since it may only be slow, and everyone else
// is sending it the same block. A long block first gets the time to arrive from its proposer.
// The peer says that it lacks the block for as long as a copy is queued on its line, so further copies come ever more seldom.
func (d *driver) repairBlock(to int, v *view) {
	p, size := &d.known[to], int(v.parts.ByteSize())
	now := time.Now()
	if at := (position{Height: v.height, Round: v.round}); p.lacking != at {
		p.lacking = at
		p.copyAt = now.Add(transferTime(size))
		p.copies = 0
	}
	if !now.After(p.nextBlockAt) || now.Before(p.copyAt) {
		return
	}
	pause := repeatAfter + time.Duration(min(size, maxPromptMessage))*repeatPerByte
	p.copyAt = now.Add(pause << min(p.copies, maxDoublings))
	p.copies++
	p.nextBlockAt = now.Add(time.Duration(size)*time.Microsecond + transferTime(size))
	d.send(to, encodeProposal(v.proposal, blockBytes(v.parts)))
}

// bestVotes returns a majority alone if there is one, so that it proves itself.
func bestVotes(set *types.VoteSet) (votes []*types.Vote) {
	id, decided := set.TwoThirdsMajority()
	for i := range int32(set.Size()) {
		if vote := set.GetByIndex(i); vote != nil && (!decided || vote.BlockID.Equals(id)) {
			votes = append(votes, vote)
		}
	}
	return votes
}

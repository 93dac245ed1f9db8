package consensus

import (
	"crypto/sha256"
	"math/bits"
	"slices"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"
)

// A node that has a quorum's precommits for a block votes no more, and waits for that block. A vote does not name its parent, so a liar
// could cause that with the precommits of a lost history. So the last precommit of a quorum is withheld from the consensus until
// the block is at hand, and so follows this node's last one, or more signers than could be Byzantine have sent their own.

// A candidate is a block in one round of the present height.
type candidate struct {
	round int32
	id    string
}

// support is what the driver knows of the precommits for a candidate. Each set has a bit for each member.
type support struct {
	given, firsthand uint32
	withheld         []countedVote
}

type countedVote struct {
	*types.Vote
	inMajority bool
}

// give hands a peer's vote to the consensus, now or later.
func (d *driver) give(from int, vote *types.Vote, inMajority bool) {
	if vote.Type != cmtproto.PrecommitType || vote.BlockID.IsZero() {
		d.engine.addVote(vote, inMajority)
		return
	}
	key := candidate{round: vote.Round, id: vote.BlockID.Key()}
	s := d.support[key]
	if s == nil {
		s = new(support)
		d.support[key] = s
	}
	if from == d.chain.voter(vote) {
		s.firsthand |= 1 << from
	}
	// A forgery must not take up the room of a true vote.
	if d.vouched(s) || d.atHand(vote.BlockID) || !d.chain.forged(vote) {
		s.withheld = append(s.withheld, countedVote{Vote: vote, inMajority: inMajority})
	}
	d.giveWithheld(s)
}

func (d *driver) vouched(s *support) bool { return bits.OnesCount32(s.firsthand) > d.chain.faults }

func (d *driver) atHand(id types.BlockID) bool {
	if v := d.view.Load(); v.complete && v.parts.HasHeader(id.PartSetHeader) {
		return true
	}
	for i := range d.known {
		for _, m := range d.known[i].held { // It may be waiting for its round.
			if p, ok := m.body.(proposed); ok && p.proposal.BlockID.Equals(id) {
				var parent [sha256.Size]byte
				copy(parent[:], p.block.LastBlockID.Hash)
				return !d.Differs(uint64(p.block.Height-1), parent)
			}
		}
	}
	return false
}

// giveWithheld is stricter with this node's own precommit, which peers would take as firsthand when it was passed on.
func (d *driver) giveWithheld(s *support) {
	s.withheld = slices.DeleteFunc(s.withheld, func(vote countedVote) bool {
		voter := d.chain.voter(vote.Vote)
		if !d.vouched(s) && (voter == d.cfg.Self || bits.OnesCount32(s.given|1<<voter) >= d.chain.quorum && !d.atHand(vote.BlockID)) {
			return false
		}
		s.given |= 1 << voter
		d.engine.addVote(vote.Vote, vote.inMajority)
		return true
	})
}

// reviewWithheld looks for blocks that have come since their precommits.
func (d *driver) reviewWithheld() {
	for _, s := range d.support {
		d.giveWithheld(s)
	}
}

package consensus

import (
	"crypto/ed25519"
	"slices"
	"time"

	"github.com/cometbft/cometbft/crypto"
	cmted25519 "github.com/cometbft/cometbft/crypto/ed25519"
	"github.com/cometbft/cometbft/types"
)

// A handover is ordered by the validators before it, and the seat's old holder may be gone. So a seat's vote may also be signed by
// an heir, which is any key that has been given the seat since. An heir does that only when the log is stuck without it. If the old holder
// votes too, the seat has voted twice. The fault budget allows for that, since a newcomer counts against it until it is past its handover.

// standInAfter is how long an heir lets one round last before it votes there.
const standInAfter = 5 * time.Second

// A seatKey is a validator's key that also takes its heirs' signatures. CometBFT cannot hash a set of those, and needs none hashed to count votes.
type seatKey struct {
	crypto.PubKey
	chain *chain
	node  int
}

// Type is one that CometBFT has no batch verifier for, so that it calls VerifySignature.
func (k seatKey) Type() string { return "seat of " + k.PubKey.Type() }

func (k seatKey) VerifySignature(message, signature []byte) bool {
	return k.PubKey.VerifySignature(message, signature) || slices.ContainsFunc(k.chain.heirs(k.node, k.Bytes()), func(heir ed25519.PublicKey) bool {
		return cmted25519.PubKey(heir).VerifySignature(message, signature)
	})
}

// seats returns a copy of the set that decides a height, with seatKeys.
func (c *chain) seats(height int64) *types.ValidatorSet {
	set := c.at(height).set.Copy()
	c.admitHeirs(height, set)
	return set
}

// admitHeirs gives seatKeys to a set that decides a height, and is nobody else's.
func (c *chain) admitHeirs(height int64, set *types.ValidatorSet) {
	for i, validator := range set.Validators {
		validator.PubKey = seatKey{PubKey: validator.PubKey, chain: c, node: c.at(height).nodes[i]}
	}
	set.Proposer = set.Validators[0] // CometBFT goes by this one's type of key.
}

// verifySignatures checks all of a commit's. The plain keys are tried first, since they can be verified together.
func (c *chain) verifySignatures(id types.BlockID, height int64, commit *types.Commit) error {
	t := c.at(height)
	err := t.set.VerifyCommit(c.id, id, height, commit)
	for node := 0; err != nil && node < c.size; node++ {
		if len(c.heirs(node, t.keys[node])) > 0 {
			return c.seats(height).VerifyCommit(c.id, id, height, commit)
		}
	}
	return err
}

// voter returns the member in whose name a vote is cast.
func (c *chain) voter(vote *types.Vote) int { return c.at(vote.Height).nodes[vote.ValidatorIndex] }

func (c *chain) forged(vote *types.Vote) bool {
	node := c.voter(vote)
	return vote.Verify(c.id, seatKey{PubKey: cmted25519.PubKey(c.at(vote.Height).keys[node]), chain: c, node: node}) != nil
}

// predecessor returns the key that has this node's seat at the next height, if this node is its heir.
func (l *Log) predecessor() (key ed25519.PublicKey, ok bool) {
	key = l.chain.at(int64(l.top()) + 1).keys[l.cfg.Self]
	return key, slices.ContainsFunc(l.chain.heirs(l.cfg.Self, key), func(heir ed25519.PublicKey) bool { return heir.Equal(l.cfg.Key.Public()) })
}

// reviewStandIn has an heir begin to vote in a round that is stuck. The engine starts again, and so goes through the steps that it has passed in silence.
func (d *driver) reviewStandIn() {
	if d.standsIn.Load() || time.Since(d.atSince) < standInAfter {
		return
	}
	if _, inherits := d.predecessor(); inherits {
		d.cfg.Log.Warn("the log is stuck before this node's handover, so it votes in the old holder's place", "height", d.top()+1)
		d.stopEngine()
		d.standsIn.Store(true)
	}
}

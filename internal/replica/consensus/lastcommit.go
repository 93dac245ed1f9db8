package consensus

import (
	"bytes"

	"github.com/cometbft/cometbft/crypto"
	"github.com/cometbft/cometbft/types"
)

// CometBFT verifies the previous block's votes three times while it decides a block, although it has already counted
// most of them. That is a tenth of a round. So each key with which it checks them remembers the last signature that was good.

// A rememberingKey is a validator's key for one block's votes. Only the consensus goroutine uses it.
type rememberingKey struct {
	crypto.PubKey
	message, signature []byte // nil until one is known to be good
}

// Type is one that CometBFT has no batch verifier for, so that it calls VerifySignature.
func (k *rememberingKey) Type() string { return "remembering " + k.PubKey.Type() }

func (k *rememberingKey) VerifySignature(message, signature []byte) bool {
	if k.signature != nil && bytes.Equal(message, k.message) && bytes.Equal(signature, k.signature) {
		return true
	}
	if !k.PubKey.VerifySignature(message, signature) {
		return false
	}
	k.message = bytes.Clone(message)
	k.signature = bytes.Clone(signature)
	return true
}

// rememberVotes gives the validators of a decided block keys that know the votes by which
// this node decided it. The consensus has verified those. The set must be nobody else's.
func rememberVotes(chainID string, set *types.ValidatorSet, commit *types.Commit) {
	for i, validator := range set.Validators {
		key := &rememberingKey{PubKey: validator.PubKey}
		if vote := commit.Signatures[i]; vote.BlockIDFlag != types.BlockIDFlagAbsent {
			key.message = commit.VoteSignBytes(chainID, int32(i))
			key.signature = vote.Signature
		}
		validator.PubKey = key
	}
	set.Proposer = set.Validators[0] // CometBFT goes by this one's type of key. Who proposed is of no more use.
}

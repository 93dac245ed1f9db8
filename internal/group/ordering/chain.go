package ordering

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"
	cmted25519 "github.com/cometbft/cometbft/crypto/ed25519"
	sm "github.com/cometbft/cometbft/state"
	"github.com/cometbft/cometbft/types"
)

// chain is what never changes about a group.
type chain struct {
	id      string
	genesis sm.State
	set     *types.ValidatorSet
	nodes   []int // CometBFT sorts validators by address. This gives our index for each of its.
	quorum  int
	faults  int
}

func newChain(name string, keys []ed25519.PublicKey) (*chain, error) {
	if len(name) > types.MaxChainIDLen {
		digest := sha256.Sum256([]byte(name))
		name = hex.EncodeToString(digest[:types.MaxChainIDLen/2])
	}
	doc := &types.GenesisDoc{ChainID: name, GenesisTime: voteTime(0), ConsensusParams: types.DefaultConsensusParams()}
	doc.ConsensusParams.Block.MaxBytes = maxBlock
	doc.ConsensusParams.Evidence.MaxBytes = 0
	index := map[string]int{}
	for i, key := range keys {
		if _, repeated := index[string(key)]; repeated || len(key) != ed25519.PublicKeySize {
			return nil, errors.New("validators need distinct Ed25519 keys")
		}
		index[string(key)] = i
		doc.Validators = append(doc.Validators, types.GenesisValidator{PubKey: cmted25519.PubKey(key), Power: 10})
	}
	genesis, err := sm.MakeGenesisState(doc)
	if err != nil {
		return nil, err
	}
	c := &chain{id: name, genesis: genesis, set: genesis.Validators.Copy(), quorum: len(keys)*2/3 + 1}
	c.faults = len(keys) - c.quorum
	for _, v := range c.set.Validators {
		c.nodes = append(c.nodes, index[string(v.PubKey.Bytes())])
	}
	return c, nil
}

// voteTime is the timestamp of every vote at a height. Nobody reads block times,
// and a fixed one means that no clock can stall the group, no proposer can push our
// timestamps out of range, and a vote signed again is the same vote.
func voteTime(height int64) time.Time { return time.UnixMilli(height).UTC() }

// proposer relies on equal powers, under which validators simply take turns.
func (c *chain) proposer(height int64, round int32) int {
	return c.nodes[(height-1+int64(round))%int64(len(c.nodes))]
}

// stateAfter derives CometBFT's state from the last block, so none is stored.
func (c *chain) stateAfter(last *decided) sm.State {
	state := c.genesis.Copy()
	if last == nil {
		return state
	}
	for range (last.block.Height-1)%int64(len(c.nodes)) + 1 {
		state.LastValidators, state.Validators = state.Validators, state.NextValidators
		state.NextValidators = state.NextValidators.CopyIncrementProposerPriority(1)
	}
	state.LastBlockHeight = last.block.Height
	state.LastBlockID = last.commit.BlockID
	state.LastBlockTime = last.block.Time
	state.LastResultsHash = sm.TxResultsHash(emptyResults(len(last.Entries)))
	return state
}

func emptyResults(n int) []*abci.ExecTxResult {
	results, empty := make([]*abci.ExecTxResult, n), new(abci.ExecTxResult)
	for i := range results {
		results[i] = empty
	}
	return results
}

// verifyCommit also checks the addresses, which the signatures do not cover and
// over which CometBFT would panic when it next starts.
func (c *chain) verifyCommit(id types.BlockID, height int64, commit *types.Commit) error {
	if err := c.set.VerifyCommit(c.id, id, height, commit); err != nil {
		return err
	}
	for i, sig := range commit.Signatures {
		if sig.BlockIDFlag != types.BlockIDFlagAbsent && !bytes.Equal(sig.ValidatorAddress, c.set.Validators[i].Address) {
			return errors.New("wrong address in commit")
		}
	}
	return nil
}

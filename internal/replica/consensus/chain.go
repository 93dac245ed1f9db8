package consensus

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"
	cmted25519 "github.com/cometbft/cometbft/crypto/ed25519"
	sm "github.com/cometbft/cometbft/state"
	"github.com/cometbft/cometbft/types"
)

// chain is what does not change about a group from one block to the next.
type chain struct {
	id                   string
	genesis              sm.State
	size, quorum, faults int
	heirs                func(node int, key ed25519.PublicKey) []ed25519.PublicKey // See Config.Heirs.

	periods atomic.Pointer[[]*period] // By epoch. The list only grows.
	adding  sync.Mutex
}

func newChain(name string, keys []ed25519.PublicKey) (*chain, error) {
	if len(name) > types.MaxChainIDLen {
		digest := sha256.Sum256([]byte(name))
		name = hex.EncodeToString(digest[:types.MaxChainIDLen/2])
	}
	doc := &types.GenesisDoc{ChainID: name, GenesisTime: voteTime(0), ConsensusParams: types.DefaultConsensusParams()}
	doc.ConsensusParams.Block.MaxBytes = maxBlock
	doc.ConsensusParams.Evidence.MaxBytes = 0
	first, err := newPeriod(keys)
	if err != nil {
		return nil, err
	}
	for _, key := range keys {
		doc.Validators = append(doc.Validators, types.GenesisValidator{PubKey: cmted25519.PubKey(key), Power: power})
	}
	genesis, err := sm.MakeGenesisState(doc)
	if err != nil {
		return nil, err
	}
	c := &chain{id: name, genesis: genesis, size: len(keys), quorum: len(keys)*2/3 + 1}
	c.heirs = func(int, ed25519.PublicKey) []ed25519.PublicKey { return nil }
	c.faults = c.size - c.quorum
	c.periods.Store(&[]*period{first})
	return c, nil
}

// voteTime is the timestamp of every vote at a height. Nobody reads block times,
// and a fixed one means that no clock can stall the group, no proposer can push our
// timestamps out of range, and a vote signed again is the same vote.
func voteTime(height int64) time.Time { return time.UnixMilli(height).UTC() }

// proposer relies on equal powers, under which validators simply take turns.
func (c *chain) proposer(height int64, round int32) int {
	return c.at(height).nodes[(height-1+int64(round))%int64(c.size)]
}

// stateAfter derives CometBFT's state from the last block and the periods, so none is stored.
func (c *chain) stateAfter(last *decided) sm.State {
	state := c.genesis.Copy()
	if last == nil {
		return state
	}
	height := last.block.Height
	state.LastValidators = c.validators(height)
	state.Validators = c.validators(height + 1)
	state.NextValidators = c.validators(height + 2)
	state.LastBlockHeight = height
	state.AppHash = appHash(c.after(height).epoch)
	state.LastBlockID = last.commit.BlockID
	state.LastBlockTime = last.block.Time
	state.LastResultsHash = sm.TxResultsHash(emptyResults(len(last.block.Txs)))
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
	set := c.at(height).set
	if err := c.verifySignatures(id, height, commit); err != nil {
		return err
	}
	for i, sig := range commit.Signatures {
		if sig.BlockIDFlag != types.BlockIDFlagAbsent && !bytes.Equal(sig.ValidatorAddress, set.Validators[i].Address) {
			return errors.New("wrong address in commit")
		}
	}
	return nil
}

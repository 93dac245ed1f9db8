package consensus

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"strings"

	abci "github.com/cometbft/cometbft/abci/types"
	cmtlog "github.com/cometbft/cometbft/libs/log"
	"github.com/cometbft/cometbft/mempool"
	"github.com/cometbft/cometbft/proxy"
	sm "github.com/cometbft/cometbft/state"
	"github.com/cometbft/cometbft/types"
)

// These types fill the interfaces that CometBFT's consensus and executor expect. Most
// embed a nil interface for the methods that only the rest of a CometBFT node calls.

// cometBlocks is the block store. The consensus only ever asks for the last block.
type cometBlocks struct {
	sm.BlockStore
	log  *Log
	last *decided
}

func (b *cometBlocks) Height() int64 { return int64(b.log.top()) }

func (b *cometBlocks) LoadSeenCommit(int64) *types.Commit { return b.last.commit }

func (b *cometBlocks) LoadBlockMeta(int64) *types.BlockMeta {
	// The header is read for a metric, and for its app hash: a new one makes CometBFT
	// begin the next block at once, which is the last that the old validators decide.
	return &types.BlockMeta{Header: b.last.block.Header}
}

func (b *cometBlocks) SaveBlock(block *types.Block, parts *types.PartSet, commit *types.Commit) {
	b.last = newDecided(block, parts, commit)
	err := b.log.notePeriod(b.last)
	if err == nil {
		err = b.log.store.append(b.last.stored)
	}
	if err != nil {
		b.log.fail(fmt.Errorf("storing block %d: %w", block.Height, err))
		panic(err) // This is the only way to stop the consensus from here.
	}
	b.log.purge(b.last.Entries)
}

// cometStates stores nothing, since chain.stateAfter can derive it all.
type cometStates struct {
	sm.Store
	chain  *chain
	blocks *cometBlocks
}

func (s cometStates) LoadValidators(height int64) (*types.ValidatorSet, error) {
	return s.chain.at(height).set, nil
}

// Save puts a changed set back in plain turns. CometBFT sends a newcomer to the back of
// the queue, by priorities that no header covers and that only a replay could derive.
// It is called after the block has been saved, with a fresh copy of that block's validators.
func (s cometStates) Save(state sm.State) error {
	if height := state.LastBlockHeight + 2; state.LastHeightValidatorsChanged == height {
		inTurn := s.chain.validators(height)
		if !bytes.Equal(inTurn.Hash(), state.NextValidators.Hash()) {
			return fmt.Errorf("the consensus has other validators for height %d than the log", height)
		}
		*state.NextValidators = *inTurn
	}
	s.chain.admitHeirs(state.LastBlockHeight, state.LastValidators)
	rememberVotes(s.chain.id, state.LastValidators, s.blocks.last.commit)
	return nil
}

func (cometStates) SaveFinalizeBlockResponse(int64, *abci.ResponseFinalizeBlock) error { return nil }

// cometMempool is empty, since cometApp fills the blocks.
type cometMempool = mempool.NopMempool

// cometApp proposes what is in the pool, accepts any entries that their maker has signed
// unless it wastes the log, and executes nothing but handovers.
type cometApp struct {
	proxy.AppConnConsensus
	engine *engine
}

func (a cometApp) PrepareProposal(_ context.Context, req *abci.RequestPrepareProposal) (*abci.ResponsePrepareProposal, error) {
	room := min(a.engine.blockRoom(), int(req.MaxTxBytes))
	l := a.engine.log
	txs, err := SignEntries(l.chain.id, req.Height, l.cfg.Self, l.cfg.Key, l.propose(req.Height, room))
	if err != nil {
		l.fail(fmt.Errorf("signing a block: %w", err))
	}
	return &abci.ResponsePrepareProposal{Txs: txs}, nil
}

func (a cometApp) ProcessProposal(_ context.Context, req *abci.RequestProcessProposal) (*abci.ResponseProcessProposal, error) {
	l := a.engine.log
	if l.premature(req.Txs) && !a.engine.backed(req.Hash) || !l.acceptable(req.Height, req.Txs) || l.wasteful(req.Height, req.Txs) && !a.engine.backed(req.Hash) {
		return &abci.ResponseProcessProposal{Status: abci.ResponseProcessProposal_REJECT}, nil
	}
	return &abci.ResponseProcessProposal{Status: abci.ResponseProcessProposal_ACCEPT}, nil
}

func (a cometApp) FinalizeBlock(_ context.Context, req *abci.RequestFinalizeBlock) (*abci.ResponseFinalizeBlock, error) {
	c := a.engine.log.chain
	return &abci.ResponseFinalizeBlock{
		TxResults: emptyResults(len(req.Txs)), ValidatorUpdates: c.updates(req.Height), AppHash: appHash(c.after(req.Height).epoch),
	}, nil
}

func (cometApp) Commit(context.Context) (*abci.ResponseCommit, error) {
	return &abci.ResponseCommit{}, nil
}

// cometLogger turns the failures that CometBFT only logs into fatal ones. Its other
// errors are ones that peers can cause at will, so they are for debugging only.
type cometLogger struct{ log *Log }

func (cometLogger) Debug(string, ...any)        {}
func (cometLogger) Info(string, ...any)         {}
func (c cometLogger) With(...any) cmtlog.Logger { return c }

func (c cometLogger) Error(msg string, keyvals ...any) {
	if strings.HasPrefix(msg, "CONSENSUS FAILURE") || strings.HasPrefix(msg, "error on catchup replay") {
		c.log.fail(fmt.Errorf("%s: %v", msg, keyvals))
	} else if c.log.cfg.Log.Enabled(c.log.ctx, slog.LevelDebug) {
		c.log.cfg.Log.Debug("consensus: "+msg, "detail", fmt.Sprintln(keyvals...))
	}
}

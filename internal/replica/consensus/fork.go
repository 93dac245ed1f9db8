package consensus

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/cometbft/cometbft/types"

	"korvane.example/korvane/internal/storage/disk"
)

// A quorum that has lost its past can decide a second history, whose commits are as good as those of the first.
// So a node takes a block only if it names the node's own last block as its parent. Once it has seen one that does
// not, it also skips pruned blocks only if an honest peer has gone on from its own last one (ancestry.go).

// forkFile is in the log's folder from then on. It holds the height, and the words for the operator.
const forkFile = "fork"

// A concern is something that the operator must be told, unless it passes soon.
type concern struct {
	mu   sync.Mutex
	err  error
	from time.Time
	told bool
}

// set keeps the time at which a concern that goes on was first due.
func (c *concern) set(err error, from time.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.err == nil {
		c.from = from
		c.told = false
	}
	c.err = err
}

func (c *concern) get() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if time.Now().Before(c.from) {
		return nil
	}
	return c.err
}

// tell logs a concern once. Only the driver calls it.
func (c *concern) tell(log *slog.Logger) {
	if err := c.get(); err != nil && !c.told {
		c.told = true
		log.Error("the log cannot go on", "why", err)
	}
}

// Trouble says why this node cannot go on with its group until an operator acts, or returns nil.
func (l *Log) Trouble() error { return errors.Join(l.fork.get(), l.obstacle.get()) }

// follows reports whether a block that is next in turn has this node's last block for its parent. The commit is its own or its parent's.
func (d *driver) follows(from int, block *types.Block, commit *types.Commit) bool {
	height := uint64(block.Height - 1)
	if height == 0 {
		return true
	}
	own, err := d.Hash(height)
	if err != nil {
		return false // It is fetched again first.
	}
	if bytes.Equal(own[:], block.LastBlockID.Hash) {
		return true
	}
	heeded := d.known[from].suspect(height)
	// The addresses in a proposal's last commit have not been checked.
	if d.chain.verifyCommit(commit.BlockID, commit.Height, commit) != nil || d.doubtful(commit) {
		return false
	}
	nodes := d.chain.at(commit.Height).nodes
	for i, sig := range commit.Signatures {
		if p := &d.known[nodes[i]]; sig.BlockIDFlag == types.BlockIDFlagCommit && nodes[i] != d.cfg.Self && !p.agrees {
			heeded = p.suspect(height) || heeded
			d.heardVotes.forget(nodes[i])
		}
	}
	if heeded {
		d.forgetVotes()
	}
	if d.forkedAt == 0 {
		d.noteFork(height, fmt.Sprintf("its group has two histories: its own block %d is %x, and a quorum has signed on top of %x instead. It keeps its own",
			height, own, []byte(block.LastBlockID.Hash)))
	}
	return false
}

func (d *driver) noteFork(height uint64, words string) {
	d.forkedAt = height
	d.fork.set(errors.New(words), time.Time{})
	if err := replaceSynced(filepath.Join(d.cfg.Dir, forkFile), seal(nil, binary.BigEndian.AppendUint64(nil, height), []byte(words))); err != nil {
		d.fail(fmt.Errorf("noting a fork: %w", err))
	}
}

// forgetVotes begins the next height afresh. The fork's votes may have come before its blocks, and a quorum of them would have this node,
// and all to whom it passed them on, wait for ever for a block that does not follow. The signer still knows what it has signed.
func (d *driver) forgetVotes() {
	d.stopEngine()
	height := int64(d.top()) + 1
	if d.signer.mayBeLocked(height) {
		return // Only the WAL has that lock.
	}
	if err := errors.Join(d.signer.fillSkipped(height), d.removeSynced(walFile)); err != nil {
		d.fail(fmt.Errorf("forgetting a fork's votes: %w", err))
	}
}

func (l *Log) loadFork() error {
	data, err := disk.ReadOrSalvage(filepath.Join(l.cfg.Dir, forkFile), l.cfg.Log)
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return err
	}
	if contents, _ := unseal(data); len(contents) > 8 {
		l.forkedAt = binary.BigEndian.Uint64(contents)
		l.fork.set(errors.New(string(contents[8:])), time.Time{})
	}
	return nil
}

// reviewFork forgets a fork once a quorum has gone on with this node's history.
func (d *driver) reviewFork() {
	if d.forkedAt == 0 {
		return
	}
	if d.top() <= d.forkedAt {
		d.fork.tell(d.cfg.Log)
		return
	}
	d.cfg.Log.Info("the group has gone on with this node's history", "from", d.forkedAt)
	d.forkedAt = 0
	d.fork.set(nil, time.Time{})
	if err := d.removeSynced(forkFile); err != nil {
		d.fail(fmt.Errorf("forgetting a fork: %w", err))
	}
}

package consensus

import (
	"bytes"
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/cometbft/cometbft/consensus"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"
)

// A power cut may keep the start and the end of a write, and leave the last height's
// records between them. A precommit from beyond that hole would be sent without its lock.
func TestWALIsNotReadPastAHole(t *testing.T) {
	c := newCluster(t, 4)
	e := &engine{log: c.nodes[0].open()}
	w, err := openWAL(e, 1)
	c.check(err)
	write := func(height int64) (file []byte, from, to int) {
		c.check(w.begin(consensus.EndHeightMessage{Height: height - 1}))
		from = w.unsent.Len()
		c.check(w.Write(consensus.EndHeightMessage{Height: height - 1})) // Any record will do.
		to = w.unsent.Len()
		c.check(w.syncWith(c.vote(0, height, 0, cmtproto.PrecommitType, types.BlockID{})))
		file, err := os.ReadFile(w.path)
		c.check(err)
		return file, from, to
	}
	old, from, to := write(2)
	torn, _, _ := write(2)
	c.check(w.Stop())
	copy(torn[from:to], old[from:to])
	c.check(os.WriteFile(w.path, torn, 0o600))

	w, err = openWAL(e, 1)
	c.check(err)
	defer w.Stop()
	if len(w.replay) > 0 || len(e.log.signer.votes) > 0 {
		t.Errorf("%d records and %d votes were read from beyond the hole", len(w.replay), len(e.log.signer.votes))
	}
}

// The consensus counts its own vote some messages after it signs it. A replay that
// counted it sooner could see a majority before the block, and so not take the lock.
func TestReplayLeavesOutTheSignersCopies(t *testing.T) {
	c := newCluster(t, 4)
	e := &engine{log: c.nodes[0].open()}
	w, err := openWAL(e, 0)
	c.check(err)
	c.check(w.syncWith(c.vote(0, 1, 3, cmtproto.PrevoteType, types.BlockID{})))
	for restart := range 2 {
		c.check(w.Stop())
		e.log.signer.advance(position{}, nil)
		w, err = openWAL(e, 0)
		c.check(err)
		replayed, err := io.ReadAll(&replayer{wal: w})
		c.check(err)
		if len(replayed) > 0 || len(e.log.signer.votes) != 1 {
			t.Errorf("restart %d replays %d bytes, and recalls %d votes", restart, len(replayed), len(e.log.signer.votes))
		}
	}
	c.check(w.Stop())
}

// tearWAL leaves half a record where the next would go.
func (n *node) tearWAL() {
	path := filepath.Join(n.dir, "wal")
	data, err := os.ReadFile(path)
	n.c.check(err)
	rest := data
	for contents, ok := unseal(rest); ok; contents, ok = unseal(rest) {
		rest = rest[sealSize+len(contents):]
	}
	copy(rest, seal(nil, bytes.Repeat([]byte("a torn record"), 2))[:sealSize+13])
	n.c.check(os.WriteFile(path, data, 0o600))
}

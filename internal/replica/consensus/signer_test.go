package consensus

import (
	"bytes"
	"encoding/binary"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
)

func TestTheSignerDoesNotTakeAnUnknownSlotForAnEmptyOne(t *testing.T) {
	c := newCluster(t, 4)
	at := func(p position) []byte { return must(binary.Append(nil, binary.BigEndian, p)) }
	for name, contents := range map[string][]byte{
		"too short":       []byte("new"),
		"an unknown step": at(position{Height: 9, Step: stepPrecommit + 1}),
		"more fields":     append(at(position{Height: 9}), 1, 2),
		"an unknown vote": join(at(position{Height: 9}), []byte("vote")),
	} {
		path, file := filepath.Join(t.TempDir(), signerFile), make([]byte, 2*slotSize)
		copy(file, seal(nil, at(position{Height: 8})))
		copy(file[slotSize:], seal(nil, contents))
		c.check(os.WriteFile(path, file, 0o600))
		if s, err := openSigner(path, c.chain, c.keys[0], slog.Default()); err == nil {
			t.Errorf("%s: it goes on from %+v", name, s.last)
			c.check(s.close())
		}
		if !bytes.Equal(must(os.ReadFile(path)), file) {
			t.Errorf("%s: the file has changed", name)
		}
	}
}

// One damaged slot may be a torn write, whose vote was never sent.
func TestANodeThatHasLostBothSlotsIsEmpty(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := withPast(t, 4, 100)
		n := c.nodes[0]
		for slot := range int64(2) {
			c.flip(filepath.Join(n.dir, signerFile), slot*slotSize+sealSize)
			if empty := n.open().empty.Load(); empty != (slot == 1) {
				t.Errorf("with %d damaged slots, empty is %v", slot+1, empty)
			}
			n.stop()
		}
	})
}

// A power cut can leave a lock in the WAL alone, and a fork must not make the node drop that.
func TestANodeMayBeLockedUnlessItKnowsAllItsVotes(t *testing.T) {
	c := newCluster(t, 4)
	s, err := openSigner(filepath.Join(t.TempDir(), signerFile), c.chain, c.keys[0], slog.Default())
	c.check(err)
	defer s.close()
	if !s.mayBeLocked(1) {
		t.Error("it is sure before it has read its WAL")
	}
	s.recalled = true
	noWAL, id := func() error { return nil }, c.propose(0, "first").proposal.BlockID
	c.check(s.signVote(c.vote(0, 1, 1, cmtproto.PrevoteType, id), noWAL))
	c.check(s.fillSkipped(1))
	if s.mayBeLocked(1) || len(s.votes) != 3 || !s.votes[0].BlockID.IsZero() || !s.votes[1].BlockID.IsZero() || !s.votes[2].BlockID.Equals(id) {
		t.Errorf("after one prevote in round 1 it has %v", s.votes)
	}
	c.check(s.signVote(c.vote(0, 1, 1, cmtproto.PrecommitType, id), noWAL))
	if !s.mayBeLocked(1) || s.mayBeLocked(2) {
		t.Error("a precommit for a block locks its own height, and no other")
	}
}

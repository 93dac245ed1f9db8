package consensus

import (
	"bytes"
	"encoding/binary"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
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

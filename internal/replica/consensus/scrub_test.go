package consensus

import (
	"errors"
	"log/slog"
	"os"
	"testing"
)

func TestAScrubKeepsTheCopyInMemoryOfABlockWhoseFileIsGone(t *testing.T) {
	s, err := openStore(t.TempDir(), provesAll, slog.New(slog.DiscardHandler))
	if err != nil {
		t.Fatal(err)
	}
	defer s.close()
	if err := errors.Join(s.append(stored{Block: Block{Height: 1}, record: []byte("a block")}), os.Remove(s.path(1))); err != nil {
		t.Fatal(err)
	}
	if s.mend(1) == nil {
		t.Error("the block is said to be on the disk")
	}
	if _, err := s.load(1); err != nil {
		t.Errorf("what may be the last copy is gone: %v", err)
	}
}

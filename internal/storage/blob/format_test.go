package blob

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"korvane.example/korvane/internal/storage/disk"
)

// A store that overlooked the file would call its blobs missing, and number a new segment like it.
func TestAStoreWithASegmentInAnUnknownFormatIsNotOpened(t *testing.T) {
	dir := t.TempDir()
	s := open(t, dir)
	put(t, s, sample(1, 100))
	must(t, s.Close())
	must(t, os.WriteFile(filepath.Join(dir, "segments", segment{number: 1}.name()+".v2"), sample(2, 100), 0o600))
	before := files(t, dir, "*/*")
	for _, how := range []func(string) (*Store, error){Open, OpenReadOnly} {
		if _, err := how(dir); !errors.Is(err, disk.ErrUnknownFormat) || !slices.Equal(before, files(t, dir, "*/*")) {
			t.Errorf("opening it gave %v, and left %v", err, files(t, dir, "*/*"))
		}
	}
}

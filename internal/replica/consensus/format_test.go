package consensus

import (
	"bytes"
	"encoding/binary"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"korvane.example/korvane/internal/storage/disk"
)

func TestFilesOfTheLogInAnUnknownFormatAreLeftAsTheyAre(t *testing.T) {
	record := seal(nil, binary.BigEndian.AppendUint64(nil, 1), bytes.Repeat([]byte{0xff}, 40))
	block := filepath.Join("blocks", "00000000000000000001"+segmentSuffix)
	for _, name := range []string{"wal", block, block + ".v2"} {
		c := newCluster(t, 4)
		n := c.nodes[0]
		n.fatal = make(chan error, 1)
		l := n.open()
		path := filepath.Join(l.cfg.Dir, name)
		c.check(disk.WriteFile(path, record))
		_, err := openWAL(&engine{log: l}, 0)
		if name != "wal" {
			c.check(l.Close())
			err = l.load(filepath.Dir(path))
		}
		if found, _ := os.ReadFile(path); !errors.Is(err, disk.ErrUnknownFormat) || !bytes.HasPrefix(found, record) {
			t.Errorf("%s: opening it gave %v", name, err)
		}
	}
}

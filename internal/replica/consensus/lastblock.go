package consensus

import (
	"crypto/sha256"
	"path/filepath"
	"slices"

	"korvane.example/korvane/internal/storage/vfs"
)

// LastBlock returns the last sound block in the folder of a log that is closed, or zeros. It only reads.
func LastBlock(dir string) (height uint64, hash [sha256.Size]byte) {
	s := &store{dir: filepath.Join(dir, "blocks")}
	if _, err := vfs.Stat(s.dir); err != nil {
		return 0, hash
	}
	firsts, _ := listSegments(s.dir) // What cannot be read is no copy of anything.
	for _, first := range slices.Backward(firsts) {
		data, _ := vfs.ReadFile(s.path(first))
		for next := first; ; next++ {
			record, _ := unsealBlock(data, next)
			found, ok := hashIn(record)
			if !ok {
				break
			}
			height = next
			hash = found
			data = data[sealSize+8+len(record):]
		}
		if height > 0 {
			break
		}
	}
	return height, hash
}

package consensus

import (
	"fmt"

	"korvane.example/korvane/internal/storage/disk"
)

// checkFormat fails if the first or the last block has a good checksum and does not decode. It would otherwise count as damaged, and be replaced.
func (s *store) checkFormat() error {
	base, last := s.span()
	for _, height := range []uint64{base, last} {
		b, err := s.load(height)
		if err != nil {
			continue // Whoever needs the block meets that again.
		}
		if _, err := decodeRecord(height, b.record); err != nil {
			return disk.UnknownFormat(fmt.Sprintf("block %d in %s", height, s.dir))
		}
	}
	return nil
}

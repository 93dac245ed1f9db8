package consensus

import (
	"errors"
	"fmt"

	"korvane.example/korvane/internal/storage/disk"
)

// checkFormat fails if the first or the last block has a good checksum and does not decode. It would otherwise count as damaged, and be replaced.
func (s *store) checkFormat() error {
	base, last := s.span()
	for _, height := range []uint64{base, last} {
		_, undecoded := s.block(height)
		if _, err := s.load(height); err == nil && errors.Is(undecoded, errDamaged) {
			return disk.UnknownFormat(fmt.Sprintf("block %d in %s", height, s.dir))
		}
	}
	return nil
}

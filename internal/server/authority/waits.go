package authority

import (
	"errors"
	"io/fs"
	"log/slog"
	"slices"
	"time"

	"korvane.example/korvane/internal/storage/disk"
)

// A waited says for how much service the cycles up to one have waited.
type waited struct {
	upTo   uint64
	served time.Duration
}

// of returns what that counts for a cycle.
func (w waited) of(cycle uint64) time.Duration {
	if cycle > w.upTo {
		return 0
	}
	return w.served
}

// waits has the latest wait of each kind. An authority keeps them in a file, or restarts could renew a wait for ever. To lose it only lengthens one.
type waits struct{ funding, cut waited }

func readWaits(path string, log *slog.Logger) (waits, error) {
	data, err := disk.ReadOrSalvage(path, log)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return waits{}, err
	}
	var numbers []uint64
	for part := range slices.Chunk(data, len(disk.EncodeNumber(0))) {
		n, sound, err := disk.DecodeNumber(path, part)
		if !sound {
			return waits{}, err
		}
		numbers = append(numbers, n)
	}
	if len(numbers) != 4 {
		return waits{}, nil
	}
	return waits{funding: waited{upTo: numbers[0], served: time.Duration(numbers[1])}, cut: waited{upTo: numbers[2], served: time.Duration(numbers[3])}}, nil
}

func (w waits) write(path string) error {
	return disk.WriteParts(path, [][]byte{
		disk.EncodeNumber(w.funding.upTo), disk.EncodeNumber(uint64(w.funding.served)), disk.EncodeNumber(w.cut.upTo), disk.EncodeNumber(uint64(w.cut.served)),
	})
}

package authority

import (
	"log/slog"
	"time"

	"korvane.example/korvane/internal/base/wire"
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
	return readChecked(path, log, func(r *wire.Reader) waits {
		return waits{
			funding: readWaited(r),
			cut:     readWaited(r),
		}
	})
}

func readWaited(r *wire.Reader) waited {
	return waited{
		upTo:   r.Uint(),
		served: time.Duration(r.Int()),
	}
}

func (w waited) append(b []byte) []byte {
	return wire.AppendInt(wire.AppendUint(b, w.upTo), int64(w.served))
}

func (w waits) write(path string) error {
	return disk.WriteFile(path, withChecksum(w.cut.append(w.funding.append(nil))))
}

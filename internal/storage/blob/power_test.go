package blob

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"syscall"
	"testing"

	"korvane.example/korvane/internal/lab/simdisk"
)

// Each life of the store ends at a drawn operation, perhaps after a failed sync or on a full disk, and sometimes with the power.
func TestWhatPutReturnedOutlivesAnySeriesOfCrashes(t *testing.T) {
	for seed := range uint64(150) {
		random := rand.New(rand.NewPCG(seed, 0))
		d := simdisk.New(random)
		var saved [][]byte
		for life := range 16 {
			dir := fmt.Sprintf("/simulated/%d-%d", seed, life)
			t.Cleanup(d.Mount(dir))
			var next atomic.Pointer[simdisk.Disk]
			old, crash := d, d.AfterKill
			if random.IntN(2) == 0 {
				crash = d.AfterPowerCut
			}
			d.SetRoom(-1)
			switch fault, at := random.IntN(4), 1+random.IntN(50); fault {
			case 0:
				d.Before(at, func() { old.FailSyncs(1) })
			case 1:
				d.Before(at, func() { old.SetRoom(0) })
			case 2:
				d.Before(at, func() { next.Store(crash()) })
			}
			if s, err := Open(dir + "/blobs"); err == nil {
				for _, data := range saved {
					// A store whose merge has just failed says so, and may find less.
					if _, err := s.Get(sha256.Sum256(data)); err != nil && s.Err() == nil {
						t.Fatalf("seed %d: life %d lacks a blob of %d bytes", seed, life, len(data))
					}
				}
				for range random.IntN(6) {
					id := random.IntN(40) // So a blob is often put again.
					data := sample(id, 1+id*311)
					if _, err := s.Put(data); err == nil && next.Load() == nil {
						saved = append(saved, data)
					}
					if random.IntN(3) == 0 {
						s.Divide()
					}
				}
				next.CompareAndSwap(nil, crash())
				_ = s.Close() // Its disk is no longer the one that counts.
			} else if !errors.Is(err, syscall.EIO) && !errors.Is(err, syscall.ENOSPC) {
				t.Fatalf("seed %d: life %d: %v", seed, life, err)
			}
			next.CompareAndSwap(nil, crash())
			d = next.Load()
		}
	}
}

package blob

import (
	"encoding/binary"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

// fresh returns a function that puts a blob never put before.
func fresh(b *testing.B, s *Store, size int, serial *atomic.Uint64) func() {
	data := sample(0, size)
	return func() {
		binary.BigEndian.PutUint64(data, serial.Add(1))
		if _, err := s.Put(data); err != nil {
			b.Error(err)
		}
	}
}

// BenchmarkSmallPut shows how much other writers to one store delay a batch.
func BenchmarkSmallPut(b *testing.B) {
	for _, others := range []struct {
		name        string
		count, size int
	}{{"alone", 0, 0}, {"beside 32 more", 32, 4 << 10}, {"beside volumes", 1, 16 << 20}} {
		b.Run(others.name, func(b *testing.B) {
			s := open(b, b.TempDir())
			defer s.Close()
			var serial atomic.Uint64
			var stop atomic.Bool
			var wg sync.WaitGroup
			for range others.count {
				wg.Go(func() {
					for put := fresh(b, s, others.size, &serial); !stop.Load(); {
						put()
					}
				})
			}
			var took []time.Duration
			put := fresh(b, s, 4<<10, &serial)
			for b.Loop() {
				start := time.Now()
				put()
				took = append(took, time.Since(start))
			}
			b.ReportMetric(float64(serial.Load()-uint64(b.N))/b.Elapsed().Seconds(), "others/s")
			stop.Store(true)
			wg.Wait()
			slices.Sort(took)
			for unit, rank := range map[string]int{"p50-ms": b.N / 2, "p99-ms": b.N * 99 / 100, "worst-ms": b.N - 1} {
				b.ReportMetric(took[rank].Seconds()*1000, unit)
			}
		})
	}
}

// BenchmarkOpen opens a store of a million 1 KB blobs.
func BenchmarkOpen(b *testing.B) {
	dir := b.TempDir()
	s := open(b, dir)
	for i := range 1000 {
		put(b, s, samples(i*1000, 1000, 1000)...)
	}
	must(b, s.Close())
	b.Run("intact", func(b *testing.B) {
		for b.Loop() {
			must(b, open(b, dir).Close())
		}
	})
	b.Run("index lost", func(b *testing.B) {
		for b.Loop() {
			must(b, os.RemoveAll(filepath.Join(dir, "index")))
			must(b, open(b, dir).Close())
		}
	})
}

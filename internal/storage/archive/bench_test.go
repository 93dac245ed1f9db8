package archive

import (
	"encoding/binary"
	"flag"
	"syscall"
	"testing"
	"time"
)

var dayKeys = flag.Int("keys", 11_500_000, "obligations in a benchmark's day")

// identity returns a key shaped like an obligation's: a prefix, the date, a
// buyer and a seller among 600 members, and a trade id.
func identity(dst []byte, i int) []byte {
	h := uint64(i) * 0x9e3779b97f4a7c15
	h = (h ^ h>>31) * 0xbf58476d1ce4e5b9
	dst = append(dst[:0], 'i', 0, 0, 0x51, 0x57)
	dst = binary.BigEndian.AppendUint32(dst, uint32(h>>40%600))
	dst = binary.BigEndian.AppendUint32(dst, uint32(h>>16%600))
	return binary.BigEndian.AppendUint64(append(dst, "trade-"...), uint64(i))
}

func cpuTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	must(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// takeInADay looks up and puts each identity, sealing every 10 MB.
func takeInADay(b *testing.B, a *history, sealed func(*Sealed)) {
	key, value := []byte(nil), make([]byte, 18)
	for i := range *dayKeys {
		key = identity(key, i)
		if _, ok := a.Get(key); ok {
			b.Fatal("found a new key")
		}
		a.Put(key, value)
		if a.OpenSize() >= 10<<20 || i == *dayKeys-1 {
			sealed(a.Seal())
		}
	}
}

func reportGets(b *testing.B, a *history) {
	const gets = 200_000
	var key []byte
	for unit, first := range map[string]int{"ns/hit": 0, "ns/miss": *dayKeys} {
		start := time.Now()
		for i := range gets {
			key = identity(key, first+i*(*dayKeys/gets))
			if _, ok := a.Get(key); ok != (first == 0) {
				b.Fatal("wrong answer")
			}
		}
		b.ReportMetric(float64(time.Since(start))/gets, unit)
	}
}

// BenchmarkDay counts all the CPU that a day's identities cost: lookups, puts,
// sealing, indexing, merging and garbage collection.
func BenchmarkDay(b *testing.B) {
	for b.Loop() {
		dir := b.TempDir()
		a, start := open(b, dir), cpuTime(b)
		takeInADay(b, a, func(s *Sealed) {
			a.save(b, s, 1, 0)
			a.blobs.Clear()
		})
		b.ReportMetric(float64(cpuTime(b)-start)/float64(*dayKeys), "cpu-ns/key")
		must(b, a.Close())
		opened := time.Now()
		a.reopen(b, a.fatal)
		b.ReportMetric(time.Since(opened).Seconds()*1000, "open-ms")
		reportGets(b, a)
		must(b, a.Close())
	}
}

// BenchmarkWiped indexes a day's volumes in an empty archive.
func BenchmarkWiped(b *testing.B) {
	a := open(b, b.TempDir())
	takeInADay(b, a, func(s *Sealed) { a.save(b, s, 1, 0) })
	for b.Loop() {
		must(b, a.Close())
		a.dir = b.TempDir()
		a.reopen(b, a.fatal)
	}
	reportGets(b, a)
	must(b, a.Close())
}

func BenchmarkTinyVolumes(b *testing.B) {
	a := open(b, b.TempDir())
	defer a.Close()
	for i := 0; b.Loop(); i++ {
		a.Put(identity(nil, i), nil)
		a.save(b, a.Seal(), 1, 0)
	}
}

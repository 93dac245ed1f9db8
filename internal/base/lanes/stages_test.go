package lanes

import (
	"math/rand/v2"
	"testing"
	"time"
)

// least also reports the quickest run, which a busy host disturbs least, in nanoseconds for each of the n things that f does.
func least(b *testing.B, name string, n int, f func()) {
	b.Run(name, func(b *testing.B) {
		quickest := time.Hour
		for b.Loop() {
			start := time.Now()
			f()
			quickest = min(quickest, time.Since(start))
		}
		b.ReportMetric(float64(quickest)/float64(n), "least-ns/each")
	})
}

// BenchmarkStages times the kernels on eight lanes, and the stages of a batch of 1,024 signatures by 250 keys.
func BenchmarkStages(b *testing.B) {
	for path := AVX2; path <= Best(); path++ {
		b.Run(path.String(), func(b *testing.B) {
			v := NewVerifier(path)
			all := v.specimens(rand.New(rand.NewPCG(1, 2)), 1024, 250, func(int) int64 { return 0 })
			check := func(n int) func() { return func() { v.addAll(all[:n]); v.Check() } }
			least(b, "square", 100*stride, func() { v.squareAll(&v.a[0], &v.a[0], stride, 100) })
			least(b, "lone square", 100, func() { v.squareAll(&v.a[0], &v.a[0], 1, 100) })
			least(b, "double", 100, func() { v.double(&v.total, 100) })
			least(b, "key", 1, func() { v.NewKey(all[0].key.encoded) })
			least(b, "table", 1, func() { v.fillTable(make([]multiple, 8), &all[0].key.halves[0]) })
			least(b, "1 signature", 1, check(1))
			least(b, "5 signatures", 5, check(5))
			least(b, "most singles", mostSingles, check(mostSingles))
			least(b, "least sum", mostSingles+1, check(mostSingles+1))
			least(b, "batch", len(all), check(len(all)))
			v.addAll(all)
			v.weigh(v.rows)
			v.sum(v.rows)
			least(b, "decoding", len(all), func() { v.rows, v.decoded = v.rows[:0], 0; v.addAll(all) })
			least(b, "sum", len(all), func() { v.weigh(v.rows); v.sum(v.rows) })
			least(b, "buckets", len(all), func() { v.multiply(v.adder.terms[:len(all)], v.adder.terms[len(all):]) })
		})
	}
}

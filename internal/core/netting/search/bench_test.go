package search

import (
	"testing"

	"korvane.example/korvane/protocol"
)

// benchmark times Open and Fit together, and reports the share of value kept.
func benchmark(b *testing.B, m market, rule Rule) {
	// Fit asks in order, so a list keeps the cost of a map out of the figure.
	var funds []int64
	for _, l := range Open(m.due).Outflows() {
		funds = append(funds, m.funds[l.Account])
	}
	var fit Fit
	b.ReportAllocs()
	for b.Loop() {
		asked := 0
		fit = Open(m.due).fitFunds(rule, func(protocol.Account) int64 {
			asked++
			return funds[asked-1]
		})
	}
	b.ReportMetric(m.percentKept(fit), "%kept")
}

func BenchmarkByObligation(b *testing.B) {
	for _, shape := range shapes {
		b.Run(shape.name+"/even", func(b *testing.B) { benchmark(b, generate(evenTier, shape.short, 1), ByObligation) })
		b.Run(shape.name+"/lots", func(b *testing.B) { benchmark(b, generate(lotsTier, shape.short, 1), ByObligation) })
	}
}

func BenchmarkByMember(b *testing.B) {
	for _, shape := range shapes {
		b.Run(shape.name, func(b *testing.B) { benchmark(b, generate(evenTier, shape.short, 1), ByMember) })
	}
}

// BenchmarkMarketTier needs several gigabytes and some minutes for its largest size.
func BenchmarkMarketTier(b *testing.B) {
	for _, size := range []struct {
		name        string
		obligations int
	}{{"4M", 4_000_000}, {"30M", 30_000_000}} {
		for _, shape := range shapes {
			b.Run(size.name+"/"+shape.name, func(b *testing.B) {
				benchmark(b, generate(tier{6000, 100_000, size.obligations, 1.3, true}, shape.short, 1), ByObligation)
			})
		}
	}
}

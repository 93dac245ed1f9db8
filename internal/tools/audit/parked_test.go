package audit_test

import (
	"fmt"
	"testing"

	"korvane.example/korvane/internal/lab/sim/cast"
	"korvane.example/korvane/internal/lab/sim/story"
	"korvane.example/korvane/protocol"
)

// BenchmarkWaitingTrades audits 200 idle cycles, through which some forward trades wait. Its time should be that of their signatures.
func BenchmarkWaitingTrades(b *testing.B) {
	for _, cycles := range []int{1, 200} {
		b.Run(fmt.Sprint(cycles, " cycles"), func(b *testing.B) {
			w := story.New(b)
			for range 50 {
				var forwards []protocol.Obligation
				for range 1000 {
					forwards = append(forwards, w.NewDatedTrade(protocol.Timing{SettlementDate: cast.Today.AddDays(20)}, "ada", "bob", "GILT", 1, 1))
				}
				w.Submit(forwards...)
			}
			for range cycles {
				w.Settle()
			}
			e := exportOf(b, w)
			for b.Loop() {
				story.Want(b, "what is open", e.mustPass().Figures.Open, uint64(50_000))
			}
		})
	}
}

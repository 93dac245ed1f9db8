//go:build long

package council

import (
	"fmt"
	"syscall"
	"testing"
	"time"

	"korvane.example/korvane/internal/core/netting"
	"korvane.example/korvane/protocol"
)

// processorTime returns how much the process has used. Unlike the time that passes, it does not count what other programs take.
func processorTime(t testing.TB) time.Duration {
	var usage syscall.Rusage
	if err := syscall.Getrusage(syscall.RUSAGE_SELF, &usage); err != nil {
		t.Fatal(err)
	}
	return time.Duration(usage.Utime.Nano())
}

// tallyOf returns so many obligations of the default market, of which three quarters are carried, and how the default rules fit them.
func (trades trading) tallyOf(count int) (*netting.Tally, netting.Request) {
	const securities = 3000
	rows := netting.NewTally(netting.DefaultLimits(), nil)
	for cycle := range uint64(3) {
		rows.AddCarried(trades.rows(cycle, count/4, securities))
	}
	rows.Add(trades.rows(3, count/4, securities))
	return rows, requestUnder((*cycleRules)(defaultNetwork()), trades.funds(count, securities))
}

func (trades trading) open(rows *netting.Tally) netting.Book {
	var marks []netting.Urgency
	for position := 0; trades.urgent && position < rows.Len(); position++ {
		marks = append(marks, netting.Urgency{Position: uint32(position), By: parties[position%len(parties)]})
	}
	return rows.Open(nil).WithUrgent(marks)
}

var parties = [...]protocol.Party{protocol.BuyerParty, protocol.SellerParty, protocol.BothParties}

// BenchmarkSlowestBooks times a draft and three attempts, at each size up to which netting works in one way, and at the largest
// that the default rules allow two members, or all. A cycle has at most one draft's time left at its cut-off, and then three attempts. Give it -benchtime 1x and -v.
func BenchmarkSlowestBooks(b *testing.B) {
	limits := netting.DefaultLimits()
	for _, trades := range allTradings() {
		for _, count := range []int{limits.Crowded - 100, limits.Contested - 100, measuredPairBook, int(fullestBook(defaultNetwork()))} {
			b.Run(fmt.Sprintf("%s/%dM", trades.name, count/1e6), func(b *testing.B) {
				rows, request := trades.tallyOf(count)
				measure := func(name string, work func() netting.Fit) netting.Fit {
					began, used := time.Now(), processorTime(b)
					fit := work()
					b.Logf("%s: %.0f s, %.0f of processor, %dM steps, %d excluded, %d named, %.4g lost", name, time.Since(began).Seconds(), (processorTime(b) - used).Seconds(), fit.Steps/1e6, len(fit.Excluded), len(fit.Spenders), float64(fit.Lost.Capped()))
					return fit
				}
				if count > limits.Contested { // A smaller book's draft is much like an attempt.
					measure("draft", func() netting.Fit { return rows.Draft(nil, request, calendarMembers) })
				}
				book := trades.open(rows)
				var steps uint64
				for attempt := range rounds {
					request.Thrifty = request.Thrifty || book.Costly(steps, int(attempt))
					fit := measure(fmt.Sprint("attempt ", attempt+1), func() netting.Fit { return book.Fit(request) })
					steps += uint64(fit.Steps)
				}
				b.ReportMetric(0, "ns/op")
			})
		}
	}
}

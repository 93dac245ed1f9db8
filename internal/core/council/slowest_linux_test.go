//go:build long

package council

import (
	"fmt"
	"slices"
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
	return rows, requestUnder(defaultNetwork(), trades.funds(count, securities))
}

func (trades trading) open(rows *netting.Tally) netting.Book {
	var marks []netting.Urgency
	for position := 0; trades.urgent && position < rows.Len(); position++ {
		marks = append(marks, netting.Urgency{Position: uint32(position), By: parties[position%len(parties)]})
	}
	return rows.Open(nil).WithUrgent(marks)
}

var parties = [...]protocol.Party{protocol.BuyerParty, protocol.SellerParty, protocol.BothParties}

// BenchmarkSlowestBooks times a draft and a later attempt, at each size up to which netting works in one way, and at the largest
// that the default rules allow two members, or all. A cycle has at most one draft's time left at its cut-off, and then three attempts. Give it -benchtime 1x.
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
				book := trades.open(rows)
				for attempt := range rounds {
					fit := measure(fmt.Sprint("attempt ", attempt+1), func() netting.Fit { return book.Fit(request) })
					request.Last = book.ChoiceOf(&fit)
					request.Funds = afterWithdrawals(request.Funds)
				}
				b.ReportMetric(0, "ns/op")
			})
		}
	}
}

// afterWithdrawals returns some funds once every tenth member has taken out a tenth of its cash.
func afterWithdrawals(funds netting.Funds) netting.Funds {
	if len(funds) == 0 {
		return funds
	}
	funds = slices.Clone(funds)
	funds[protocol.Cash] = slices.Clone(funds[protocol.Cash])
	for i := 0; i < len(funds[protocol.Cash]); i += 10 {
		funds[protocol.Cash][i].Amount -= funds[protocol.Cash][i].Amount / 10
	}
	return funds
}

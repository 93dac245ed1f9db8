//go:build long

package faults

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"korvane.example/korvane/client"
	"korvane.example/korvane/internal/lab/localnet"
	"korvane.example/korvane/protocol"
)

// settleAfterMinting mints at least so many accounts between two receipts. It returns the cycle
// that first meets them all, and how long that took from its first attempt to its commit.
func settleAfterMinting(t testing.TB, accounts int, relays bool) (cycle client.Cycle, took time.Duration) {
	w := spread(2, 3000)
	w.CycleMs *= int64(1 + accounts/1_000_000) // so that the cycles that are overdue do not grow with the minting
	outsiders := accounts/len(w.Securities) + 1
	// No cycle closes while the accounts are minted, so each million of them is given a minute.
	timeout := 2*hung + time.Duration(accounts/1_000_000)*time.Minute
	tellPatiently(t, w, timeout, func(g *protocol.Genesis, o *localnet.Options) {
		addOutsiders(g, outsiders)
		o.Relays = relays
	}, func(s *story) {
		// Three slow clocks put off every balance check and cut-off, and so every receipt.
		s.setClocks(-30*time.Minute, authorities[:3]...)
		for i := range outsiders {
			for isins := range slices.Chunk(w.Securities, protocol.MaxPostings) {
				mint := protocol.Transaction{Ledger: protocol.TitleNet, Kind: protocol.Mint, ID: fmt.Sprint(i, " ", isins[0])}
				for _, isin := range isins {
					mint.Postings = append(mint.Postings, protocol.Posting{Member: outsider(i), Asset: isin, Amount: 1 << 20})
				}
				if result := s.issue(mint); !result.Applied() {
					s.failf("a mint was refused: %s", result.Reason)
				}
			}
		}
		first := s.closed() + 1
		// A balance check that came just before the first cut would have the council fit the cycle to figures from before
		// the minting. No authority votes for one while so many cuts are overdue.
		const overdue = 32
		s.sleep(time.Until(s.Network.Cutoff(first + overdue)))
		s.setClocks(0, authorities[0])
		s.await("the first cut", func() bool { return s.closed() >= first })
		began := time.Now()
		s.awaitCycle(first)
		took = time.Since(began)
		cycle = s.cycle(first)
		s.setClocks(0, authorities[1:3]...)
		s.settles()
	})
	return cycle, took
}

func TestACycleSettlesWhenItsReceiptTakesTwoPages(t *testing.T) {
	t.Parallel()
	cycle, _ := settleAfterMinting(t, protocol.PageAccounts+1, true)
	for i, attempt := range cycle.Attempts {
		if attempt.Cause != "" && attempt.Cause != "deadline" {
			t.Errorf("everybody could pay, and attempt %d was aborted for a %s", i+1, attempt.Cause)
		}
	}
}

var mintedAccounts = flag.Int("accounts", 11_000_000, "accounts that BenchmarkFirstReceipt mints")

// BenchmarkFirstReceipt times a cycle that has to wait for every page of a newly loaded market, with no balance check before it.
func BenchmarkFirstReceipt(b *testing.B) {
	cycle, took := settleAfterMinting(b, *mintedAccounts, false)
	b.ReportMetric(took.Seconds(), "finality-s")
	b.ReportMetric(float64(len(cycle.Attempts)), "attempts")
}

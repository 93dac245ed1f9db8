package replica

import (
	"log/slog"
	"testing"
	"time"

	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/internal/lab/sim/cast"
	"korvane.example/korvane/protocol"
)

// A watchedLog notes what an orderer asks of it.
type watchedLog struct {
	ownLog
	entries int
	held    bool
}

func (l *watchedLog) Hold(held bool) { l.held = held }

func (l *watchedLog) Submit([]byte, bool) error {
	l.entries++
	return nil
}

// closingsAt returns an authority's inbox of closing balances, and a function by which a whole ledger tells it some.
func closingsAt(t *testing.T) (in *ClosingInbox, log *watchedLog, tell func(ledger protocol.Group, version uint64, balances int)) {
	c := cast.New()
	log = &watchedLog{}
	attester := lonely(t, c).attester
	in = &ClosingInbox{attester: attester, orderer: &Orderer{log: log, logger: slog.New(slog.DiscardHandler)}}
	attester.closings = in
	return in, log, func(ledger protocol.Group, version uint64, balances int) {
		var closing protocol.Closing
		for member := range protocol.Member(balances) {
			closing.Balances = append(closing.Balances, protocol.Leg{Account: protocol.AccountOf(member, protocol.Cash), Amount: 1 << 62})
		}
		items := [][]byte{closing.Append(nil)}
		claim := protocol.TreeOf(items).Claim(protocol.Slot{Kind: protocol.ClosingBalances, Stream: uint16(ledger), Number: version})
		for signer := range ledger.Size() {
			attester.onShare(int(ledger.Node(signer)), machine.Entry{Attestation: c.Attest(claim, signer), Items: items}.Encode())
		}
	}
}

func received(number uint64) func(protocol.Group) uint64 {
	return func(protocol.Group) uint64 { return number }
}

func TestReplayedClosingBalancesNeitherEndTheHoldNorTakeAPlace(t *testing.T) {
	in, log, tell := closingsAt(t)
	cut := protocol.Slot{Kind: protocol.Cut, Number: 2}
	in.Expect(2, received(1))
	in.HoldForCut(time.Hour, cut)
	in.orderer.arrived(cut)
	for _, ledger := range protocol.Ledgers {
		tell(ledger, 1, 1)
	}
	if !log.held || log.entries > 0 {
		t.Errorf("held is %v, and the log has %d entries", log.held, log.entries)
	}
}

func TestFewClosingBalancesReachTheLog(t *testing.T) {
	in, log, tell := closingsAt(t)
	tell(protocol.ReserveLedger, 1, 1) // No cut is near.
	in.Expect(1, received(0))
	tell(protocol.ReserveLedger, 2, 0)
	tell(protocol.ReserveLedger, 3, protocol.MaxClosingAccounts+1)
	if log.entries > 0 {
		t.Fatalf("the log was given %d that are unasked for, empty or too long", log.entries)
	}
	for version := range uint64(3 * protocol.MaxClosings) {
		tell(protocol.ReserveLedger, 10+version, 1)
	}
	if log.entries != protocol.MaxClosings {
		t.Errorf("the log was given %d", log.entries)
	}
}

func TestTheCutWaitsForBothLedgersClosingBalances(t *testing.T) {
	in, log, tell := closingsAt(t)
	cut := protocol.Slot{Kind: protocol.Cut, Number: 1}
	in.Expect(1, received(0))
	tell(protocol.TitleNet, 1, 0) // This ledger's clock is ahead.
	in.HoldForCut(time.Hour, cut)
	in.orderer.arrived(cut)
	if !log.held {
		t.Fatal("the hold ended before the cash ledger was heard")
	}
	tell(protocol.ReserveLedger, 1, 1)
	if log.held || log.entries != 1 {
		t.Errorf("after both were heard, held is %v and the log has %d entries", log.held, log.entries)
	}
}

func TestOnlyTheExpectedCutHoldsTheLogAndOnlyOnce(t *testing.T) {
	in, log, _ := closingsAt(t)
	o, c := in.orderer, cast.New()
	cut := func(cycle uint64) protocol.Slot { return protocol.Slot{Kind: protocol.Cut, Number: cycle} }
	holds := func(cycle uint64) bool {
		defer o.arrived(nettingSlot)
		o.cutOrdered(machine.Entry{Attestation: c.Attest(protocol.Claim{Slot: cut(cycle)}, 0)}.Encode())
		return log.held
	}
	o.HoldAfterCut(cut(2), time.Hour)
	if old, due, again := holds(1), holds(2), holds(2); old || !due || again {
		t.Errorf("the log is held after an old cut: %v, the due one: %v, and its copy: %v", old, due, again)
	}
}

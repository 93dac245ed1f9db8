package council_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"korvane.example/korvane/internal/core/council/outcome"
	"korvane.example/korvane/internal/lab/sim/cast"
	"korvane.example/korvane/internal/lab/sim/story"
	"korvane.example/korvane/protocol"
)

var weeksSeeds = flag.Uint64("seeds", 4, "how many histories TestWeeksOfDatesAmendmentsAndRestarts plays")

// weeks is a random history that spans many midnights, where a run of the simulator has one.
type weeks struct {
	*story.World
	*rand.Rand
	t      *testing.T
	trades []protocol.Obligation
	ended  map[int]outcome.Status // by index in trades
}

func (w *weeks) trade() {
	today := w.Today()
	var timing protocol.Timing
	if w.IntN(3) > 0 {
		timing.SettlementDate = today.AddDays(w.IntN(9))
	}
	if w.IntN(3) == 0 {
		timing.LastDay = max(today, timing.SettlementDate).AddDays(w.IntN(3))
	}
	first := w.IntN(3)
	buyer, seller, isin := cast.Members[first], cast.Members[(first+1+w.IntN(2))%3], cast.Securities[w.IntN(2)]
	o, send := w.NewDatedTrade(timing, buyer, seller, isin, 1+w.Uint64N(5), 1+w.Uint64N(50)), w.Submit
	if w.IntN(2) == 0 {
		o = w.NewVenueTrade(xams, buyer, seller, isin, o.Quantity, o.Cash)
		o.TradeDate = today
		o.Timing = timing
		send = w.SubmitBundle
	}
	if send(o)[0].Reason == protocol.OK {
		w.trades = append(w.trades, o)
	}
}

// amend enacts one of the changes, if the network allows any.
func (w *weeks) amend(changes ...protocol.Change) {
	for _, change := range changes {
		if w.Council.Network().Allows(w.Motion(change)) == nil {
			w.Enact(change)
			return
		}
	}
}

func (w *weeks) repair() {
	open := w.Council.Closed() + 1
	earlier := w.Council.Network().Cutoff(open).Add(-time.Duration(1+w.IntN(30)) * time.Hour)
	if m := w.Motion(protocol.RepairSchedule{Cycle: open, CutoffMS: earlier.UnixMilli()}); open > 1 && w.Council.Network().Allows(m) == nil {
		w.Approve(m, 0, 1, 2, 3, 4)
	}
}

func (w *weeks) act() {
	member := cast.Members[w.IntN(3)]
	switch n := w.IntN(100); {
	case n < 45:
		w.trade()
	case n < 50 && len(w.trades) > 0:
		w.Submit(w.Obligation(w.trades[w.IntN(len(w.trades))].Cancellation()))
	case n < 56:
		w.Deposit(member, cast.Securities[w.IntN(2)], 4)
		w.Deposit(member, protocol.CashName, 30)
	case n < 60:
		w.Give(w.NextMandate(member, xams, 100+w.Uint64N(400), 500+w.Uint64N(3000)))
	case n < 62:
		w.amend(protocol.Reinstate{Member: "cyd"}, protocol.ReinstateVenue{Venue: xams}, protocol.Resume{},
			[]protocol.Change{protocol.Suspend{Member: "cyd"}, protocol.SuspendVenue{Venue: xams}, protocol.Halt{}}[w.IntN(3)])
	case n < 64:
		w.amend([]protocol.Change{protocol.SetDatedLimit{Obligations: 2 + w.Int64N(20)}, protocol.SetFailDays{Days: w.IntN(4)}}[w.IntN(2)])
	case n < 66:
		w.repair()
	case n < 74:
		w.Cut()
	case n < 82:
		w.Exchange()
	case n < 84:
		if _, _, undecided := w.Council.Undecided(); undecided {
			w.Expire()
		}
	default:
		w.Settle()
		w.check()
	}
}

// check follows a cut, so the open cycle has no trades. It returns how many trades have no outcome.
func (w *weeks) check() (open int) {
	net, cash, face := w.Council.Network(), map[string]uint64{}, map[string]uint64{}
	var queued []int
	for i, o := range w.trades {
		status := w.Status(o)
		if before, ended := w.ended[i]; ended && before != status {
			w.t.Fatalf("trade %d ended as %+v, and is now %+v", i, before, status)
		}
		if status.State == outcome.Settled && net.Day(status.Cycle) < o.SettlementDate {
			w.t.Fatalf("trade %d has settled early", i)
		}
		if status.Final() {
			w.ended[i] = status
			continue
		}
		open++
		if o.Venue != "" && status.Queued() {
			queued = append(queued, i)
		} else if o.Venue != "" {
			cash[o.Buyer] += o.Cash
			cash[o.Seller] += o.Cash
			face[o.Seller] += o.Quantity * net.FaceValue(o.ISIN)
		}
	}
	if w.Council.Settled() == w.Council.Closed() {
		limits := func(name string) protocol.Limits {
			member, _ := net.Member(name)
			return w.Council.Governance().Mandates().Of(1, member).Limits
		}
		for _, i := range queued { // The last commit has given room to those that fit, oldest first.
			o := w.trades[i]
			sold := face[o.Seller] + o.Quantity*net.FaceValue(o.ISIN)
			if cash[o.Buyer]+o.Cash <= limits(o.Buyer).Cash && cash[o.Seller]+o.Cash <= limits(o.Seller).Cash && sold <= limits(o.Seller).Face {
				cash[o.Buyer] += o.Cash
				cash[o.Seller] += o.Cash
				face[o.Seller] = sold
			}
		}
		exposures, _ := w.Council.NewTally().Outlook().Finish(net, w.Council.MandateLog(), w.Height(protocol.Council))
		for member, name := range cast.Members {
			got, _ := exposures.Open(1, protocol.Member(member))
			story.Want(w.t, "the cash that is open under the mandate of "+name, got, cash[name])
		}
	}
	return open
}

func (w *weeks) play(version int) {
	w.World = exchange(w.t, fourADay, func(g *protocol.Genesis) { g.Shards, g.Version = 1+w.IntN(2), version })
	for range 300 {
		w.act()
	}
	w.amend(protocol.Resume{})
	for range 4 * 20 {
		w.Settle()
		if w.check() == 0 {
			return
		}
	}
	w.t.Fatal("some trades have no outcome after twenty more days")
}

// The world also checks that a restart before any block changes nothing.
func TestWeeksOfDatesAmendmentsAndRestarts(t *testing.T) {
	for seed := range *weeksSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			for version := 2; version <= protocol.Version; version++ {
				w := weeks{Rand: rand.New(rand.NewPCG(seed, 0)), t: t, ended: map[int]outcome.Status{}}
				w.play(version)
			}
		})
	}
}

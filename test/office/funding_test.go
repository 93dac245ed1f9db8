//go:build long

package office

import (
	"errors"
	"testing"
	"time"

	"korvane.example/korvane/client"
	"korvane.example/korvane/protocol"
)

// oneScarceUnit returns an obligation for one unit of the scarce security, which either party may hold.
func (m *market) oneScarceUnit(id string, buyer, seller *client.Handle) protocol.Obligation {
	o := protocol.Obligation{
		Identity: protocol.Identity{TradeDate: m.today, Buyer: buyer.Name(), Seller: seller.Name(), TradeID: id},
		Terms:    protocol.Terms{ISIN: scarce, Quantity: 1, Cash: 10},
	}
	o.MayHold = true
	m.must(errors.Join(buyer.SignObligation(&o), seller.SignObligation(&o)))
	return o
}

// awaitCutOf waits until the council has closed a cycle, by having a small trade of others acknowledged for a later one.
func (m *market) awaitCutOf(cycle uint64) {
	for ; m.ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
		o := protocol.Obligation{
			Identity: protocol.Identity{TradeDate: m.today, Buyer: "ada", Seller: "bob", TradeID: time.Now().Format(time.RFC3339Nano)},
			Terms:    protocol.Terms{ISIN: plentiful, Quantity: 1, Cash: 1},
		}
		m.must(errors.Join(m.ada.SignObligation(&o), m.bob.SignObligation(&o)))
		if m.submit(m.ada, o) > cycle {
			return
		}
	}
	m.must(m.ctx.Err())
}

// depositWhatIsAskedFor mints all that a funding read says the member needs if every counterparty performs.
func (m *market) depositWhatIsAskedFor(h *client.Handle) {
	needs, _ := m.funding(h)
	m.Logf("%s's needs: %v", h.Name(), needs)
	for _, need := range needs {
		if need.Short.Sign() > 0 {
			m.transact(protocol.Mint, "asked for "+need.Asset, nil, h.Name(), need.Asset, need.Short.Uint64())
		}
	}
}

// resumeAndExpectSettled ends a halt, and requires the obligation to have settled by the cycle.
func (m *market) resumeAndExpectSettled(by *client.Handle, o protocol.Obligation, cycle uint64) {
	m.Helper()
	m.must(m.Enact(m.ctx, m.client, protocol.Resume{}))
	m.await(cycle)
	for ; m.ctx.Err() == nil; time.Sleep(50 * time.Millisecond) {
		statuses, err := by.Status(m.ctx, o.Identity)
		m.must(err)
		switch s := statuses[0]; {
		case s.State == client.Settled:
			return
		case s.State == client.Rejected || s.Cycle >= cycle:
			m.Fatalf("%s deposited all that the funding read asked for, and every counterparty performed, but %q is %v in cycle %d: %+v", by.Name(), o.TradeID, s.State, s.Cycle, s.Shortfall)
		}
	}
	m.must(m.ctx.Err())
}

// A hold applies only from the cycle in its acknowledgement (H3). A cycle that was cut before it still settles the trade, so that must be funded (B3).
func TestFundingCountsAHeldTradeThatAnEarlierCycleWillStillTry(t *testing.T) {
	m := open(t, 0)
	m.transact(protocol.Mint, "one unit", nil, "bob", scarce, 1)
	m.must(m.Enact(m.ctx, m.client, protocol.Halt{}))
	heldTooLate, wanted := m.oneScarceUnit("held too late", m.ada, m.bob), m.oneScarceUnit("wanted", m.ada, m.bob)
	m.awaitCutOf(m.submit(m.bob, heldTooLate))
	_, err := m.bob.Hold(m.ctx, heldTooLate.Identity)
	m.must(err)
	last := m.submit(m.bob, wanted)

	m.depositWhatIsAskedFor(m.bob)
	m.resumeAndExpectSettled(m.bob, wanted, last)
}

// Cycles that wait are settled one by one. What comes in with a later one cannot fund an earlier one, whose obligations run out of carries (B3).
func TestFundingDoesNotNetAWaitingCycleAgainstALaterOne(t *testing.T) {
	m := open(t, 0)
	m.transact(protocol.Mint, "one unit", nil, "cyd", scarce, 1)
	m.transact(protocol.Mint, "some cash", nil, "bob", cash, 100)
	m.must(m.Enact(m.ctx, m.client, protocol.SetCarry{Cycles: 3}, protocol.Halt{}))
	sale := m.oneScarceUnit("sale", m.ada, m.bob)
	m.awaitCutOf(m.submit(m.bob, sale) + 3)
	last := m.submit(m.bob, m.oneScarceUnit("purchase", m.bob, m.cyd))

	m.depositWhatIsAskedFor(m.bob)
	m.resumeAndExpectSettled(m.bob, sale, last)
}

// A suspension rejects all that is unsettled, in the cycles that wait as well. So nothing will come in from a suspended member.
func TestFundingCountsOnNothingFromAMemberWhoWasSuspendedInAHalt(t *testing.T) {
	m := open(t, 0)
	m.transact(protocol.Mint, "one unit", nil, "cyd", scarce, 1)
	m.transact(protocol.Mint, "some cash", nil, "bob", cash, 100)
	m.must(m.Enact(m.ctx, m.client, protocol.Halt{}))
	m.submit(m.bob, m.oneScarceUnit("purchase", m.bob, m.cyd))
	sale := m.oneScarceUnit("sale", m.ada, m.bob)
	last := m.submit(m.bob, sale)
	m.must(m.Enact(m.ctx, m.client, protocol.Suspend{Member: "cyd"}))

	m.depositWhatIsAskedFor(m.bob)
	m.resumeAndExpectSettled(m.bob, sale, last)
}

// What was saved before a bar is rejected even if the bar is lifted in time. What is saved afterwards counts in full.
func TestFundingTellsWhatWasSavedBeforeALiftedBarFromWhatWasSavedAfter(t *testing.T) {
	m := open(t, 0)
	m.must(m.Enact(m.ctx, m.client, protocol.Halt{}))
	m.submit(m.bob, m.oneScarceUnit("before", m.bob, m.cyd))
	m.must(m.Enact(m.ctx, m.client, protocol.Suspend{Member: "cyd"}))
	m.must(m.Enact(m.ctx, m.client, protocol.Reinstate{Member: "cyd"}))
	m.submit(m.bob, m.oneScarceUnit("after", m.bob, m.cyd))
	wantIn := func(want int64) {
		t.Helper()
		f, err := m.bob.Funding(m.ctx, nil)
		m.must(err)
		if need := f.Needs[len(f.Needs)-1]; need.Asset != scarce || need.In.Int64() != want {
			t.Errorf("funding counts on %v of %s, want %d of %s", need.In, need.Asset, want, scarce)
		}
	}
	wantIn(1)
	m.must(m.Enact(m.ctx, m.client, protocol.Delist{ISIN: scarce}))
	wantIn(0)
}

// overMandate saves a venue's trade in which Bob buys a unit from Cyd for 10, though his mandate is for 5.
func (m *market) overMandate(venue *client.Handle) protocol.Obligation {
	o := m.venueTrade("over the mandate", scarce, 10)
	o.Buyer = "bob"
	o.Seller = "cyd"
	bundle, err := venue.SignBundle([]protocol.Obligation{o})
	m.must(err)
	answers, err := m.bob.SubmitBundle(m.ctx, bundle, []protocol.Obligation{o}) // Bob's read then counts it.
	m.must(err)
	m.want("the venue's trade is saved", answers[0].Saved(), "true")
	return o
}

// haltWithMandates gives Cyd two units and Bob some cash, and halts settlement. Each may have one dated obligation open.
func (m *market) haltWithMandates() (venue *client.Handle) {
	venue = m.admitVenue(100)
	m.mandate(m.bob, 5, protocol.NoLimit)
	m.mandate(m.cyd, protocol.NoLimit, protocol.NoLimit)
	m.transact(protocol.Mint, "two units", nil, "cyd", scarce, 2)
	m.transact(protocol.Mint, "some cash", nil, "bob", cash, 100)
	m.must(m.Enact(m.ctx, m.client, protocol.SetDatedLimit{Obligations: 1}, protocol.Halt{}))
	return venue
}

// Cyd can deliver, but Bob's own limits will have both his purchases rejected. What he is asked for must be enough for his sale.
func TestFundingCountsOnNoPurchaseThatIsOverTheMembersOwnLimits(t *testing.T) {
	m := openAt(t, protocol.FirstVersion, 0, 2) // Later versions acknowledge no dated trade that is over a limit.
	venue := m.haltWithMandates()
	dated := func(id string, buyer, seller *client.Handle, isin string, day protocol.Date) protocol.Obligation {
		o := m.oneScarceUnit(id, buyer, seller)
		o.ISIN = isin
		o.SettlementDate = day
		m.must(errors.Join(buyer.SignObligation(&o), seller.SignObligation(&o)))
		return o
	}
	m.awaitCutOf(m.submit(m.bob, dated("takes the only place", m.ada, m.bob, plentiful, m.today.AddDays(3))))
	overLimit := dated("over the limit", m.bob, m.cyd, scarce, m.today)
	m.submit(m.bob, overLimit)
	overMandate := m.overMandate(venue)
	sale := m.oneScarceUnit("sale", m.ada, m.bob)
	last := m.submit(m.bob, sale)

	needs, _ := m.funding(m.bob)
	need := needs[len(needs)-1]
	m.want("what comes in, what is short, and the worst", []any{need.Asset, need.In, need.Short, need.Worst}, "["+scarce+" 0 1 1]")
	m.want("what would be short if the purchase were admitted", need.ShortIfAdmitted, "0")
	m.transact(protocol.Mint, "what is short", nil, "bob", scarce, need.Short.Uint64())
	m.resumeAndExpectSettled(m.bob, sale, last)
	m.want("the dated purchase", m.reach(m.bob, overLimit, client.Rejected).Reason, "DATED_LIMIT")
	m.want("the venue's trade", m.reach(m.bob, overMandate, client.Rejected).Reason, "OVER_MANDATE")
}

// fundAndSell has Bob sell a unit that he does not have. He must be asked for it, though he has bought one, and that must be enough.
func (m *market) fundAndSell() {
	m.Helper()
	sale := m.oneScarceUnit("sale", m.ada, m.bob)
	last := m.submit(m.bob, sale)
	needs, _ := m.funding(m.bob)
	need := needs[len(needs)-1]
	m.want("what comes in, and what is short", []any{need.Asset, need.In, need.Short}, "["+scarce+" 0 1]")
	m.transact(protocol.Mint, "what is short", nil, "bob", scarce, need.Short.Uint64())
	m.resumeAndExpectSettled(m.bob, sale, last)
}

// It gets its room only from a commit, and by the limit that is in force then.
func TestFundingCountsOnNoPurchaseThatWaitsForRoom(t *testing.T) {
	m := open(t, 0)
	purchase := m.overMandate(m.haltWithMandates())
	m.mandate(m.bob, 100, protocol.NoLimit)

	m.fundAndSell()
	m.reach(m.bob, purchase, client.Settled)
}

// In version 2 a trade is judged by the mandate at its place in the log, so a higher limit does not bring it back.
func TestFundingCountsOnNoPurchaseThatWasOverAMandateWhenItWasSaved(t *testing.T) {
	m := openAt(t, 2, 0, 2)
	purchase := m.overMandate(m.haltWithMandates())
	m.mandate(m.bob, 100, protocol.NoLimit)

	m.fundAndSell()
	m.want("the purchase", m.reach(m.bob, purchase, client.Rejected).Reason, "OVER_MANDATE")
}

// From version 3, it takes the end of the mandate to keep a higher limit from bringing it back.
func TestFundingCountsOnNoPurchaseThatWasOverAMandateWhichHasEnded(t *testing.T) {
	m := open(t, 0)
	purchase := m.overMandate(m.haltWithMandates())
	_, err := m.bob.RevokeMandate(m.ctx, exchange)
	m.must(err)
	m.mandate(m.bob, 100, protocol.NoLimit)

	m.fundAndSell()
	m.want("the purchase", m.reach(m.bob, purchase, client.Rejected).Reason, "OVER_MANDATE")
}

// Bob is far from his own limit. But he and Cyd have each had their portion of a total that is full.
func TestFundingCountsOnNoPurchaseThatATotalHasNoRoomFor(t *testing.T) {
	m := openAt(t, protocol.FirstVersion, 1, 2) // The council's process must ask its worker how far the shards have come.
	m.transact(protocol.Mint, "one unit", nil, "cyd", scarce, 1)
	m.transact(protocol.Mint, "some cash", nil, "bob", cash, 100)
	m.must(m.Enact(m.ctx, m.client, protocol.SetTotal{Total: protocol.DatedTotal, Count: 2}, protocol.Halt{}))
	dated := func(id string, day protocol.Date) protocol.Obligation {
		o := m.oneScarceUnit(id, m.bob, m.cyd)
		o.SettlementDate = day
		m.must(errors.Join(m.bob.SignObligation(&o), m.cyd.SignObligation(&o)))
		return o
	}
	m.submit(m.bob, dated("fills the total", m.today.AddDays(3)))
	purchase := dated("has no room", m.today)
	m.submit(m.bob, purchase)

	m.fundAndSell()
	m.want("the purchase", m.reach(m.bob, purchase, client.Rejected).Reason, "DATED_LIMIT")
}

// buyForLaterInAHalt saves a dated purchase of Bob's, which stays new because no cycle settles.
func (m *market) buyForLaterInAHalt() {
	m.Helper()
	m.must(m.Enact(m.ctx, m.client, protocol.Halt{}))
	o := m.oneScarceUnit("purchase", m.bob, m.cyd)
	o.SettlementDate = m.today.AddDays(3)
	m.must(errors.Join(m.bob.SignObligation(&o), m.cyd.SignObligation(&o)))
	m.submit(m.bob, o)
}

// wantThePurchaseFunded reads Bob's funding, which must ask him for the price of that purchase.
func (m *market) wantThePurchaseFunded() {
	m.Helper()
	f, err := m.bob.Funding(m.ctx, nil)
	m.must(err)
	m.want("the later dates", len(f.Later), "1")
	need := f.Later[0].Needs[0]
	m.want("what goes out, and what is short", []any{need.Asset, need.Out, need.Short}, "["+cash+" 10 10]")
}

// An authority asks each of its shards twice in the member's name. A member may have only 32 such calls under way.
func TestFundingIsAnsweredHoweverManyShardsThereAre(t *testing.T) {
	m := openWithShards(t, 0, 17)
	m.buyForLaterInAHalt()
	m.wantThePurchaseFunded()
}

// Each shard keeps five holders or more, so the service goes on (promise 21). But only four authorities have both shards.
func TestFundingIsAnsweredWhileThreeAuthoritiesEachLackAWorker(t *testing.T) {
	m := open(t, 2)
	m.buyForLaterInAHalt()
	m.killAWorkerAtThreeAuthorities()
	m.wantThePurchaseFunded()
}

// killAWorkerAtThreeAuthorities leaves one shard with five holders, and the other with six.
func (m *market) killAWorkerAtThreeAuthorities() {
	m.Helper()
	for seat := range 3 {
		worker, err := m.Process(m.Processes(protocol.Council.Node(seat))[1+seat%2])
		m.must(err)
		m.must(worker.Kill())
	}
}

//go:build long

package office

import (
	"fmt"
	"iter"
	"testing"
	"time"

	"korvane.example/korvane/client"
	"korvane.example/korvane/internal/lab/localnet"
	"korvane.example/korvane/protocol"
)

// side returns ada's or bob's side of a trade in which ada buys one unit from bob.
func (m *market) side(tradeID, reference, isin string, cents uint64) protocol.Obligation {
	return protocol.Obligation{
		Identity: protocol.Identity{TradeDate: m.today, Buyer: "ada", Seller: "bob", TradeID: tradeID},
		Terms:    protocol.Terms{ISIN: isin, Quantity: 1, Cash: cents},
		Side:     protocol.Side{Reference: reference},
	}
}

func (m *market) sendSide(by *client.Handle, side protocol.Obligation) client.Answer {
	m.Helper()
	answers, err := by.SendSides(m.ctx, side)
	m.must(err)
	return answers[0]
}

// sideReaches waits until a side's status, which may lag, has a state and a code.
func (m *market) sideReaches(by *client.Handle, id protocol.SideID, state client.State, code string) client.SideStatus {
	m.Helper()
	for tries := 0; ; tries++ {
		statuses, err := by.SideStatus(m.ctx, id)
		m.must(err)
		if statuses[0].State == state && statuses[0].Code() == code {
			return statuses[0]
		}
		if tries == 200 {
			m.Fatalf("side %s is %+v, and not %s %s", id.Reference, statuses[0], state, code)
		}
	}
}

func (m *market) references(sides iter.Seq2[client.SideStatus, error]) (references []string) {
	m.Helper()
	for side, err := range sides {
		m.must(err)
		references = append(references, side.Reference)
	}
	return references
}

func TestTwoFirmsThatExchangeNothingAgreeATrade(t *testing.T) {
	m := open(t, 2)
	adas, bobs := m.side("", "A-1", plentiful, 100), m.side("", "B-1", plentiful, 103)
	adas.Side.Tolerance = 5
	first := m.sendSide(m.ada, adas)
	m.want("the first side", []any{first.Kept(), first.Saved(), first.Refused()}, "[true false false]")
	m.want("its sender's tolerance", m.sideReaches(m.ada, adas.SideID(), client.Unmatched, "CMIS").Tolerance, "5")
	var alleged []client.SideStatus
	for side, err := range m.bob.Allegements(m.ctx, client.SideQuery{}) {
		m.must(err)
		alleged = append(alleged, side)
	}
	m.want("the allegements", len(alleged), "1")
	m.want("what the counterparty sees", []any{alleged[0].Reference, alleged[0].Terms.Cash, alleged[0].Tolerance}, "[A-1 100 0]")
	m.want("what a third member sees", m.references(m.cyd.Allegements(m.ctx, client.SideQuery{})), "[]")
	strangers, err := m.cyd.SideStatus(m.ctx, alleged[0].SideID)
	m.must(err)
	m.want("what a third member is told", strangers[0].Reason, "NOT_A_PARTY")

	second := m.sendSide(m.bob, bobs)
	m.want("the second side", []any{second.Saved(), second.Match.Cash, second.Match.Reference}, "[true 103 A-1]")
	trade := protocol.Obligation{Identity: m.sideReaches(m.ada, adas.SideID(), client.Matched, "").Trade}
	m.want("the trade's id", trade.TradeID, protocol.PairID("A-1", "B-1"))
	again := m.sendSide(m.ada, adas)
	m.want("the first side, sent again", []any{again.Saved(), again.Cycle, again.Match.Cash}, fmt.Sprint([]any{true, second.Cycle, 103}))
	late, err := m.ada.WithdrawSides(m.ctx, adas.SideID())
	m.must(err)
	m.want("a late withdrawal", late[0].Reason, "ALREADY_MATCHED")

	m.want("the trade is matched", m.reach(m.ada, trade, client.Settled).Matched, "true")
	proof, err := m.ada.Prove(m.ctx, trade.Identity)
	for noOutcome(err) { // A worker hears of a commit a moment after the ledgers.
		proof, err = m.ada.Prove(m.ctx, trade.Identity)
	}
	m.must(err)
	proven, err := m.Network().VerifyOutcome(proof)
	m.must(err)
	m.want("what is proved", []any{proven.Identity == trade.Identity, proven.Cash, proven.Reason}, "[true 103 ]")
	m.want("the signatures in the proof", m.Network().CheckObligations([]protocol.Obligation{proof.Row.Obligation, proof.Row.EarlierSide}), "[ ]")

	var fed []any
	for page, err := range m.bob.Feed(m.ctx, client.Selection{From: client.Cursor{Cycle: second.Cycle}, Last: second.Cycle}) {
		m.must(err)
		for _, o := range page.Outcomes {
			fed = append(fed, o.Identity == trade.Identity, o.Cash, o.Matched, o.BuyerReference, o.SellerReference)
		}
	}
	m.want("the feed", fed, "[true 103 true A-1 B-1]")
}

func TestSidesThatDifferAreCorrectedMatchedAndCancelled(t *testing.T) {
	m := open(t, 0)
	adas, bobs := m.side("T1", "A-1", scarce, 100), m.side("T1", "B-1", scarce, 110)
	adas.LastDay = m.today.AddDays(2)
	bobs.LastDay = adas.LastDay
	m.sendSide(m.ada, adas)
	m.want("what the second is told", m.sendSide(m.bob, bobs).Differs, "cash")
	m.sideReaches(m.ada, adas.SideID(), client.Unmatched, "DMON")
	withdrawn, err := m.bob.WithdrawSides(m.ctx, bobs.SideID())
	m.must(err)
	m.want("the withdrawal", withdrawn[0].Saved(), "true")
	m.sideReaches(m.ada, adas.SideID(), client.Unmatched, "CPCA")
	m.want("a replay", m.sendSide(m.bob, bobs).Reason, "SIDE_WITHDRAWN")
	early, err := m.bob.RequestCancellation(m.ctx, adas.Identity)
	m.must(err)
	m.want("a request before the match, and whether it was sent", []any{early[0].Reason, early[0].Proof != nil}, "[NOT_SAVED false]")
	m.want("the corrected side", m.sendSide(m.bob, m.corrected(bobs, "B-2", 100)).Saved(), "true")

	results, err := m.ada.RequestCancellation(m.ctx, adas.Identity)
	m.must(err)
	m.want("one request", []any{results[0].Kept(), results[0].Decided}, "[true false]")
	for m.reach(m.bob, adas, client.Carried).CancellationRequestedBy != protocol.BuyerParty {
	}
	results, err = m.bob.RequestCancellation(m.ctx, adas.Identity)
	m.must(err)
	m.want("two requests", results[0].Won, "true")
	m.want("the outcome", m.reach(m.ada, adas, client.Rejected).Reason, "CANCELLED")

	// A flood of allegements takes several pages, and does not hide another member's.
	var flood []protocol.Obligation
	for i := range 2500 {
		flood = append(flood, m.side("", fmt.Sprint("F-", i), plentiful, 7))
	}
	_, err = m.ada.SendSides(m.ctx, flood...)
	m.must(err)
	cyds := m.side("", "C-1", plentiful, 7)
	cyds.Buyer = "cyd"
	m.sendSide(m.cyd, cyds)
	m.sideReaches(m.cyd, cyds.SideID(), client.Unmatched, "CMIS")
	m.want("all the allegements", len(m.references(m.bob.Allegements(m.ctx, client.SideQuery{}))), "2501")
	m.want("two of each", len(m.references(m.bob.Allegements(m.ctx, client.SideQuery{MostEach: 2}))), "3")
	m.want("one member's", m.references(m.bob.Allegements(m.ctx, client.SideQuery{With: "cyd"})), "[C-1]")
	m.want("the sender's own", len(m.references(m.ada.UnmatchedSides(m.ctx, client.SideQuery{}))), "2500")
}

func (*market) corrected(side protocol.Obligation, reference string, cents uint64) protocol.Obligation {
	side.Side.Reference = reference
	side.Cash = cents
	return side
}

// Only five authorities run at the end, so the rebuilt one, and the shards that have moved, must answer exactly as the others do.
func TestUnmatchedSidesSurviveRestartsARebuildAndAMove(t *testing.T) {
	m := open(t, 2)
	var adas, bobs []protocol.Obligation
	for i := range 300 {
		tradeID := []string{"", fmt.Sprint("T", i)}[i%2]
		adas = append(adas, m.side(tradeID, fmt.Sprint("A-", i), plentiful, 10))
		bobs = append(bobs, m.side(tradeID, fmt.Sprint("B-", i), plentiful, 10))
	}
	_, err := m.ada.SendSides(m.ctx, adas...)
	m.must(err)
	withdrawn := m.side("", "A-withdrawn", plentiful, 10)
	_, err = m.ada.WithdrawSides(m.ctx, withdrawn.SideID())
	m.must(err)

	council := localnet.All()[:protocol.Authorities]
	m.killAll(council)
	m.must(m.Wipe(council[0]))
	m.startAll(council)
	m.killAll(council[5:])
	name, err := m.AddWorker(council[1], 0, 1)
	m.must(err)
	successor, err := m.Process(name)
	m.must(err)
	m.must(successor.Start())
	for _, name := range m.Processes(council[1])[1:3] {
		worker, err := m.Process(name)
		m.must(err)
		m.must(worker.Kill())
	}

	m.want("the withdrawn side", m.sendSide(m.ada, withdrawn).Reason, "SIDE_WITHDRAWN")
	m.want("the allegements", len(m.references(m.bob.Allegements(m.ctx, client.SideQuery{}))), "300")
	answers, err := m.bob.SendSides(m.ctx, bobs...)
	m.must(err)
	for i, a := range answers {
		m.want("the counterpart of "+bobs[i].Side.Reference, a.Match.Reference, adas[i].Side.Reference)
	}
}

func TestAnUnmatchedSideExpiresAndNeverMatchesAfterwards(t *testing.T) {
	m := open(t, 0)
	// A slow host may miss the time for acceptance, and then tries another side with twice as long.
	var adas protocol.Obligation
	var last uint64
	for cycles, kept := uint64(4), false; !kept; cycles *= 2 {
		last = m.Network().Due(time.Now()) + cycles
		adas = m.side("", fmt.Sprint("A-", cycles), plentiful, 100)
		adas.AcceptByMS = uint64(m.Network().Cutoff(last).UnixMilli())
		answer := m.sendSide(m.ada, adas)
		kept = answer.Kept()
		m.want("the side is kept, or too late", kept || answer.Reason == protocol.TooLate || answer.Reason == protocol.SideExpired, "true")
	}
	m.await(last + 1)

	bobs := m.side("", "B-1", plentiful, 100)
	bobs.AcceptByMS = adas.AcceptByMS
	m.want("its counterpart", m.sendSide(m.bob, bobs).Reason, "TOO_LATE")
	m.want("a replay", m.sendSide(m.ada, adas).Reason, "SIDE_EXPIRED")
	m.want("a side with the same terms and no time for acceptance", m.sendSide(m.bob, m.side("", "B-2", plentiful, 100)).Reason, "UNMATCHED")
}

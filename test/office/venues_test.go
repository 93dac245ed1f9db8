//go:build long

package office

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"korvane.example/korvane/client"
	"korvane.example/korvane/internal/lab/localnet"
	"korvane.example/korvane/protocol"
	"korvane.example/korvane/protocol/edsig"
)

const exchange = "XAMS"

// admitVenue has five operators admit a venue, and returns its handle.
func (m *market) admitVenue(limit int64) *client.Handle {
	m.Helper()
	key := edsig.NewKey(protocol.Leaf([]byte(exchange)))
	m.must(m.Enact(m.ctx, m.client, protocol.AdmitVenue{Venue: exchange, Key: key.Public(), Limit: limit}))
	return m.client.As(exchange, key)
}

func (m *market) mandate(by *client.Handle, cash, face uint64) {
	m.Helper()
	_, err := by.SetMandate(m.ctx, exchange, protocol.Limits{Cash: cash, Face: face})
	m.must(err)
}

// venueTrade returns a trade of one unit that nobody has signed.
func (m *market) venueTrade(id, isin string, cents uint64) protocol.Obligation {
	return protocol.Obligation{
		Identity: protocol.Identity{TradeDate: m.today, Buyer: "ada", Seller: "bob", TradeID: id, Venue: exchange},
		Terms:    protocol.Terms{ISIN: isin, Quantity: 1, Cash: cents},
	}
}

// reasons sends trades, and returns the reason of each answer.
func (m *market) reasons(by *client.Handle, trades ...protocol.Obligation) (reasons []protocol.Reason) {
	m.Helper()
	answers, err := by.Submit(m.ctx, trades...)
	m.must(err)
	for _, a := range answers {
		reasons = append(reasons, a.Reason)
	}
	return reasons
}

// reach waits until a trade's status, which may lag, is in some state.
func (m *market) reach(by *client.Handle, o protocol.Obligation, state client.State) client.Status {
	m.Helper()
	for {
		statuses, err := by.Status(m.ctx, o.Identity)
		m.must(err)
		if statuses[0].State == state {
			return statuses[0]
		}
		if statuses[0].Final() {
			m.Fatalf("trade %s is %+v, and not %s", o.TradeID, statuses[0], state)
		}
	}
}

// left waits until the one mandate that a handle sees with a counterparty has so much left. Some authorities may lag.
func (m *market) left(by *client.Handle, counterparty string, want protocol.Limits) {
	m.Helper()
	for tries := 0; ; tries++ {
		mandates, err := by.Mandates(m.ctx, counterparty)
		m.must(err)
		if len(mandates) == 1 && mandates[0].Left() == want {
			return
		}
		if tries == 100 {
			m.Fatalf("%s sees %+v, and should have %+v left", by.Name(), mandates, want)
		}
	}
}

func TestAVenuesTradeIsAnOrdinaryObligation(t *testing.T) {
	m := open(t, 2)
	venue := m.admitVenue(100_000)
	m.mandate(m.ada, protocol.NoLimit, 0)
	m.want("a trade with one mandate", m.reasons(venue, m.venueTrade("first", plentiful, 10)), "[NO_MANDATE]")
	m.mandate(m.bob, protocol.NoLimit, protocol.NoLimit)

	trades := []protocol.Obligation{m.venueTrade("first", plentiful, 10), m.venueTrade("failing", scarce, 20), m.venueTrade("shaped", plentiful, 40)}
	trades[2].Quantity = 4
	trades[2].Shape = 2
	for i := range 5000 {
		trades = append(trades, m.venueTrade(fmt.Sprint(i), plentiful, 1))
	}
	trades[7].ISIN = "XS0000000025"
	trades[9].Seller = "cyd"
	answers, err := venue.Submit(m.ctx, trades...)
	m.must(err)
	for i, a := range answers {
		m.want("the reason of trade "+trades[i].TradeID, a.Reason, map[int]string{7: "UNKNOWN_SECURITY", 9: "NO_MANDATE"}[i])
		if a.Saved() {
			trades[i].Salt = a.Salt
			m.must(m.Network().VerifyAnswer(&trades[i], a.Answer, a.Proof))
		}
	}
	m.want("a retry, and a conflict", m.reasons(venue, trades[0], m.venueTrade("0", plentiful, 2)), "[ CONFLICT]")
	m.want("a member in the venue's place", m.reasons(m.ada, m.venueTrade("forged", plentiful, 1)), "[MISSING_SIGNATURE]")

	m.reach(venue, trades[0], client.Settled)
	m.want("what the venue is told of a shortfall", m.reach(venue, trades[1], client.Carried).Shortfall == client.Shortfall{}, "true")
	m.want("what the buyer is told", m.reach(m.ada, trades[1], client.Carried).Shortfall.Member, "bob")
	strangers, err := m.cyd.Status(m.ctx, trades[0].Identity)
	m.must(err)
	m.want("what a third member is told", strangers[0].Reason, "NOT_A_PARTY")

	cancellation := trades[1].Cancellation()
	m.must(errors.Join(m.ada.SignObligation(&cancellation), m.bob.SignObligation(&cancellation)))
	results, err := m.bob.Cancel(m.ctx, cancellation)
	m.must(err)
	m.want("the cancellation has won", results[0].Won, "true")

	proof, err := m.bob.Prove(m.ctx, trades[0].Identity)
	for noOutcome(err) { // A worker hears of a commit a moment after the ledgers.
		proof, err = m.bob.Prove(m.ctx, trades[0].Identity)
	}
	m.must(err)
	proven, err := m.Network().VerifyOutcome(proof)
	m.must(err)
	m.want("what is proved", []any{proven.Venue, proven.Cash, proven.Reason}, "[XAMS 10 ]")

	for page, err := range m.ada.Feed(m.ctx, client.Selection{From: client.Cursor{Cycle: answers[0].Cycle}}) {
		m.must(err)
		for _, o := range page.Outcomes {
			if o.Identity == trades[0].Identity {
				return
			}
		}
	}
}

func TestBothSidesSeeWhatIsLeftOfAMandate(t *testing.T) { seeWhatIsLeft(t, protocol.Version) }

func TestBothSidesSeeWhatIsLeftOfAMandateInVersionThree(t *testing.T) { seeWhatIsLeft(t, 3) }

func seeWhatIsLeft(t *testing.T, version int) {
	m := openAt(t, version, 0, 2)
	m.ctx = client.WithReader(m.ctx, new(client.Reader)) // Otherwise all of one handle's tries could lag behind what another has seen.
	venue := m.admitVenue(100_000)
	m.mandate(m.ada, 1000, 0)
	m.mandate(m.bob, protocol.NoLimit, 500) // A unit's face value is 100.
	failing := m.venueTrade("failing", scarce, 300)
	m.want("the answer", m.reasons(venue, failing), "[]")
	m.reach(venue, failing, client.Carried)

	// Nothing settles from here on, so all that is saved stays open, over several cycles.
	m.must(m.Enact(m.ctx, m.client, protocol.Halt{}))
	within, over := m.venueTrade("within", plentiful, 600), m.venueTrade("over", plentiful, 101)
	m.want("the answer", m.reasons(venue, within), "[]")
	m.must(m.Enact(m.ctx, m.client, protocol.SetVenueLimit{Venue: exchange, Limit: 50_000}))
	m.want("the answer", m.reasons(venue, over), "[]")
	m.left(m.ada, "", protocol.Limits{Cash: 100})
	m.left(venue, "ada", protocol.Limits{Cash: 100})
	m.left(venue, "bob", protocol.Limits{Cash: protocol.NoLimit, Face: 300})

	_, err := m.ada.RevokeMandate(m.ctx, exchange)
	m.must(err)
	m.want("after the revocation", m.reasons(venue, m.venueTrade("late", plentiful, 1), within), "[NO_MANDATE ]")
	m.must(m.Enact(m.ctx, m.client, protocol.Resume{}))
	m.reach(m.ada, within, client.Settled)
	if version == 3 {
		m.want("the trade that was over", m.reach(m.ada, over, client.Rejected).Reason, "OVER_MANDATE")
	} else { // It fits beside what the cycle before its own leaves open.
		m.reach(m.ada, over, client.Settled)
	}
	m.left(m.bob, exchange, protocol.Limits{Cash: protocol.NoLimit, Face: 400})

	m.must(m.Enact(m.ctx, m.client, protocol.SuspendVenue{Venue: exchange}))
	m.want("the trade that was carried", m.reach(m.ada, failing, client.Rejected).Reason, "VENUE_SUSPENDED")
	m.left(m.bob, exchange, protocol.Limits{Cash: protocol.NoLimit, Face: 500})
}

// The five authorities that settle in the end have all restarted, and one of them has lost its disk.
func TestLimitsAreCountedAlikeAfterARestartAndARebuild(t *testing.T) {
	m, venue, over := countAfterARebuild(t, protocol.Version, 10)
	// After a halt the allowance covers it, even under a limit of ten cents. Under a lower one, more would be open than the cap allows.
	m.reach(venue, over, client.Settled)
}

func TestAQueueIsCountedAlikeAfterARestartAndARebuild(t *testing.T) {
	m, venue, over := countAfterARebuild(t, 3, 1)
	// After a halt it waits, for the room that the failing trade holds.
	m.want("that the trade that was over is queued", m.reach(venue, over, client.Carried).Queued(), "true")
	_, err := m.ada.RevokeMandate(m.ctx, exchange)
	m.must(err)
	m.want("the trade that was over", m.reach(venue, over, client.Rejected).Reason, "OVER_MANDATE")
}

func countAfterARebuild(t *testing.T, version int, lastLimit uint64) (_ *market, venue *client.Handle, over protocol.Obligation) {
	m := openAt(t, version, 0, 2)
	venue = m.admitVenue(100_000)
	m.mandate(m.ada, 1000, 0)
	m.mandate(m.bob, protocol.NoLimit, protocol.NoLimit)
	failing := m.venueTrade("failing", scarce, 300)
	m.submit(venue, failing)
	m.reach(venue, failing, client.Carried)
	m.must(m.Enact(m.ctx, m.client, protocol.Halt{}))
	within, over, raised := m.venueTrade("within", plentiful, 700), m.venueTrade("over", plentiful, 1), m.venueTrade("raised", plentiful, 500)
	m.submit(venue, within)
	m.submit(venue, over)
	m.mandate(m.ada, 1500, 0)
	m.submit(venue, raised)
	m.mandate(m.ada, lastLimit, 0)

	council := localnet.All()[:protocol.Authorities]
	m.killAll(council)
	m.must(m.Wipe(council[0]))
	m.startAll(council)
	m.killAll(council[5:])
	mandates, err := m.ada.Mandates(m.ctx, exchange)
	m.must(err)
	m.want("what is open", []any{mandates[0].Number, mandates[0].Open.Cash}, "[3 1500]")
	m.want("what is undecided", mandates[0].Undecided.Cash, map[bool]string{true: "1", false: "0"}[version > 3])
	m.must(m.Enact(m.ctx, m.client, protocol.Resume{}))
	m.reach(venue, within, client.Settled)
	m.reach(venue, raised, client.Settled)
	return m, venue, over
}

// Each shard keeps five holders or more, so the service goes on (promise 21). But only four authorities have both shards.
// In a halt, each shard gets trades in two cycles. The last is over the mandate, which follows only from all the others together.
func TestOpenAmountsAreReadWhileThreeAuthoritiesEachLackAWorker(t *testing.T) {
	m := open(t, 2)
	venue := m.admitVenue(100_000)
	m.mandate(m.ada, 1000, 0)
	m.mandate(m.bob, protocol.NoLimit, protocol.NoLimit)
	m.must(m.Enact(m.ctx, m.client, protocol.Halt{}))
	trades := 0
	tradeIn := func(shard int, cents uint64) protocol.Obligation {
		for {
			trades++
			o := m.venueTrade(fmt.Sprint("trade-", trades), plentiful, cents)
			if m.client.Network().Shard(&o.Identity) == shard {
				return o
			}
		}
	}
	buy := func(shard int, cents uint64) { m.submit(venue, tradeIn(shard, cents)) }
	buy(0, 100)
	buy(1, 200)
	m.must(m.Enact(m.ctx, m.client, protocol.SetVenueLimit{Venue: exchange, Limit: 50_000})) // This takes a cut.
	m.killAWorkerAtThreeAuthorities()
	buy(0, 300)
	buy(1, 350)
	buy(0, 51)

	ctx, cancel := context.WithTimeout(m.ctx, 10*time.Second)
	defer cancel()
	for {
		mandates, err := m.ada.Mandates(ctx, exchange)
		if err != nil {
			t.Fatalf("the open amounts were not read: %v", err)
		}
		if !mandates[0].Incomplete && mandates[0].Open.Cash == 950 {
			break
		}
		t.Logf("Ada sees %+v", mandates[0]) // A read may lag.
	}

	// The other reads that take five answers need only the five holders of one shard.
	unsent := []protocol.Identity{tradeIn(0, 1).Identity, tradeIn(1, 1).Identity}
	statuses, err := m.ada.Status(m.ctx, unsent...)
	m.must(err)
	for i, id := range unsent {
		_, err := m.ada.Prove(m.ctx, id)
		none, _ := errors.AsType[*client.NoOutcomeError](err)
		if statuses[i].State != client.Unknown || none == nil {
			t.Errorf("a trade that was never sent is %+v, and its proof ends with %v", statuses[i], err)
		}
	}
	for _, err := range m.ada.UnmatchedSides(m.ctx, client.SideQuery{}) {
		t.Errorf("Ada has a side, or cannot list them: %v", err)
	}
}

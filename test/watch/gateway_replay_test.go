//go:build long

package watch

import (
	"errors"
	"fmt"
	"net/http"
	"net/http/cookiejar"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	gw "korvane.example/korvane/api/korvane/gateway/v1"
	"korvane.example/korvane/internal/lab/localnet"
	"korvane.example/korvane/internal/lab/sim/cast"
	"korvane.example/korvane/internal/replica/config"
	"korvane.example/korvane/internal/tools/gateway/store"
	"korvane.example/korvane/protocol"
	"korvane.example/korvane/test/harness"
)

// A step is an instruction, with its result at first and in the replay after a restore.
type step struct{ reference, kind, fields, first, again string }

func (g gateway) play(day []step) {
	g.t.Helper()
	for _, s := range day {
		g.instruct(s.reference, s.kind, s.fields, s.first)
	}
}

func (g gateway) replay(day []step) {
	g.t.Helper()
	for _, s := range day {
		r := call[gw.InstructResponse](g, "%s", instruction(s.reference, s.kind, s.fields)).Results[0]
		if got := strings.TrimSpace(r.Outcome + " " + r.Reason); got != s.again {
			g.t.Errorf("%s is now %s, and not %s: %s", s.reference, got, s.again, r.Advice)
		}
	}
}

func (m market) deal(id, cash string) string {
	return m.terms(ada, 1, cash, fmt.Sprintf(`"tradeId": %q`, id), inAWeek())
}

func (m market) date() protocol.Date {
	day, err := time.Parse(time.DateOnly, m.today)
	check(m.t, err)
	return protocol.DateOf(day)
}

func (m market) byID(id string) string {
	return fmt.Sprintf(`{"tradeDate": %q, "buyer": "Ada", "seller": "Bob", "tradeId": %q}`, m.today, id)
}

// TestReplays has its parts share one cluster, one after another. Each begins with empty folders.
func TestReplays(t *testing.T) {
	t.Parallel()
	c := createWith(t, localnet.Options{}, func(g *protocol.Genesis) { g.Venues = []protocol.VenueInfo{{Name: exchange, Limit: 10}} })
	c.start(0)
	for _, part := range []struct {
		name string
		run  func(market)
	}{
		{"AWordSparesWhatFollowedIt", aWordSparesWhatFollowedIt}, {"AWordThatWasOverStaysSo", aWordThatWasOverStaysSo}, {"AnotherDesksVetoStands", anotherDesksVetoStands},
		{"ARefusedSideOutdoesNothing", aRefusedSideOutdoesNothing}, {"AnUnsentMarkStaysOutdone", anUnsentMarkStaysOutdone}, {"AMarkOfAPairStaysOutdone", aMarkOfAPairStaysOutdone},
		{"AWordOnWhatWasUnsentActsOnce", aWordOnWhatWasUnsentActsOnce}, {"APersonReachesACorrectionFromAnotherDesk", aPersonReachesACorrectionFromAnotherDesk},
		{"AReplayMayBeOneCall", aReplayMayBeOneCall},
		{"TwoDesksMayUseOneReference", twoDesksMayUseOneReference}, {"ADrawIsHeldThoughItsReservationHasEnded", aDrawIsHeldThoughItsReservationHasEnded},
		{"MandatesThatWereOverStaySo", mandatesThatWereOverStaySo}, {"ALostRevocationIsGivenAgain", aLostRevocationIsGivenAgain},
		{"ARefusalStands", aRefusalStands}, {"ARefusalOutlastsAnOutage", aRefusalOutlastsAnOutage}, {"ANewKeyRevivesNothing", aNewKeyRevivesNothing},
	} {
		t.Run(part.name, func(t *testing.T) {
			check(t, errors.Join(os.RemoveAll(filepath.Join(c.dir, ada)), os.RemoveAll(filepath.Join(c.dir, bob))))
			part.run(plainMarket(&cluster{Cluster: c.Cluster, t: t, dir: c.dir, sdk: c.sdk}))
		})
	}
}

func aWordSparesWhatFollowedIt(m market) {
	t := m.t
	seller := m.gatewayWith(bob, hung)
	for _, id := range []string{"N", "R", "Q", "H", "P", "V", "O"} {
		seller.instruct(id, "side", m.deal(id, "1.00"), "saved UNMATCHED")
	}
	whole := func(id string) string {
		return countersigned(m.deal(id, "1.00"), seller.instruct(id, "trade", m.deal(id, "1.00"), "signed"))
	}
	day := []step{
		{"N-end", "cancel", m.byID("N"), "provisional NOT_SAVED", "refused OVERTAKEN"},
		{"N", "side", m.deal("N", "1.00"), "saved", "saved"},

		{"R-go", "release", m.byID("R"), "provisional NOT_SAVED", "refused OVERTAKEN"},
		{"R", "side", onHold(m.deal("R", "1.00")), "saved", "saved"},

		{"Q-stop", "hold", m.byID("Q"), "provisional NOT_SAVED", "refused OVERTAKEN"},
		{"Q-go", "release", m.byID("Q"), "provisional NOT_SAVED", "saved"},
		{"Q", "side", m.deal("Q", "1.00"), "saved", "saved"},

		{"H-kept", "trade", onHold(m.deal("H", "9.00")), "withheld HELD", "withheld HELD"},
		{"H-stop", "hold", m.byID("H"), "noted", "refused OVERTAKEN"},
		{"H", "side", m.deal("H", "1.00"), "saved", "saved"},

		{"P-go", "release", m.byID("P"), "provisional NOT_SAVED", "refused OVERTAKEN"},
		{"P", "side", m.deal("P", "1.00"), "saved", "saved"},

		{"W1", "trade", m.deal("W", "9.00"), "signed", "cancelled"},
		{"W1-end", "cancel", named("W1"), "noted CANCELLED", "noted CANCELLED"},
		{"W1-end-again", "cancel", m.byID("W"), "noted CANCELLED", "refused OVERTAKEN"},
		{"W2", "trade", whole("W"), "saved", "saved"},

		{"T-signed", "trade", m.deal("T", "1.00"), "signed", "signed"},
		{"T", "trade", whole("T"), "saved", "saved"},

		{"U-held", "trade", onHold(m.deal("U", "1.00")), "withheld HELD", "withheld HELD"},
		{"U-go", "release", named("U-held"), "signed", "refused NO_TRADE"},
		{"U", "trade", whole("U"), "saved", "saved"},

		{"X-side", "side", m.deal("X", "1.00"), "saved UNMATCHED", "refused TRADE_REPEATED"},
		{"X", "trade", whole("X"), "saved", "saved"},

		{"Y-signed", "trade", m.deal("Y", "1.00"), "signed", "refused TRADE_REPEATED"},
		{"Y", "trade", whole("Y"), "saved", "saved"},
		{"Z", "trade", whole("Z"), "saved", "saved"},

		{"G", "side", m.deal("G", "1.00"), "saved UNMATCHED", "saved SIDE_WITHDRAWN"},
		{"G-end", "cancel", named("G"), "saved SIDE_WITHDRAWN", "saved SIDE_WITHDRAWN"},

		{"J", "side", m.deal("J", "2.00"), "saved UNMATCHED", "saved CONFLICT"},
		{"J-whole", "trade", whole("J"), "saved", "saved"},

		{"V", "side", onHold(m.deal("V", "1.00")), "saved", "saved"},
		{"V-go", "release", named("V"), "saved", "refused OVERTAKEN"},
	}
	for i := range protocol.ModificationsSearched + 1 {
		day = append(day, step{fmt.Sprint("V-stop-", i), "hold", named("V"), "saved", "saved"})
	}
	other := step{"O-end", "cancel", m.byID("O"), "provisional NOT_SAVED", "saved CANCELLATION_REQUESTED"}
	buyer := m.gatewayWith(ada, hung)
	buyer.instruct("Y-side", "side", m.deal("Y", "1.00"), "saved UNMATCHED")
	buyer.instruct("Y-side-end", "cancel", named("Y-side"), "saved SIDE_WITHDRAWN")
	buyer.instruct("Z-side", "side", m.deal("Z", "1.00"), "saved UNMATCHED")
	buyer = buyer.forgetting(func(g gateway) { g.play(append(day, other)) })
	buyer = buyer.forgetting(func(desk gateway) { desk.instruct("P-stop", "hold", m.byID("P"), "saved") })
	buyer.replay(day)
	for _, id := range []string{"T", "U", "X", "Y", "Z"} {
		if owner := call[gw.FindResponse](buyer, `{"target": %s}`, m.byID(id)).Status.Reference; owner != id {
			t.Errorf("the trade %s has gone to %s", id, owner)
		}
	}

	// A word that found nothing still reaches what another desk has made since.
	buyer.forgetting(func(g gateway) { g.instruct("O", "side", m.deal("O", "1.00"), "saved") }).replay([]step{other})
}

func aWordThatWasOverStaysSo(m market) {
	const waits, over = "provisional NOT_SAVED", "refused OVERTAKEN"
	exactly := strings.Replace(m.byID("c5"), "{", `{"reference": "c5", `, 1)
	day := []step{
		{"c1", "side", onHold(m.deal("c1", "1.00")), "saved UNMATCHED", "saved"},
		{"c1-go", "release", named("c1"), waits, over},
		{"c2", "side", m.deal("c2", "1.00"), "saved UNMATCHED", "saved"},
		{"c2-stop", "hold", named("c2"), waits, over},
		{"c2-first", "urgent", named("c2"), waits, over},
		{"c4-end", "cancel", m.byID("c4"), waits, over},
		{"c5-end", "cancel", exactly, waits, over},
		{"c3", "side", onHold(m.deal("c3", "1.00")), "saved UNMATCHED", "saved"},
		{"c3-go", "release", named("c3"), waits, over},
	}
	seller := m.gatewayWith(bob, hung)
	buyer := m.gatewayWith(ada, hung).forgetting(func(g gateway) {
		g.play(day)
		for _, word := range []string{"c1-go", "c2-stop", "c2-first", "c4-end", "c5-end"} {
			g.instruct(word+"-off", "cancel", named(word), "noted CANCELLED")
		}
		for _, id := range []string{"c1", "c2", "c3"} {
			seller.instruct(id, "side", m.deal(id, "1.00"), "saved")
		}
		_, err := m.as(ada).Hold(m.t.Context(), protocol.Identity{TradeDate: m.date(), Buyer: ada, Seller: bob, TradeID: "c3"})
		check(m.t, err)
		g.instruct("c3-go", "release", named("c3"), over)
	})
	seller.instruct("c4", "side", m.deal("c4", "1.00"), "saved UNMATCHED")
	buyer.forgetting(func(desk gateway) {
		desk.instruct("c4", "side", m.deal("c4", "1.00"), "saved")
		desk.instruct("c5", "side", m.deal("c5", "1.00"), "saved UNMATCHED")
	}).replay(day)
}

func mandatesThatWereOverStaySo(m market) {
	const limits, over = `{"venue": "XAMS", "cash": "5.00", "face": "0.00"}`, "refused OVERTAKEN"
	g := m.gatewayWith(ada, hung).forgetting(func(g gateway) {
		g.instruct("GO", "mandate", limits, "awaiting_approval SECOND_PERSON")
		g.approve("GO", "saved")
		_, err := m.as(ada).RevokeMandate(m.t.Context(), exchange)
		check(m.t, err)
	})
	g.instruct("GO", "mandate", limits, "awaiting_approval SECOND_PERSON")
	g.approve("GO", over)

	later, err := m.as(ada).SetMandate(m.t.Context(), exchange, protocol.Limits{Cash: 2, Face: 2})
	check(m.t, err)
	g.forgetting(func(g gateway) {
		g.plant(&gw.Instruction{Reference: "UNHEARD", Kind: &gw.Instruction_RevokeMandate{RevokeMandate: exchange}}, later.Number)
		g.instruct("UNHEARD", "revokeMandate", `"XAMS"`, over)
	}).instruct("UNHEARD", "revokeMandate", `"XAMS"`, over)
}

func aWordOnWhatWasUnsentActsOnce(m market) {
	const waits = "awaiting_approval OVER_DAILY_SUM"
	m.admin(ada, "sums", "--cash", "0.00", "--face", "0.00")
	seller := m.gatewayWith(bob, hung)
	held, free := step{"e1", "side", onHold(m.deal("e1", "1.00")), waits, waits}, step{"e2", "side", m.deal("e2", "1.00"), waits, waits}
	words := []step{{"e1-go", "release", named("e1"), "noted", "refused OVERTAKEN"}, {"e2-stop", "hold", named("e2"), "noted", "refused OVERTAKEN"}}
	early, late := step{"e3", "side", m.deal("e3", "1.00"), waits, waits}, step{"e3-stop", "hold", named("e3"), "noted", "saved"}
	buyer := m.gatewayWith(ada, hung).forgetting(func(g gateway) {
		g.play(append([]step{held, free, early, late}, words...))
		for _, id := range []string{"e1", "e2", "e3"} {
			seller.instruct(id, "side", m.deal(id, "1.00"), "saved UNMATCHED")
		}
		g.approve("e1", "saved")
		g.approve("e2", "saved")
	})
	buyer = buyer.forgetting(func(desk gateway) {
		desk.instruct("stop", "hold", m.byID("e1"), "saved")
		desk.instruct("go", "release", m.byID("e2"), "saved")
	})
	buyer.replay([]step{held, free, early})
	buyer.find("e1")
	buyer.approve("e3", "saved") // This time its approval is ahead of its hold, which must then act.
	buyer.replay(append(words, late))
}

func aReplayMayBeOneCall(m market) {
	signature := m.gatewayWith(bob, hung).instruct("h", "trade", m.deal("h", "1.00"), "signed")
	day := []step{
		{"h-signed", "trade", m.deal("h", "1.00"), "signed", "signed"},
		{"h", "trade", countersigned(m.deal("h", "1.00"), signature), "saved", "saved"},
	}
	buyer := m.gatewayWith(ada, hung).forgetting(func(g gateway) { g.play(day) })
	var all []string
	for _, s := range day {
		all = append(all, fmt.Sprintf(`{"reference": %q, %q: %s}`, s.reference, s.kind, s.fields))
	}
	for i, r := range call[gw.InstructResponse](buyer, `{"instructions": [%s]}`, strings.Join(all, ",")).Results {
		buyer.is(r, day[i].again)
	}
}

// The page names a trade by its id, and its words are never replayed.
func aPersonReachesACorrectionFromAnotherDesk(m market) {
	m.gatewayWith(bob, hung).instruct("f", "side", m.deal("f", "1.00"), "saved UNMATCHED")
	g := m.gatewayWith(ada, hung)
	g.instruct("wrong", "side", m.deal("f", "2.00"), "saved UNMATCHED")
	g.instruct("undo", "cancel", named("wrong"), "saved SIDE_WITHDRAWN")
	g = g.forgetting(func(desk gateway) { desk.instruct("right", "side", onHold(m.deal("f", "1.00")), "saved") })
	g.instruct("go", "release", m.byID("f"), "refused OVERTAKEN")

	m.admin(ada, "caller", "olive", "--may", "read,instruct", "--person")
	jar, err := cookiejar.New(nil)
	check(m.t, err)
	g.client, g.token = &http.Client{Jar: jar}, ""
	response, err := g.client.PostForm(g.url+"/api/login", url.Values{"user": {"olive"}, "password": {staffPassword}})
	check(m.t, err)
	check(m.t, response.Body.Close())
	_, session, err := g.request("GET", "api/session", "")
	check(m.t, err)
	g.client.Transport = withCSRFToken(regexp.MustCompile(`[A-Z2-7]{26}`).FindString(session))
	g.instruct("page-go", "release", m.byID("f"), "saved")
	g.instruct("page-end", "cancel", m.byID("f"), "saved CANCELLATION_REQUESTED")
}

type withCSRFToken string

func (token withCSRFToken) RoundTrip(r *http.Request) (*http.Response, error) {
	r = r.Clone(r.Context())
	r.Header.Set("X-Csrf-Token", string(token))
	return http.DefaultTransport.RoundTrip(r)
}

func twoDesksMayUseOneReference(m market) {
	m.gatewayWith(bob, hung).instruct("d", "side", m.deal("d", "1.00"), "saved UNMATCHED")
	g := m.gatewayWith(ada, hung).forgetting(func(desk gateway) {
		desk.instruct("d", "side", onHold(m.deal("d", "1.00")), "saved")
		desk.instruct("1002", "release", m.byID("d"), "saved")
	})
	if r := g.instruct("1002", "hold", m.byID("d"), "saved"); call[gw.FindResponse](g, `{"target": %s}`, m.byID("d")).Status.OnHoldBy != "buyer" {
		m.t.Errorf("the trade is not on hold after %v", r)
	}
}

func aDrawIsHeldThoughItsReservationHasEnded(m market) {
	m.mintAs("for a margin", protocol.ReserveLedger, bob, protocol.CashName, 5_00)
	m.gatewayWith(bob, hung).instruct("margin", "margin", `{"beneficiary": "Ada", "asset": "CASH", "amount": "5.00"}`, "saved")
	const margin = `{"member": "Bob", "asset": "CASH", "amount": "5.00", "id": "margin"}`
	g := m.gatewayWith(ada, hung)
	g.instruct("end", "releaseReservation", margin, "saved")
	m.admin(ada, "sums", "--cash", "0.00", "--face", "0.00")
	g.instruct("draw", "draw", margin, "awaiting_approval OVER_DAILY_SUM")
	g.instruct("wait", "hold", named("draw"), "noted")
}

// The folder has what a loss leaves: a revocation that was saved under a number to which the council has not come.
func aLostRevocationIsGivenAgain(m market) {
	g := m.gatewayWith(ada, hung)
	g.instruct("STOP", "revokeMandate", `"XAMS"`, "saved")
	live, err := m.as(ada).SetMandate(m.t.Context(), exchange, protocol.Limits{Cash: 1, Face: 1})
	check(m.t, err)
	g.edit(func(tx *store.Tx) {
		e := tx.Entry("STOP")
		e.Outcome, e.Basis = store.Unknown, live.Number+1
		tx.Save(e)
	})
	g.instruct("STOP", "revokeMandate", `"XAMS"`, "saved")
	if all := call[gw.ListMandatesResponse](g, "{}").Mandates; len(all) != 1 || all[0].Live {
		m.t.Errorf("the mandates are %v", all)
	}
}

// The firm books a trade id again by mistake, while its release has yet to be repeated.
func aRefusedSideOutdoesNothing(m market) {
	day := []step{
		{"DUP", "side", onHold(m.deal("DUP", "1.00")), "saved UNMATCHED", "saved"},
		{"DUP-go", "release", m.byID("DUP"), "provisional NOT_SAVED", "saved"},
		{"DUP-twice", "side", m.deal("DUP", "1.00"), "refused TRADE_REPEATED", "refused TRADE_REPEATED"},
	}
	buyer := m.gatewayWith(ada, hung).forgetting(func(g gateway) {
		g.play(day[:2])
		m.gatewayWith(bob, hung).instruct("DUP", "side", m.deal("DUP", "1.00"), "saved")
		g.play(day[2:])
	})
	buyer.replay(day)
	if s := buyer.find("DUP").Status; s.OnHoldBy != "" {
		m.t.Errorf("the released trade is %v", s)
	}
}

// A mark is taken in an outage, and never sent. The firm then says the opposite, and goes on to change the trade.
func anUnsentMarkStaysOutdone(m market) {
	m.gatewayWith(bob, hung).instruct("MARK", "side", m.deal("MARK", "1.00"), "saved UNMATCHED")
	buyer := m.gatewayWith(ada, hung)
	buyer.instruct("MARK", "side", m.deal("MARK", "1.00"), "saved")
	day := []step{
		{"MARK-on", "urgent", named("MARK"), "unknown", "refused OVERTAKEN"},
		{"MARK-off", "notUrgent", named("MARK"), "saved", "saved"},
		{"MARK-stop", "hold", named("MARK"), "saved", "saved"},
	}
	buyer = buyer.forgetting(func(g gateway) {
		g.plant(&gw.Instruction{Reference: "MARK-on", Kind: &gw.Instruction_Urgent{Urgent: &gw.Target{Reference: "MARK"}}}, store.NoBasis)
		g.play(day[1:])
	})
	buyer.replay(day)
	if s := buyer.find("MARK").Status; s.Urgent {
		m.t.Errorf("against the last word the trade is %v", s)
	}
}

// It is the same if the later word names a pair by its id.
func aMarkOfAPairStaysOutdone(m market) {
	terms := m.terms(ada, 7, "7.00", inAWeek())
	m.gatewayWith(bob, hung).instruct("PAIR", "side", terms, "saved UNMATCHED")
	buyer := m.gatewayWith(ada, hung)
	pair := m.byID(buyer.instruct("PAIR", "side", terms, "saved").TradeId)
	day := []step{{"PAIR-on", "urgent", named("PAIR"), "unknown", "refused OVERTAKEN"}, {"PAIR-off", "notUrgent", pair, "saved", "saved"}}
	buyer = buyer.forgetting(func(g gateway) {
		g.plant(&gw.Instruction{Reference: "PAIR-on", Kind: &gw.Instruction_Urgent{Urgent: &gw.Target{Reference: "PAIR"}}}, store.NoBasis)
		g.play(day[1:])
	})
	buyer.replay(day)
}

func aRefusalStands(m market) {
	t, c := m.t, m.cluster
	c.mint(protocol.ReserveLedger, ada, protocol.CashName, 100_00)
	m.addCallers(exchange)
	m.admin(exchange, "sums", "--cash", "unlimited", "--face", "unlimited")
	const unknown, before = "refused UNKNOWN_MEMBER", "refused REFUSED_BEFORE"
	withEve := func(fields string) string { return strings.Replace(fields, bob, "Eve", 1) }
	refusals := []step{
		{"D", "trade", m.deal("D", "1.00"), "signed", "cancelled"},
		{"D-twice", "trade", m.deal("D", "1.00"), "refused TRADE_REPEATED", before},
		{"D-end", "cancel", named("D"), "noted CANCELLED", "noted CANCELLED"},
		{"W", "trade", withEve(m.deal("W", "1.00")), unknown, before},
		{"H", "trade", withEve(onHold(m.deal("H", "1.00"))), unknown, before},
		{"S-end", "cancel", withEve(m.byID("S")), unknown, before},
		{"S", "side", withEve(m.deal("S", "1.00")), unknown, before},
		{"P", "transfer", payment("Eve", "1.00"), unknown, before},
	}
	corrections := []step{
		{"H-anew", "trade", withEve(onHold(m.deal("H", "1.00"))), "withheld HELD", "withheld HELD"},
		{"S", "side", withEve(m.deal("S", "2.00")), "saved UNMATCHED", "saved UNMATCHED"},
		{"P", "transfer", payment(bob, "1.00"), "saved", "saved"},
	}
	ofVenue := []step{{"W", "trade", withEve(m.deal("W", "1.00")), unknown, before}}
	venue := m.gatewayWith(exchange, hung).forgetting(func(g gateway) { g.play(ofVenue) })
	buyer := m.gatewayWith(ada, hung).forgetting(func(g gateway) {
		g.play(refusals)
		g.answers("POST", "iso20022", m.sese023("I"), 422)
		check(t, c.Enact(t.Context(), c.sdk, protocol.Admit{Member: "Eve", Key: cast.Key("Eve")}))
		g.play(corrections)
	})
	m.listParties()
	venue.replay(ofVenue)
	buyer.replay(refusals)
	buyer.answers("POST", "iso20022", m.sese023("I"), 422, "REFUSED_BEFORE")
	buyer.answers("POST", "iso20022", m.sese023("I", "\n", "\r\n\t"), 422, "REFUSED_BEFORE")
	buyer.replay(corrections)
	buyer.answers("POST", "iso20022", m.sese023("I-anew"), 200)
}

// The network is asked before a row is signed, if it could not be when that was recorded.
func aRefusalOutlastsAnOutage(m market) {
	t, c := m.t, m.cluster
	side := strings.Replace(m.deal("F", "1.00"), bob, "Fay", 1)
	m.gatewayWith(ada, hung).forgetting(func(g gateway) { g.instruct("F", "side", side, "refused UNKNOWN_MEMBER") }).kill()
	check(t, c.Enact(t.Context(), c.sdk, protocol.Admit{Member: "Fay", Key: cast.Key("Fay")}))
	council := localnet.All()[:protocol.Authorities]
	c.each(c.Kill, council...)
	blind := m.gatewayWith(ada, hung)
	blind.instruct("F", "side", side, "unknown")
	correction := m.deal("F", "1.00")
	blind.instruct("F", "side", correction, "unknown REFERENCE_REUSED")
	blind.kill()
	c.each(c.StartNode, council...)
	check(t, c.WaitReady(t.Context(), council...))
	g := m.gatewayWith(ada, hung)
	g.instruct("F", "side", side, "refused REFUSED_BEFORE")
	g.instruct("F", "side", correction, "saved UNMATCHED")
	g.kill()
	m.gatewayWith(ada, hung).instruct("F", "side", correction, "saved UNMATCHED")
}

func anotherDesksVetoStands(m market) {
	// The older folder is the other desk.
	veto := func(g gateway, id string) gateway {
		return g.forgetting(func(desk gateway) {
			desk.instruct("desk-"+id, "trade", onHold(m.deal(id, "1.00")), "withheld HELD")
			desk.instruct("desk-end-"+id, "cancel", named("desk-"+id), "noted CANCELLED")
		})
	}
	day := []step{
		{"A", "trade", m.deal("A", "1.00"), "signed", "refused VETOED"},
		{"B1", "trade", m.deal("B", "1.00"), "signed", "cancelled"},
		{"B1-end", "cancel", named("B1"), "noted CANCELLED", "noted CANCELLED"},
		{"B2", "trade", m.deal("B", "1.00"), "signed", "refused VETOED"},
	}
	buyer := m.gatewayWith(ada, hung).forgetting(func(g gateway) { g.play(day) })
	buyer = veto(veto(veto(buyer, "A"), "B"), "C")
	buyer.replay(day)

	// A trade that waited is told why, just as one that did not, and the next lifts the veto.
	buyer.instruct("C1", "trade", onHold(m.deal("C", "1.00")), "withheld HELD")
	buyer.instruct("C1-go", "release", named("C1"), "refused VETOED")
	buyer.instruct("C2", "trade", onHold(m.deal("C", "1.00")), "withheld HELD")
	signature := buyer.instruct("C2-go", "release", named("C2"), "signed")
	m.gatewayWith(bob, hung).instruct("C", "trade", countersigned(m.deal("C", "1.00"), signature), "saved")
}

func aNewKeyRevivesNothing(m market) {
	t, c := m.t, m.cluster
	day := []step{
		{"K", "trade", m.deal("K", "1.00"), "signed", "refused REFUSED_BEFORE"},
		{"K-end", "cancel", named("K"), "noted CANCELLED", "provisional UNKNOWN_REFERENCE"},
		{"L", "trade", m.deal("L", "1.00"), "signed", "signed"},
		{"L-twice", "trade", m.deal("L", "1.00"), "refused TRADE_REPEATED", "refused REFUSED_BEFORE"},
	}
	m.gatewayWith(ada, hung).forgetting(func(g gateway) { g.play(day) }).kill()
	m.tool(harness.Korvane(t), "keygen", "--dir", "new", "--member", ada)
	key, err := config.ReadKey(filepath.Join(c.dir, "new", "member.key"))
	check(t, err)
	check(t, c.Enact(t.Context(), c.sdk, protocol.ReplaceKey{Member: ada, Key: key.Public()}))
	m.gatewayWith(ada, hung, "--key", "new/member.key").replay(day)
}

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

// A step is an instruction, with its result.
type step struct{ reference, kind, fields, result string }

func (g gateway) play(day []step) {
	g.t.Helper()
	for _, s := range day {
		g.instruct(s.reference, s.kind, s.fields, s.result)
	}
}

// replay gives a day again after a restore, one by one and then in one call. None of it may be answered, or even recorded once the folder is locked.
func (g gateway) replay(day []step) {
	g.t.Helper()
	if g.catchesUp {
		g.repeat(day)
		return
	}
	var calls []string
	for _, s := range day {
		g.instruct(s.reference, s.kind, s.fields, locked)
		calls = append(calls, instruction(s.reference, s.kind, s.fields))
	}
	for _, r := range call[gw.InstructResponse](g, "%s", oneCall(calls...)).Results {
		g.is(r, locked)
	}
	if _, after, _ := strings.Cut(g.admin(g.firm, "log"), "the gateway locked"); strings.Count(after, "\n") > 0 {
		g.t.Errorf("the locked folder has gone on: %s", after)
	}
}

// repeat is replay for a folder that catches up. Each instruction is answered, and none is taken for new.
func (g gateway) repeat(day []step) {
	g.t.Helper()
	began := time.Now()
	var calls []string
	for _, s := range day {
		calls = append(calls, instruction(s.reference, s.kind, s.fields))
	}
	// One repeat meets the folder as it starts. A call waits only 2 s for that to catch up, and may then get NOT_SEALED.
	if r := call[gw.InstructResponse](g, "%s", calls[0]).Results[0]; r.Outcome == "unknown" {
		g.is(r, "unknown NOT_SEALED")
	}
	await(g.t, "the folder to catch up", func() bool { // Until then it cannot say that a reference is unused.
		status, _, err := g.request("POST", service+"/Find", `{"target": {"reference": "unused"}}`)
		check(g.t, err)
		return status == http.StatusNotFound
	})
	for _, body := range append(calls, oneCall(calls...)) {
		for _, r := range call[gw.InstructResponse](g, "%s", body).Results {
			if r.Outcome == "unknown" {
				g.t.Errorf("a repeat gets %v", r)
			}
		}
	}
	for _, e := range call[gw.GetLogResponse](g, "{}").Events {
		if at, err := time.Parse(time.RFC3339, e.At); err != nil || e.Action == "instructed" && at.After(began) {
			g.t.Errorf("a repeat is taken for new: %v: %v", e, err)
		}
	}
}

// lapse deletes the gateways' records at the authorities, as they do after a week.
func (m market) lapse() {
	for _, id := range localnet.All()[:protocol.Authorities] {
		files, err := filepath.Glob(filepath.Join(m.DataDir(id), "journals", "*"))
		check(m.t, err)
		for _, file := range files {
			check(m.t, os.Remove(file))
		}
	}
}

const locked = "unknown FOLDER_LOCKED"

// backUp copies the folder, and returns the gateway that then runs on it.
func (g gateway) backUp() gateway {
	g.kill()
	check(g.t, os.RemoveAll(filepath.Join(g.dir, g.firm+"-older")))
	g.tool("cp", "-a", g.firm, g.firm+"-older")
	return g.gatewayWith(g.firm, hung)
}

// restore puts that copy back. Unless the market says otherwise, that is too late for it to catch up.
func (g gateway) restore(flags ...string) gateway {
	g.kill()
	check(g.t, os.RemoveAll(filepath.Join(g.dir, g.firm)))
	g.tool("mv", g.firm+"-older", g.firm)
	if !g.catchesUp {
		g.lapse()
	}
	return g.gatewayWith(g.firm, hung, flags...)
}

// forgetting restores the folder to what it was before something was done.
func (g gateway) forgetting(do func(gateway)) gateway {
	g = g.backUp()
	do(g)
	return g.restore()
}

// atAnotherDesk does something at a gateway of the same firm that has a new folder, and unlimited sums.
func (g gateway) atAnotherDesk(do func(gateway)) {
	m := g.market
	m.tokens = map[[2]string]string{}
	m.desk = "-desk"
	check(g.t, os.RemoveAll(filepath.Join(g.dir, g.firm+m.desk)))
	m.addCallers(g.firm)
	m.admin(g.firm, "sums", "--cash", "unlimited", "--face", "unlimited")
	desk := m.gatewayWith(g.firm, hung)
	defer desk.kill()
	do(desk)
}

// unlock has two persons do so, and adds the callers again.
func (g gateway) unlock() gateway {
	for _, person := range []string{"olive", "peter"} {
		g.admin(g.firm, "caller", person, "--may", "read,approve", "--person")
	}
	g.has(g.admin(g.firm, "unlock", "olive"), "A second person")
	g.has(g.admin(g.firm, "unlock", "peter"), "is unlocked", "Removed desk")
	g.addCallers(g.firm)
	return g.by("desk")
}

func (g gateway) statusOf(id string) *gw.Status {
	g.t.Helper()
	return call[gw.FindResponse](g, `{"target": %s}`, g.byID(id)).Status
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

// TestRestoredFolders has its parts share one cluster, one after another. Each begins with empty folders.
func TestRestoredFolders(t *testing.T) {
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
		{"AnEarlyReleaseSparesAnotherDesksHold", anEarlyReleaseSparesAnotherDesksHold}, {"TwoPersonsUnlock", twoPersonsUnlock}, {"ACopyActsBesideTheOther", aCopyActsBesideTheOther},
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

// These parts of TestRestoredFolders end in the same way if the folder catches up, and answers the replay.
func TestAFolderThatCatchesUpTakesAReplayForARepeat(t *testing.T) {
	t.Parallel()
	c := create(t, localnet.Options{})
	c.start(0)
	for _, part := range []func(market){
		aWordSparesWhatFollowedIt, aWordThatWasOverStaysSo, aRefusedSideOutdoesNothing, anUnsentMarkStaysOutdone, aMarkOfAPairStaysOutdone,
		aWordOnWhatWasUnsentActsOnce, anEarlyReleaseSparesAnotherDesksHold, aNewKeyRevivesNothing,
	} {
		t.Run("", func(t *testing.T) {
			check(t, errors.Join(os.RemoveAll(filepath.Join(c.dir, ada)), os.RemoveAll(filepath.Join(c.dir, bob))))
			m := plainMarket(&cluster{Cluster: c.Cluster, t: t, dir: c.dir, sdk: c.sdk})
			m.catchesUp = true
			part(m)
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
		{"N-end", "cancel", m.byID("N"), "provisional NOT_SAVED"},
		{"N", "side", m.deal("N", "1.00"), "saved"},

		{"R-go", "release", m.byID("R"), "provisional NOT_SAVED"},
		{"R", "side", onHold(m.deal("R", "1.00")), "saved"},

		{"Q-stop", "hold", m.byID("Q"), "provisional NOT_SAVED"},
		{"Q-go", "release", m.byID("Q"), "provisional NOT_SAVED"},
		{"Q", "side", m.deal("Q", "1.00"), "saved"},

		{"H-kept", "trade", onHold(m.deal("H", "9.00")), "withheld HELD"},
		{"H-stop", "hold", m.byID("H"), "noted"},
		{"H", "side", m.deal("H", "1.00"), "saved"},

		{"P-go", "release", m.byID("P"), "provisional NOT_SAVED"},
		{"P", "side", m.deal("P", "1.00"), "saved"},

		{"W1", "trade", m.deal("W", "9.00"), "signed"},
		{"W1-end", "cancel", named("W1"), "noted CANCELLED"},
		{"W1-end-again", "cancel", m.byID("W"), "noted CANCELLED"},
		{"W2", "trade", whole("W"), "saved"},

		{"T-signed", "trade", m.deal("T", "1.00"), "signed"},
		{"T", "trade", whole("T"), "saved"},

		{"U-held", "trade", onHold(m.deal("U", "1.00")), "withheld HELD"},
		{"U-go", "release", named("U-held"), "signed"},
		{"U", "trade", whole("U"), "saved"},

		{"X-side", "side", m.deal("X", "1.00"), "saved UNMATCHED"},
		{"X", "trade", whole("X"), "saved"},

		{"Y-signed", "trade", m.deal("Y", "1.00"), "signed"},
		{"Y", "trade", whole("Y"), "saved"},
		{"Z", "trade", whole("Z"), "saved"},

		{"G", "side", m.deal("G", "1.00"), "saved UNMATCHED"},
		{"G-end", "cancel", named("G"), "saved SIDE_WITHDRAWN"},

		{"J", "side", m.deal("J", "2.00"), "saved UNMATCHED"},
		{"J-whole", "trade", whole("J"), "saved"},

		{"V", "side", onHold(m.deal("V", "1.00")), "saved"},
		{"V-go", "release", named("V"), "saved"},
	}
	for i := range protocol.ModificationsSearched + 1 {
		day = append(day, step{fmt.Sprint("V-stop-", i), "hold", named("V"), "saved"})
	}
	other := step{"O-end", "cancel", m.byID("O"), "provisional NOT_SAVED"}
	buyer := m.gatewayWith(ada, hung)
	buyer.instruct("Y-side", "side", m.deal("Y", "1.00"), "saved UNMATCHED")
	buyer.instruct("Y-side-end", "cancel", named("Y-side"), "saved SIDE_WITHDRAWN")
	buyer.instruct("Z-side", "side", m.deal("Z", "1.00"), "saved UNMATCHED")
	buyer = buyer.backUp()
	buyer.play(append(day, other))
	buyer.atAnotherDesk(func(desk gateway) { desk.instruct("P-stop", "hold", m.byID("P"), "saved") })
	for _, id := range []string{"T", "U", "X", "Y", "Z"} {
		if owner := buyer.statusOf(id).Reference; owner != id {
			t.Errorf("the trade %s has gone to %s", id, owner)
		}
	}
	buyer.play([]step{{"N-end", "cancel", m.byID("N"), "refused OVERTAKEN"}, {"R-go", "release", m.byID("R"), "refused OVERTAKEN"}, {"P-go", "release", m.byID("P"), "refused OVERTAKEN"}})

	// A word that found nothing still reaches what another desk has made since.
	buyer.atAnotherDesk(func(desk gateway) { desk.instruct("O", "side", m.deal("O", "1.00"), "saved") })
	buyer.instruct(other.reference, other.kind, other.fields, "saved CANCELLATION_REQUESTED")

	buyer = buyer.restore()
	buyer.replay(day)
	for id, want := range map[string]string{"N": "", "R": "buyer", "Q": "", "H": "", "P": "buyer", "V": "buyer"} {
		if s := buyer.statusOf(id); s.OnHoldBy != want || strings.Contains(s.Why, "cancel") {
			t.Errorf("the trade %s is %v", id, s)
		}
	}
}

func aWordThatWasOverStaysSo(m market) {
	const waits, over = "provisional NOT_SAVED", "refused OVERTAKEN"
	exactly := strings.Replace(m.byID("c5"), "{", `{"reference": "c5", `, 1)
	day := []step{
		{"c1", "side", onHold(m.deal("c1", "1.00")), "saved UNMATCHED"},
		{"c1-go", "release", named("c1"), waits},
		{"c2", "side", m.deal("c2", "1.00"), "saved UNMATCHED"},
		{"c2-stop", "hold", named("c2"), waits},
		{"c2-first", "urgent", named("c2"), waits},
		{"c4-end", "cancel", m.byID("c4"), waits},
		{"c5-end", "cancel", exactly, waits},
		{"c3", "side", onHold(m.deal("c3", "1.00")), "saved UNMATCHED"},
		{"c3-go", "release", named("c3"), waits},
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
	buyer.atAnotherDesk(func(desk gateway) {
		desk.instruct("c4", "side", m.deal("c4", "1.00"), "saved")
		desk.instruct("c5", "side", m.deal("c5", "1.00"), "saved UNMATCHED")
	})
	buyer.replay(day)
	for id, want := range map[string]string{"c1": "buyer", "c2": "", "c3": "buyer", "c4": ""} {
		if s := buyer.statusOf(id); s.OnHoldBy != want || strings.Contains(s.Why, "cancel") {
			m.t.Errorf("the trade %s is %v", id, s)
		}
	}
}

func mandatesThatWereOverStaySo(m market) {
	const limits, over = `{"venue": "XAMS", "cash": "5.00", "face": "0.00"}`, "refused OVERTAKEN"
	g := m.gatewayWith(ada, hung).forgetting(func(g gateway) {
		g.instruct("GO", "mandate", limits, "awaiting_approval SECOND_PERSON")
		g.approve("GO", "saved")
		_, err := m.as(ada).RevokeMandate(m.t.Context(), exchange)
		check(m.t, err)
	})
	g.instruct("GO", "mandate", limits, locked)
	g.approve("GO", locked)
	g = g.unlock()

	later, err := m.as(ada).SetMandate(m.t.Context(), exchange, protocol.Limits{Cash: 2, Face: 2})
	check(m.t, err)
	g.forgetting(func(g gateway) {
		g.plant(&gw.Instruction{Reference: "UNHEARD", Kind: &gw.Instruction_RevokeMandate{RevokeMandate: exchange}}, later.Number)
		g.instruct("UNHEARD", "revokeMandate", `"XAMS"`, over)
	}).instruct("UNHEARD", "revokeMandate", `"XAMS"`, locked)
}

func aWordOnWhatWasUnsentActsOnce(m market) {
	const waits = "awaiting_approval OVER_DAILY_SUM"
	m.admin(ada, "sums", "--cash", "0.00", "--face", "0.00")
	seller := m.gatewayWith(bob, hung)
	day := []step{
		{"e1", "side", onHold(m.deal("e1", "1.00")), waits}, {"e2", "side", m.deal("e2", "1.00"), waits},
		{"e1-go", "release", named("e1"), "noted"}, {"e2-stop", "hold", named("e2"), "noted"},
	}
	buyer := m.gatewayWith(ada, hung).backUp()
	buyer.play(day)
	for _, id := range []string{"e1", "e2"} {
		seller.instruct(id, "side", m.deal(id, "1.00"), "saved UNMATCHED")
		buyer.approve(id, "saved")
	}
	buyer.atAnotherDesk(func(desk gateway) {
		desk.instruct("stop", "hold", m.byID("e1"), "saved")
		desk.instruct("go", "release", m.byID("e2"), "saved")
	})
	buyer.play(day[2:])
	buyer = buyer.restore()
	buyer.replay(day)
	if one, two := buyer.statusOf("e1"), buyer.statusOf("e2"); one.OnHoldBy != "buyer" || two.OnHoldBy != "" {
		m.t.Errorf("against the other desk's words the trades are %v and %v", one, two)
	}
}

func anEarlyReleaseSparesAnotherDesksHold(m market) {
	early := step{"EARLY", "release", named("S"), "provisional NOT_SAVED"}
	g := m.gatewayWith(ada, hung)
	g.instruct("S", "side", onHold(m.deal("early", "1.00")), "saved UNMATCHED")
	g = g.forgetting(func(g gateway) { g.play([]step{early}) })
	m.gatewayWith(bob, hung).instruct("S", "side", m.deal("early", "1.00"), "saved")
	g.atAnotherDesk(func(desk gateway) { desk.instruct("STOP", "hold", m.byID("early"), "saved") })
	g.replay([]step{early})
	if s := g.statusOf("early"); s.OnHoldBy != "buyer" {
		m.t.Errorf("the trade is %v", s)
	}
}

func twoPersonsUnlock(m market) {
	m.mintAs("for an unlock", protocol.ReserveLedger, ada, protocol.CashName, 50_00)
	seller, g := m.gatewayWith(bob, hung), m.gatewayWith(ada, hung)
	whole := m.deal("u-whole", "1.00")
	whole = onHold(countersigned(whole, seller.instruct("u-whole", "trade", whole, "signed")))
	g.instruct("u-whole", "trade", whole, "withheld HELD")
	m.admin(ada, "sums", "--cash", "10.00", "--face", "unlimited")
	const waits, closed = "awaiting_approval OVER_DAILY_SUM", "closed FOLDER_RESTORED"
	open := []step{
		{"u-paid", "transfer", payment(bob, "20.00"), waits}, {"u-unpaid", "transfer", payment(bob, "21.00"), waits},
		{"u-sent", "side", m.deal("u-sent", "20.00"), waits}, {"u-unsent", "side", m.deal("u-unsent", "20.00"), waits},
	}
	g.play(open)
	g = g.forgetting(func(g gateway) {
		g.instruct("u-go", "release", named("u-whole"), "saved")
		g.approve("u-paid", "saved")
		g.approve("u-sent", "saved UNMATCHED")
	})
	before := g.cash()
	g.instruct("u-whole", "trade", whole, locked) // It was sent, so it must not be called withheld.
	g.is(g.find("u-unsent").Record.Result, locked)
	g.is(g.find("u-whole").Record.Result, "saved")
	g.comesToHealth("NOT_SERVING")
	m.has(m.admin(ada, "unlock"), "which this copy lacks")

	stale := g
	g = g.unlock()
	stale.answers("POST", service+"/GetInfo", "{}", 401)
	g.comesToHealth("SERVING")
	for _, s := range open {
		g.instruct(s.reference, s.kind, s.fields, closed)
	}
	g.is(g.find("u-unpaid").Record.Result, closed)
	g.is(g.find("u-paid").Record.Result, "saved")
	g.instruct("u-end-sent", "cancel", named("u-sent"), "saved SIDE_WITHDRAWN")
	g.instruct("u-end-unsent", "cancel", named("u-unsent"), "saved SIDE_WITHDRAWN")
	g.instruct("u-end-unpaid", "cancel", named("u-unpaid"), "noted CANCELLED")
	g.instruct("u-anew", "transfer", payment(bob, "0.01"), waits)
	g.approve("u-anew", "saved")
	if paid := before - g.cash(); paid != 1 {
		m.t.Errorf("%d cents are paid", paid)
	}
	if out, code := m.korvane("", "gateway", "unlock", "--dir", ada); code == 0 || !strings.Contains(out, "not locked") {
		m.t.Errorf("another unlock exits with %d: %s", code, out)
	}
}

// A standby is started beside its primary, and then each is called.
func aCopyActsBesideTheOther(m market) {
	primary := m.gatewayWith(ada, hung)
	primary.instruct("k1", "trade", m.deal("k1", "1.00"), "signed")
	primary = primary.backUp()
	m.desk = "-older"
	standby := m.gatewayWith(ada, hung)
	standby.comesToHealth("SERVING")
	primary.comesToHealth("SERVING")
	standby.instruct("k2", "trade", m.deal("k2", "1.00"), "signed")
	primary.instruct("k2", "trade", m.deal("k3", "1.00"), "refused REFERENCE_REUSED")
	primary.instruct("k3", "trade", m.deal("k2", "1.00"), "refused TRADE_REPEATED")
	primary.instruct("k5", "trade", m.deal("k5", "1.00"), "signed")
	standby.instruct("k4", "trade", m.deal("k4", "1.00"), "signed")
}

// The page names a trade by its id.
func aPersonReachesACorrectionFromAnotherDesk(m market) {
	m.gatewayWith(bob, hung).instruct("f", "side", m.deal("f", "1.00"), "saved UNMATCHED")
	g := m.gatewayWith(ada, hung)
	g.instruct("wrong", "side", m.deal("f", "2.00"), "saved UNMATCHED")
	g.instruct("undo", "cancel", named("wrong"), "saved SIDE_WITHDRAWN")
	g.atAnotherDesk(func(desk gateway) { desk.instruct("right", "side", onHold(m.deal("f", "1.00")), "saved") })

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
	g := m.gatewayWith(ada, hung)
	g.atAnotherDesk(func(desk gateway) {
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
		{"DUP", "side", onHold(m.deal("DUP", "1.00")), "saved UNMATCHED"},
		{"DUP-go", "release", m.byID("DUP"), "provisional NOT_SAVED"},
		{"DUP-twice", "side", m.deal("DUP", "1.00"), "refused TRADE_REPEATED"},
	}
	buyer := m.gatewayWith(ada, hung).forgetting(func(g gateway) {
		g.play(day[:2])
		m.gatewayWith(bob, hung).instruct("DUP", "side", m.deal("DUP", "1.00"), "saved")
		g.play(day[2:])
		g.instruct("DUP-go", "release", m.byID("DUP"), "saved")
	})
	buyer.replay(day)
	if s := buyer.statusOf("DUP"); s.OnHoldBy != "" {
		m.t.Errorf("the released trade is %v", s)
	}
}

// A mark is taken in an outage, and never sent. The firm then says the opposite, and goes on to change the trade.
func anUnsentMarkStaysOutdone(m market) {
	m.gatewayWith(bob, hung).instruct("MARK", "side", m.deal("MARK", "1.00"), "saved UNMATCHED")
	buyer := m.gatewayWith(ada, hung)
	buyer.instruct("MARK", "side", m.deal("MARK", "1.00"), "saved")
	day := []step{
		{"MARK-on", "urgent", named("MARK"), "refused OVERTAKEN"},
		{"MARK-off", "notUrgent", named("MARK"), "saved"},
		{"MARK-stop", "hold", named("MARK"), "saved"},
	}
	buyer = buyer.forgetting(func(g gateway) {
		g.plant(&gw.Instruction{Reference: "MARK-on", Kind: &gw.Instruction_Urgent{Urgent: &gw.Target{Reference: "MARK"}}}, store.NoBasis)
		g.play(day[1:])
		g.play(day)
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
	day := []step{{"PAIR-on", "urgent", named("PAIR"), "refused OVERTAKEN"}, {"PAIR-off", "notUrgent", pair, "saved"}}
	buyer = buyer.forgetting(func(g gateway) {
		g.plant(&gw.Instruction{Reference: "PAIR-on", Kind: &gw.Instruction_Urgent{Urgent: &gw.Target{Reference: "PAIR"}}}, store.NoBasis)
		g.play(day[1:])
		g.play(day)
	})
	buyer.replay(day)
}

func aRefusalStands(m market) {
	t, c := m.t, m.cluster
	c.mint(protocol.ReserveLedger, ada, protocol.CashName, 100_00)
	m.addCallers(exchange)
	m.admin(exchange, "sums", "--cash", "unlimited", "--face", "unlimited")
	const unknown = "refused UNKNOWN_MEMBER"
	withEve := func(fields string) string { return strings.Replace(fields, bob, "Eve", 1) }
	refusals := []step{
		{"D", "trade", m.deal("D", "1.00"), "signed"},
		{"D-twice", "trade", m.deal("D", "1.00"), "refused TRADE_REPEATED"},
		{"D-end", "cancel", named("D"), "noted CANCELLED"},
		{"W", "trade", withEve(m.deal("W", "1.00")), unknown},
		{"H", "trade", withEve(onHold(m.deal("H", "1.00"))), unknown},
		{"S-end", "cancel", withEve(m.byID("S")), unknown},
		{"S", "side", withEve(m.deal("S", "1.00")), unknown},
		{"P", "transfer", payment("Eve", "1.00"), unknown},
	}
	corrections := []step{
		{"H-anew", "trade", withEve(onHold(m.deal("H", "1.00"))), "withheld HELD"},
		{"S", "side", withEve(m.deal("S", "2.00")), "saved UNMATCHED"},
		{"P", "transfer", payment(bob, "1.00"), "saved"},
	}
	ofVenue := []step{{"W", "trade", withEve(m.deal("W", "1.00")), unknown}}
	venue := m.gatewayWith(exchange, hung).forgetting(func(g gateway) { g.play(ofVenue) })
	buyer := m.gatewayWith(ada, hung).forgetting(func(g gateway) {
		g.play(refusals)
		g.answers("POST", "iso20022", m.sese023("I"), 422)
		check(t, c.Enact(t.Context(), c.sdk, protocol.Admit{Member: "Eve", Key: cast.Key("Eve")}))
		g.play(refusals[3:])
		m.listParties()
		g.answers("POST", "iso20022", m.sese023("I", "\n", "\r\n\t"), 422, "refused before")
		g.play(corrections)
		g.answers("POST", "iso20022", m.sese023("I-anew"), 200)
	})
	venue.replay(ofVenue)
	buyer.replay(append(refusals, corrections...))
	buyer.answers("POST", "iso20022", m.sese023("I-anew"), 503, "FOLDER_LOCKED") // The directory is as old as the folder.
	m.listParties()
	buyer.answers("POST", "iso20022", m.sese023("I"), 503, "FOLDER_LOCKED")
}

// The folder is restored while the council is away.
func aRefusalOutlastsAnOutage(m market) {
	t, c := m.t, m.cluster
	side := strings.Replace(m.deal("F", "1.00"), bob, "Fay", 1)
	m.gatewayWith(ada, hung).forgetting(func(g gateway) { g.instruct("F", "side", side, "refused UNKNOWN_MEMBER") }).kill()
	check(t, c.Enact(t.Context(), c.sdk, protocol.Admit{Member: "Fay", Key: cast.Key("Fay")}))
	council := localnet.All()[:protocol.Authorities]
	c.each(c.Kill, council...)
	blind := m.gatewayWith(ada, hung)
	blind.instruct("F", "side", side, "unknown NOT_SEALED")
	c.each(c.StartNode, council...)
	check(t, c.WaitReady(t.Context(), council...))
	blind.kill()
	g := m.gatewayWith(ada, hung)
	g.instruct("F", "side", side, locked)
	g.unlock().instruct("F", "side", side, "closed FOLDER_RESTORED")
}

func anotherDesksVetoStands(m market) {
	buyer := m.gatewayWith(ada, hung)
	buyer.play([]step{
		{"A", "trade", m.deal("A", "1.00"), "signed"},
		{"B1", "trade", m.deal("B", "1.00"), "signed"},
		{"B1-end", "cancel", named("B1"), "noted CANCELLED"},
		{"B2", "trade", m.deal("B", "1.00"), "signed"},
	})
	buyer.atAnotherDesk(func(desk gateway) {
		for _, id := range []string{"A", "B", "C"} {
			desk.instruct("desk-"+id, "trade", onHold(m.deal(id, "1.00")), "withheld HELD")
			desk.instruct("desk-end-"+id, "cancel", named("desk-"+id), "noted CANCELLED")
		}
	})
	for reference, id := range map[string]string{"A": "A", "B1": "B", "B2": "B"} {
		buyer.instruct(reference, "trade", m.deal(id, "1.00"), "cancelled")
	}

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
		{"K", "trade", m.deal("K", "1.00"), "signed"},
		{"K-end", "cancel", named("K"), "noted CANCELLED"},
		{"L", "trade", m.deal("L", "1.00"), "signed"},
		{"L-twice", "trade", m.deal("L", "1.00"), "refused TRADE_REPEATED"},
	}
	g := m.gatewayWith(ada, hung).backUp()
	g.play(day)
	m.tool(harness.Korvane(t), "keygen", "--dir", "new", "--member", ada)
	key, err := config.ReadKey(filepath.Join(c.dir, "new", "member.key"))
	check(t, err)
	check(t, c.Enact(t.Context(), c.sdk, protocol.ReplaceKey{Member: ada, Key: key.Public()}))
	g.restore("--key", "new/member.key").replay(day)
}

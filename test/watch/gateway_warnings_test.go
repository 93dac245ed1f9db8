//go:build long

package watch

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"path"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	gw "korvane.example/korvane/api/korvane/gateway/v1"
	"korvane.example/korvane/internal/base/idle"
	"korvane.example/korvane/internal/lab/localnet"
	"korvane.example/korvane/protocol"
)

// A relay stands between the browser and a gateway, which a test may replace.
type relay struct {
	url    string
	target atomic.Pointer[url.URL]
	// breaks has instructions and approvals fail on their way. They wait first, for as long as holds is set.
	breaks, holds atomic.Bool
	writes        atomic.Int32
}

func relayTo(t *testing.T, g gateway) *relay {
	r := new(relay)
	r.turnTo(t, g)
	proxy := &httputil.ReverseProxy{Rewrite: func(p *httputil.ProxyRequest) {
		p.SetURL(r.target.Load())
		p.Out.Host = p.In.Host
	}, ErrorHandler: func(w http.ResponseWriter, _ *http.Request, _ error) { w.WriteHeader(http.StatusBadGateway) }}
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		if method := path.Base(request.URL.Path); method == "Instruct" || method == "Approve" {
			r.writes.Add(1)
			for r.holds.Load() && t.Context().Err() == nil {
				_ = idle.For(t.Context(), 20*time.Millisecond)
			}
			if r.breaks.Load() {
				panic(http.ErrAbortHandler)
			}
		}
		proxy.ServeHTTP(w, request)
	}))
	t.Cleanup(server.Close)
	r.url = server.URL
	return r
}

func (r *relay) turnTo(t *testing.T, g gateway) {
	target, err := url.Parse(g.url)
	check(t, err)
	r.target.Store(target)
}

// doubleClick leaves the mouse where the element was at the first click.
func (p page) doubleClick(selector string) {
	p.t.Helper()
	at, err := chromedp.Run(p.ctx, chromedp.Evaluate[[2]float64](fmt.Sprintf(
		`(box => [box.x + box.width / 2, box.y + box.height / 2])(document.querySelector(%q).getBoundingClientRect())`, selector)))
	check(p.t, err)
	p.do(chromedp.MouseClickXY(at[0], at[1]), chromedp.MouseClickXY(at[0], at[1], chromedp.ClickCount(2)))
}

func TestAFailureStaysInSightOnTheGatewaysPage(t *testing.T) {
	t.Parallel()
	need(t, "chromium")
	c := create(t, localnet.Options{})
	c.start(0)
	c.mint(protocol.ReserveLedger, ada, protocol.CashName, 100_00)
	m := plainMarket(c)
	m.admin(ada, "caller", "olive", "--may", "read,instruct,approve", "--person")
	buyer, seller := m.gatewayWith(ada, hung), m.gatewayWith(bob, hung)
	seller.instruct("THEIRS", "side", m.terms(ada, 1, "1.00", inAWeek()), "saved UNMATCHED")
	buyer.instruct("OURS", "side", m.terms(ada, 1, "1.00", inAWeek()), "saved")
	m.admin(ada, "sums", "--cash", "0", "--face", "0")
	buyer.instruct("MUCH", "transfer", payment(bob, "999.00"), "awaiting_approval OVER_DAILY_SUM")
	buyer.instruct("LITTLE", "transfer", payment(bob, "5.00"), "awaiting_approval OVER_DAILY_SUM")
	buyer.instruct("LATER", "transfer", payment(bob, "6.00"), "awaiting_approval OVER_DAILY_SUM")
	r := relayTo(t, buyer)
	p := logIn(t, gateway{url: r.url}, "olive")

	r.holds.Store(true)
	p.click(`#approvals [aria-label^="Approve MUCH"]`)
	p.doubleClick("#yes")
	await(t, "the approval to be on its way", func() bool { return r.writes.Load() > 0 })
	if p.count("#confirm[open]") == 0 {
		t.Error("a double click has closed the dialog")
	}
	p.click("#close")
	r.holds.Store(false)
	p.shows("#failure", "MUCH", "SHORTFALL")
	p.do(chromedp.EmulateViewport(1024, 400))
	p.evaluates("the warning is on the screen", `scrollTo(0, document.body.scrollHeight), scrollY > 0 && document.getElementById("failure").getBoundingClientRect().top === 0`)
	p.do(chromedp.EmulateViewport(1024, 900))

	// A second failure, which the dialog shows, joins the first.
	r.breaks.Store(true)
	p.submit("#find", "reference", "OURS")
	p.click(`#found [aria-label^="Hold OURS"]`)
	p.click("#yes")
	p.shows("#answer", "The outcome is unknown")
	p.shows("#answer.bad", "The gateway cannot be reached.")
	p.screenshot("operations-failed")
	p.click("#close")
	p.shows("#failure", "Hold OURS", "Approve MUCH")

	// Another process knows no sessions, like one that has restarted.
	r.breaks.Store(false)
	r.turnTo(t, m.gatewayWith(ada, hung))
	p.shows("#login", "Log in")
	p.shows("#failure", "Log in to see")
	p.lacks("body", "MUCH")
	p.submit("#login", "user", "olive", "password", staffPassword)
	p.shows("#failure", "Approve MUCH", "Hold OURS", "The gateway has no record of it")
	p.screenshot("operations-warnings")
	p.act(`#failure [aria-label^="Send again Hold OURS"]`, "OURS: Buy 1", "saved")
	p.shows("#held", "OURS")
	p.lacks("#failure", "OURS")
	p.click("#failure [data-dismiss]")
	p.comesToLack("#failure", "MUCH")

	p.act(`#approvals [aria-label^="Approve LITTLE"]`, "5.00", "Paid.")
	p.submit("#find", "reference", "LITTLE")
	p.shows("#found", "It is paid.")
	p.lacks("#failure", "LITTLE")

	// A warning follows what becomes of its instruction.
	r.breaks.Store(true)
	p.act(`#approvals [aria-label^="Approve LATER"]`, "6.00", "unknown")
	p.shows("#failure", "It still awaits approval.")
	call[gw.ApproveResponse](buyer.by("chief"), "%s", named("LATER"))
	p.shows("#failure .good", "Paid.", "Approve LATER")
}

func TestTheGatewaysPageFindsAndListsWhatAClerkNeeds(t *testing.T) {
	t.Parallel()
	need(t, "chromium")
	c := create(t, localnet.Options{})
	c.start(0)
	c.mint(protocol.ReserveLedger, ada, protocol.CashName, 100_00)
	c.mint(protocol.TitleNet, bob, bond, 100)
	m := plainMarket(c)
	m.admin(ada, "caller", "olive", "--may", "read,instruct,approve", "--person")
	buyer, seller := m.gatewayWith(ada, hung), m.gatewayWith(bob, hung)
	p := logIn(t, buyer, "olive")

	// A hold comes before the match, and the trade then settles.
	buyer.instruct("EARLY", "side", m.terms(ada, 1, "1.00"), "saved UNMATCHED")
	buyer.instruct("STOP", "hold", named("EARLY"), "provisional NOT_SAVED")
	p.shows("#provisional", "STOP", "Hold EARLY")
	seller.instruct("S-EARLY", "side", m.terms(ada, 1, "1.00"), "saved")
	p.submit("#find", "reference", "EARLY")
	p.shows("#found", "It is settled")
	p.submit("#find", "reference", "STOP")
	p.shows("#found", "NOT_SAVED")
	p.lacks("#found, #provisional", "is unmatched")
	p.shows("#provisional", "The trade EARLY is now settled")

	// These are healthy, so no list has them.
	long := strings.Repeat("W", 64)
	seller.instruct("S-LATER", "side", m.terms(ada, 2, "2.00", inAWeek()), "saved UNMATCHED")
	buyer.instruct(long, "side", m.terms(ada, 2, "2.00", inAWeek()), "saved")
	week := protocol.Timing{SettlementDate: protocol.DateOf(time.Now().AddDate(0, 0, 7)), MayHold: true}
	c.buyOn(ada, "BY-HAND", protocol.Terms{ISIN: bond, Quantity: 3, Cash: 3_00, Timing: week})
	p.submit("#find", "reference", "BY-HAND")
	p.act(`#found [aria-label^="Hold BY-HAND"]`, "3.00", "saved")
	p.submit("#find", "reference", "S-LATER")
	p.act(`#found [aria-label^="Hold `+long+`"]`, "2.00", "saved")
	p.shows("#held", "BY-HAND", long)
	events := call[gw.GetLogResponse](buyer, "{}").Events
	if !slices.ContainsFunc(events, func(e *gw.Event) bool { return e.Caller == "olive" && e.Instruction.GetHold().GetReference() == long }) {
		t.Errorf("the hold does not name the trade by the clerk's reference: %v", events)
	}
	p.submit("#find", "reference", "NOTHING")
	p.shows("#found", "nor has any open trade")

	buyer.instruct("TYPO", "transfer", payment(bob, "5"), "refused BAD_FIELD")
	buyer.instruct("MENDED", "transfer", payment(bob, "5"), "refused BAD_FIELD")
	p.shows("#turnedAway", "MENDED", "TYPO", "BAD_FIELD")
	buyer.instruct("MENDED", "transfer", payment(bob, "5.00"), "saved")
	p.comesToLack("#turnedAway", "MENDED")
	p.shows("#turnedAway", "TYPO")
	for _, width := range []int64{1024, 390} {
		p.do(chromedp.EmulateViewport(width, 900))
		p.fits(".scroll, html")
		p.screenshot(fmt.Sprint("operations-", width))
	}

	m.admin(ada, "sums", "--cash", "0", "--face", "0")
	many := make([]string, 1001)
	for i := range many {
		many[i] = fmt.Sprintf(`{"reference": "PAY-%d", "transfer": %s}`, i, payment(bob, "1.00"))
	}
	call[gw.InstructResponse](buyer, `{"instructions": [%s]}`, strings.Join(many, ","))
	p.shows("#approvals", "This shows 1000, and there are more.")
	p.click("#approvals [data-more]")
	p.shows("#approvals", "PAY-1000")
}

//go:build long

package watch

import (
	"errors"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	gw "korvane.example/korvane/api/korvane/gateway/v1"
	"korvane.example/korvane/internal/lab/localnet"
	"korvane.example/korvane/protocol"
)

// plainMarket gives Ada and Bob gateways' folders, for use on loopback.
func plainMarket(c *cluster) market {
	m := market{cluster: c, today: time.Now().UTC().Format(time.DateOnly), client: &http.Client{}, tokens: map[[2]string]string{}}
	for _, firm := range []string{ada, bob} {
		m.addCallers(firm)
		m.admin(firm, "sums", "--cash", "unlimited", "--face", "unlimited")
	}
	return m
}

func logIn(t *testing.T, g gateway, user string) page {
	p := open(t, need(t, "chromium"), g.url)
	p.do(chromedp.EmulateViewport(1024, 900))
	p.shows("#login", "Log in")
	p.submit("#login", "user", user, "password", staffPassword)
	p.shows("#account", user)
	return p
}

func (p page) comesToLack(selector, phrase string) {
	p.t.Helper()
	await(p.t, selector+" to lack "+phrase, func() bool { return !strings.Contains(p.text(selector), phrase) })
}

func TestTheGatewaysPageShowsThePresent(t *testing.T) {
	t.Parallel()
	need(t, "chromium")
	c := create(t, localnet.Options{})
	c.start(0)
	c.mint(protocol.ReserveLedger, ada, protocol.CashName, 10_000_00)
	c.mint(protocol.TitleNet, bob, bond, 1000)
	m := plainMarket(c)
	m.admin(ada, "caller", "olive", "--may", "read,instruct,approve", "--person")
	buyer, seller := m.gatewayWith(ada, hung), m.gatewayWith(bob, hung)
	trade := func(reference, ours, theirs string) {
		seller.instruct(reference, "side", theirs, "saved UNMATCHED")
		buyer.instruct(reference, "side", ours, "saved")
	}
	trade("NEAR", m.terms(ada, 1, "9900.00", `"tolerance": "25.00"`), m.terms(ada, 1, "9920.00"))
	trade("SHAPED", m.terms(ada, 2, "2.00", `"shape": 2`), m.terms(ada, 2, "2.00", `"shape": 2`))
	trade("UNDATED", m.terms(ada, 3, "3.00", `"hold": true`), m.terms(ada, 3, "3.00"))
	large := m.terms(ada, 4, "35761000000.00", inAWeek())
	trade("LARGE", large, large)
	seller.instruct("END", "cancel", named("LARGE"), "saved CANCELLATION_REQUESTED")
	m.buyUntilTomorrow(ada, "BY-HAND", 77_000_00)
	m.admin(ada, "sums", "--cash", "0", "--face", "0")
	buyer.instruct("HELD", "side", m.terms(ada, 5, "85000.00", `"hold": true`), "awaiting_approval OVER_DAILY_SUM")
	buyer.instruct("PAY", "transfer", payment(bob, "99999.00"), "awaiting_approval OVER_DAILY_SUM")
	p := logIn(t, buyer, "olive")

	p.shows("#rejected", "UNDATED", "HELD")
	p.shows("#approvals", "85,000.00", "on hold")
	buyer.instruct("GO", "release", named("HELD"), "noted")
	p.comesToLack("#approvals", "on hold")
	if p.count(`#approvals [aria-label^="Approve HELD"]`) != 1 || p.count(`#approvals [aria-label*="on hold"]`) > 0 {
		t.Error("the approver is told that a released side is on hold")
	}
	p.act(`#approvals [aria-label^="Approve PAY"]`, "99,999.00", "refused")
	p.shows("#refused", "PAY", "SHORTFALL")
	p.shows("#requests", "LARGE", "Bob has asked to cancel it")

	p.shows("#funding", "35,761,077,000.00")
	cut, err := chromedp.Run(p.ctx, chromedp.Evaluate[bool](`[...document.querySelectorAll("#funding .scroll, #funding td")].some(e => e.scrollWidth > e.clientWidth)`))
	if cut || err != nil {
		t.Errorf("an amount is cut off: %v", err)
	}
	p.submit("#find", "reference", "NEAR")
	p.shows("#found strong", "It is settled, for 9,920.00 EUR")
	p.submit("#find", "reference", "SHAPED")
	p.shows("#found", "in up to 2 parts", "It is settled")
	if p.count("#found button") > 0 {
		t.Error("a trade that has ended can be held or cancelled")
	}
	p.shows("#failing", "BY-HAND")
	p.submit("#find", "reference", "BY-HAND")
	p.shows("#found", "77,000.00")
	p.screenshot("operations-present")

	sides := make([]protocol.Obligation, 1002)
	for i := range sides {
		sides[i] = protocol.Obligation{Identity: protocol.Identity{TradeDate: protocol.DateOf(time.Now()), Buyer: ada, Seller: bob}, Terms: protocol.Terms{ISIN: bond, Quantity: 9, Cash: 9}}
		sides[i].Side.Reference = fmt.Sprint("FLOOD-", i)
	}
	sides[0].TradeID = "X\u202eY"
	_, err = m.as(bob).SendSides(t.Context(), sides...)
	check(t, err)
	p.click("#alleged [data-more]")
	p.shows("#alleged", "FLOOD-1001", "X<U+202E>Y")
}

func TestTheGatewaysPageInAnOutage(t *testing.T) {
	t.Parallel()
	need(t, "chromium")
	c := createWith(t, localnet.Options{}, func(g *protocol.Genesis) { g.CarryCycles = 1000 })
	c.start(0)
	c.mint(protocol.ReserveLedger, ada, protocol.CashName, 10_000_00)
	c.mint(protocol.TitleNet, bob, bond, 1000)
	m := plainMarket(c)
	m.admin(ada, "caller", "olive", "--may", "read,instruct", "--person")
	m.admin(ada, "caller", "oscar", "--may", "read,approve", "--person")
	buyer, hasty := m.gatewayWith(ada, hung), m.gatewayWith(ada, 3*time.Second)
	clerk := logIn(t, buyer, "olive")

	hasty.comesToHealth("SERVING")

	// ReserveLedger stalls, so the trade's cycle is cut and stays undecided.
	m.each(m.Pause, reserve...)
	hasty.comesToHealth("NOT_SERVING")
	m.gatewayWith(bob, hung).instruct("CUT", "side", m.terms(ada, 1, "1.00"), "saved UNMATCHED")
	first := buyer.instruct("CUT", "side", m.terms(ada, 1, "1.00"), "saved").Cycle
	await(t, "its cut-off", func() bool { return m.Network().Due(time.Now()) >= first })
	clerk.submit("#find", "reference", "CUT")
	clerk.click(`#found [aria-label^="Hold CUT"]`)
	clerk.shows("#caution", "rejected for good")
	clerk.act(`#found [aria-label^="Hold CUT"]`, "1.00", "saved")
	clerk.shows("#found", "Ada holds it", fmt.Sprintf("cycle %d is not yet decided", first), "it is rejected once")

	m.admin(ada, "sums", "--cash", "0", "--face", "0")
	buyer.instruct("PAY", "transfer", payment(bob, "5.00"), "awaiting_approval OVER_DAILY_SUM")
	approver := logIn(t, hasty, "oscar")
	approver.click(`#approvals [aria-label^="Approve PAY"]`)
	_, err := chromedp.Run(approver.ctx, chromedp.Evaluate[bool](`["yes", "close"].every(id => !document.getElementById(id).click())`))
	check(t, err)
	approver.shows("#failure", "The outcome is unknown")

	council := localnet.All()[:3]
	m.each(m.Pause, council...)
	await(t, "the disk to be in time", func() bool {
		_, unheld := try[gw.InstructResponse](hasty, instruction("STOP", "hold", named("CUT")))
		_, unapproved := try[gw.ApproveResponse](hasty.by("chief"), named("PAY"))
		return errors.Join(unheld, unapproved) == nil
	})
	clerk.shows("#unknown", "STOP", "may NOT be held", "The network has not answered lately.")
	m.each(m.Resume, council...)
	m.each(m.Resume, reserve...)

	approver.shows("#unknown", "The network answered at ", `Press "Send again"`)
	approver.click(`#unknown [aria-label^="Send again PAY"]`)
	await(t, "the approval to be saved", func() bool {
		if approver.count("#yes:enabled") > 0 {
			approver.click("#yes")
		}
		return strings.Contains(approver.text("#answer"), "is saved")
	})
	approver.comesToLack("#failure", "unknown")
}

//go:build long

package watch

import (
	"errors"
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"korvane.example/korvane/internal/lab/localnet"
	"korvane.example/korvane/protocol"
)

// fits waits until nothing in the elements needs scrolling sideways to be seen.
func (p page) fits(selector string) {
	p.t.Helper()
	await(p.t, selector+" to fit", func() bool {
		ok, _ := chromedp.Run(p.ctx, chromedp.Evaluate[bool](fmt.Sprintf(`[...document.querySelectorAll(%q)].every(e => e.scrollWidth <= e.clientWidth)`, selector)))
		return ok
	})
}

func TestTheConsoleAsksForTheDepositThatFundingAsksFor(t *testing.T) {
	t.Parallel()
	chromium, long := need(t, "chromium"), strings.Repeat("W", 64)
	c := createWith(t, localnet.Options{}, func(g *protocol.Genesis) {
		for _, name := range []string{"Dealer", "Fund", long} {
			g.Members = append(g.Members, protocol.MemberInfo{Name: name})
		}
	})
	c.start(0)
	c.mint(protocol.TitleNet, bob, bond, 100)
	c.mint(protocol.ReserveLedger, ada, protocol.CashName, 299_00)
	c.mint(protocol.ReserveLedger, "Fund", protocol.CashName, 999_000_00)
	c.buyUntilTomorrow("Dealer", "in", 1_000_000_00)
	soldOn := protocol.Obligation{
		Identity: protocol.Identity{TradeDate: protocol.DateOf(time.Now()), Buyer: "Fund", Seller: "Dealer", TradeID: "out"},
		Terms:    protocol.Terms{ISIN: bond, Quantity: 1, Cash: 999_000_00, Timing: protocol.Timing{LastDay: protocol.DateOf(time.Now().Add(24 * time.Hour))}},
	}
	check(t, errors.Join(c.as("Fund").SignObligation(&soldOn), c.as("Dealer").SignObligation(&soldOn)))
	_, err := c.as("Dealer").Submit(t.Context(), soldOn)
	check(t, err)
	for i := range 5 {
		c.buyUntilTomorrow(ada, fmt.Sprint("lot-", i), 300_00)
	}

	const password = "correct horse battery"
	first, second := gatedConsole(c, password), gatedConsole(c, password)
	p := open(t, chromium, first.url)
	p.shows("#login", "Log in")
	p.submit("#login", "user", "olive", "password", password)

	// Each of these begins to fail in a cycle of its own.
	for i, sum := range []string{"10.00", "20.00", "30.00"} {
		c.buyUntilTomorrow(long, fmt.Sprint("dated-", i), 10_00)
		p.shows("#unfunded", long+"\tCASH\t"+sum+" EUR")
	}
	p.shows("#unfunded", "3 accounts", "Ada\tCASH\t1,201.00 EUR\nDealer\tCASH\t1,000.00 EUR")
	for member, want := range map[string]int64{ada: 1201_00, "Dealer": 1000_00, long: 30_00} {
		f, err := c.as(member).Funding(t.Context(), nil)
		check(t, err)
		if cash := f.Needs[0]; cash.Short.Int64() != want {
			t.Errorf("funding asks %s for %v of %s, want %d", member, cash.Short, cash.Asset, want)
		}
	}
	p.shows("#shortfalls", long)
	for _, width := range []int64{1280, 390} {
		p.do(chromedp.EmulateViewport(width, 900))
		p.fits("#unfunded .scroll, #shortfalls .scroll, #cycles .scroll, html")
		p.screenshot(fmt.Sprint("deposits-", width))
	}

	// A login to another console of this host leaves this one's session alone.
	p.do(chromedp.Navigate(second.url))
	p.shows("#login", "Log in")
	p.submit("#login", "user", "olive", "password", password)
	p.shows("#account", "olive")
	p.do(chromedp.Navigate(first.url))
	p.shows("#account", "olive")

	c.mintAs("rest", protocol.ReserveLedger, ada, protocol.CashName, 1201_00)
	c.mint(protocol.ReserveLedger, "Dealer", protocol.CashName, 1000_00)
	c.mint(protocol.ReserveLedger, long, protocol.CashName, 30_00)
	p.shows("#shortfalls", "Nobody was short.")
	p.shows("#unfunded", "No member needs to deposit anything.")
}

const keepsUp = `"council": {"current": true, "carried": 0, "waiting": 0, "reservations": 0}, `

// timedCycle is a final one that settled 7 obligations, so many milliseconds after its cut-off. With 0 it was not timed.
func timedCycle(cycle, ms int) string {
	applied := 0
	if ms > 0 {
		applied = 1 + ms
	}
	return strings.NewReplacer(`"applied_ms": 0`, fmt.Sprint(`"applied_ms": `, applied), `"settled": "0"`, `"settled": "7"`).Replace(timelineOf(fmt.Sprint(cycle), 2))
}

// changing serves a state that the test can replace.
func changing(t *testing.T, first string) (p page, become func(state string)) {
	var state atomic.Value
	state.Store(first)
	return servedBy(t, need(t, "chromium"), "/", func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, state.Load()) }), func(s string) { state.Store(s) }
}

func TestOnlyAStepThatIsAwaitedIsShownAsRunning(t *testing.T) {
	t.Parallel()
	cutoff := time.Date(2026, 12, 31, 23, 59, 25, 0, time.UTC).UnixMilli() // The state is of 35 s later.
	timelines := fmt.Sprintf(`"timelines": [{"cycle": "3001", "cutoff_ms": %d, "cut_ms": %[1]d, "attempts": [
		{"digest": "", "legs": "0", "verdict": "VERDICT_UNSPECIFIED", "proposed_ms": %[1]d, "decided_ms": 0, "signers": [],
		"titlenet": {"answered_ms": 0, "applied_ms": 0, "signers": []}, "reserve": {"answered_ms": 0, "applied_ms": 0, "awaits_answer": true, "signers": []}}]}]`, cutoff)
	p, become := changing(t, stateWith(keepsUp+`"final_cycle": 3000, `, timelines))
	p.shows("#timeline", "Cycle 3001", "under way")
	if n := p.count("#timeline .waiting"); n != 1 || p.count("#timeline .attempt .lane:last-child .waiting") != 1 {
		t.Fatalf("%d steps are running, and not only ReserveLedger's lock", n)
	}
	p.shows("#timeline", "lock 35 s so far", "Some times and signers are not known.")

	become(stateWith(`"final_cycle": 3000, `, timelines))
	p.shows("#timeline", "under way when last seen")
	if p.count("#timeline .waiting") > 0 {
		t.Error("a step runs on though the authority is down")
	}
}

func TestFinalityAllowsForCyclesThatWereNotTimed(t *testing.T) {
	t.Parallel()
	hundred := func(untimed int) string {
		var all []string
		for i := range 100 {
			ms := 100 + i
			if i < untimed {
				ms = 0
			}
			all = append(all, timedCycle(3000+i, ms))
		}
		return strings.Replace(stateWith(keepsUp, `"timelines": [`+strings.Join(all, ",")+`]`), `"final": 3000`, `"final": 3099`, 1)
	}
	p, become := changing(t, hundred(5))
	p.shows("#finality", "median")
	p.lacks("#finality", "p99 199 ms")
	p.shows("#finality", "median 149 ms to 154 ms · p99 at least 198 ms", "5 of 100 not timed")
	p.screenshot("untimed")
	become(hundred(0))
	p.do(chromedp.Reload())
	p.shows("#finality", "median 149 ms · p99 198 ms")
	p.lacks("#finality", "not timed")
}

func TestTheHeadlineHasNoFiguresOfAnOlderCycle(t *testing.T) {
	t.Parallel()
	timelines := `"timelines": [` + timedCycle(3000, 123) + `]`
	p, become := changing(t, stateWith(keepsUp+`"final_cycle": 3000, `, timelines))
	p.shows("#verdict", "123 ms")
	become(stateWith(`"final_cycle": 3050, "headline": "Cycle 3050 is final.", `, timelines))
	p.shows("#verdict", "Cycle 3050 is final.")
	p.lacks("#verdict", "123 ms")
	become(stateWith(keepsUp+`"final_cycle": 3001, `, timelines))
	p.shows("#verdict", "123 ms\nfinality of cycle 3000")
}

func TestADoubleClickLogsInOnce(t *testing.T) {
	t.Parallel()
	var logins, turns atomic.Int32
	p := servedBy(t, need(t, "chromium"), "/", func(w http.ResponseWriter, r *http.Request) {
		switch call := r.PathValue("call"); {
		case call == "login":
			logins.Add(1)
			fmt.Fprint(w, "{}")
		case logins.Load() == 0:
			http.Error(w, `{"error": "Log in first."}`, http.StatusUnauthorized)
		case call == "state": // Each answer has the cycle, as those of two calls that overlap have.
			turns.Add(1)
			fmt.Fprint(w, stateWith(keepsUp, `"timelines": [`+timedCycle(3000, 5)+`]`))
		}
	})
	p.shows("#login", "Log in")
	p.evaluates("the button can be pressed twice", `(form => {
		form.user.value = form.password.value = "olive";
		return [1, 2].every(() => !form.querySelector("button").click());
	})(document.getElementById("login"))`)
	await(t, "some turns", func() bool { return turns.Load() >= 5 })
	if rows := p.count("#cycles tbody tr"); rows != 1 || logins.Load() != 1 {
		t.Fatalf("%d logins, and the cycle is listed %d times", logins.Load(), rows)
	}
	p.shows("#share", "7 settled")
}

func TestAFailedCallIsToldInPlainWords(t *testing.T) {
	t.Parallel()
	var broken atomic.Bool
	p := servedBy(t, need(t, "chromium"), "/", func(w http.ResponseWriter, _ *http.Request) {
		if broken.Load() {
			panic(http.ErrAbortHandler)
		}
		http.Error(w, "<h1>Bad Gateway</h1>", http.StatusBadGateway)
	})
	p.shows("#trouble", "or a proxy before it, answered with HTTP status 502.")
	broken.Store(true)
	p.shows("#trouble", "The console cannot be reached.")
}

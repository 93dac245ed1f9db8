//go:build long

package watch

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	pb "korvane.example/korvane/api/korvane/v1"
	"korvane.example/korvane/internal/lab/localnet"
	"korvane.example/korvane/internal/tools/console"
	"korvane.example/korvane/protocol"
	"korvane.example/korvane/test/harness"
)

var screenshots = flag.String("screenshots", "", "`folder` in which to save what the browser shows")

// A page is one tab of a real browser.
type page struct {
	t   *testing.T
	ctx context.Context
}

func open(t *testing.T, chromium, url string) page {
	// These already keep the browser from calling home, and lift its sandbox only for root.
	options := append(chromedp.DefaultExecAllocatorOptions[:], chromedp.ExecPath(chromium), chromedp.DisableGPU,
		chromedp.Flag("disable-component-update", true), chromedp.WSURLReadTimeout(hung))
	ctx, cancel := context.WithTimeout(context.Background(), 5*hung)
	t.Cleanup(cancel)
	ctx, cancel = chromedp.NewExecAllocator(ctx, options...)
	t.Cleanup(cancel)
	ctx, cancel = chromedp.NewContext(ctx)
	t.Cleanup(cancel)
	p := page{t, ctx}
	p.do(chromedp.EmulateViewport(1440, 900), chromedp.Navigate(url))
	return p
}

func (p page) do(steps ...chromedp.Action[chromedp.Void]) {
	p.t.Helper()
	check(p.t, chromedp.Do(p.ctx, steps...))
}

// text returns what a person sees in the elements. It is empty while a page loads.
func (p page) text(selector string) string {
	text, _ := chromedp.Run(p.ctx, chromedp.Evaluate[string](fmt.Sprintf(
		`[...document.querySelectorAll(%q)].filter(e => e.checkVisibility()).map(e => e.innerText ?? e.textContent).join("\n")`, selector)))
	return text
}

func (p page) count(selector string) int {
	p.t.Helper()
	n, err := chromedp.Run(p.ctx, chromedp.Evaluate[int](fmt.Sprintf(`document.querySelectorAll(%q).length`, selector)))
	check(p.t, err)
	return n
}

func (p page) shows(selector string, phrases ...string) {
	p.t.Helper()
	for _, phrase := range phrases {
		for end := time.Now().Add(hung); !strings.Contains(p.text(selector), phrase); time.Sleep(100 * time.Millisecond) {
			if time.Now().After(end) {
				p.t.Fatalf("%s never shows %q. The page has:\n%s", selector, phrase, p.text("body"))
			}
		}
	}
}

// click does not go by the element's place on the screen, which news may change at any moment.
func (p page) click(selector string) {
	p.t.Helper()
	await(p.t, selector+" to click on", func() bool {
		clicked, _ := chromedp.Run(p.ctx, chromedp.Evaluate[bool](fmt.Sprintf(`(e => (e?.click(), !!e))(document.querySelector(%q))`, selector)))
		return clicked
	})
}

// submit takes pairs of a field's name and its value.
func (p page) submit(form string, fields ...string) {
	p.t.Helper()
	for i := 0; i < len(fields); i += 2 {
		_, err := chromedp.Run(p.ctx, chromedp.Evaluate[string](fmt.Sprintf(`document.querySelector("%s [name=%s]").value = %q`, form, fields[i], fields[i+1])))
		check(p.t, err)
	}
	p.click(form + " button")
}

func (p page) screenshot(name string) {
	if *screenshots != "" {
		image, err := chromedp.Run(p.ctx, chromedp.FullScreenshot(100))
		check(p.t, err)
		check(p.t, os.WriteFile(filepath.Join(*screenshots, name+".png"), image, 0o644))
	}
}

func (p page) find(id protocol.Identity) {
	day := fmt.Sprintf("%04d-%02d-%02d", id.TradeDate/10000, id.TradeDate/100%100, id.TradeDate%100)
	p.submit("#search", "buyer", id.Buyer, "seller", id.Seller, "sender", "", "trade", id.TradeID, "date", day)
}

func TestTheConsoleOfARealNetwork(t *testing.T) {
	t.Parallel()
	chromium := need(t, "chromium")
	c, ctx := create(t, localnet.Options{Relays: true, Nodes: droppingReserve(t)}), t.Context()
	c.start(console.Shown)
	c.mint(protocol.ReserveLedger, ada, protocol.CashName, 5000_00)
	c.mint(protocol.TitleNet, bob, bond, 10)
	c.says(0, "SETTLING")
	paid, unpaid := c.buy(ada, "paid", 100_00), c.buy(hostile, "unpaid", 1234_56)
	margin := protocol.Request{Action: protocol.Margin, ID: "pledge", Member: ada, Beneficiary: bob, Asset: protocol.CashName, Amount: 777_00}
	ask := func(member string, q protocol.Request) {
		check(t, c.as(member).SignRequest(&q))
		_, err := c.as(member).Reserve(ctx, q)
		check(t, err)
	}
	ask(ada, margin)
	motion := protocol.Motion{Lapses: time.Now().Add(time.Hour).UnixMilli(), Note: "a drill", Changes: []protocol.Change{protocol.Halt{}}}
	check(t, c.Approve(ctx, c.sdk, motion, 0, 4))

	const password = "correct horse battery"
	for _, args := range [][]string{{"console", "key", "--config", c.ConfigPath(ours)}, {"console", "user", "olive"}} {
		if out, code := c.korvane(password+"\n", args...); code != 0 {
			t.Fatal(out)
		}
	}
	lines := serve(t, c.dir, harness.Korvane(t), "console", "--key", "watch.key", "--listen", "127.0.0.1:0", "--json")
	var served struct{ URL string }
	lines.Scan()
	check(t, json.Unmarshal(lines.Bytes(), &served))

	p := open(t, chromium, served.URL)
	p.shows("#login", "Log in")
	p.submit("#login", "user", "olive", "password", "not the password")
	p.shows("#login", "The name or the password is wrong.")
	p.screenshot("login")
	p.submit("#login", "user", "olive", "password", password)
	p.shows("#verdict", "Settling")
	p.shows("#groups", "7 of 7 signing", "can lose 2")
	await(t, "a day of cycles, in the list and in both plots", func() bool {
		return min(p.count("#cycles tbody tr"), p.count("#finality .bar"), p.count("#share .bar")) >= console.Shown
	})
	p.shows("#exposure", "pledge", "777.00")
	p.shows("#governance", "1 open", "2 of 5 approvals", "a drill", "Yet to approve: authorities 1, 2, 3, 5, 6", fmt.Sprintf("%x", [32]byte(c.Network().MotionDigest(motion))))
	if p.count("[data-action]") > 0 {
		t.Error("there are controls outside the demo")
	}

	p.find(paid)
	p.shows("#found", "and settled in cycle")
	p.find(protocol.Identity{TradeDate: paid.TradeDate, Buyer: ada, Seller: bob, TradeID: "none"})
	p.shows("#found", "No obligation is saved")
	p.find(unpaid)
	p.shows("#found", "and rejected in cycle", hostile+" lacked 1,234.56 EUR.")
	p.click("#found [data-cycle]")
	p.shows("#shortfalls", hostile, "1,234.56")
	p.shows("#timeline", "Attempt 1", "commit")
	chosen := p.text("#shortfalls h2")
	p.do(chromedp.Reload())
	p.shows("#shortfalls h2", chosen)
	if p.count("main img") > 0 {
		t.Error("a member's name has become markup")
	}
	p.screenshot("network")

	findsByReference(c, p)
	fitsAndHoldsStill(p)

	// The page follows, with nobody touching it.
	p.click("#timeline [data-cycle]")
	margin.Action, margin.Reservation, margin.ID = protocol.Release, margin.ID, "end"
	ask(bob, margin)
	p.shows("#exposure", "No reservation is held.")
	c.beforeALock(func() error { return c.Cut(reserve, localnet.All()[:protocol.Authorities]) })
	p.shows("#verdict", "Late", "waits for ReserveLedger to answer the lock")
	p.shows("#exposure", "locked", "TitleNet, cycle", "asked")
	p.shows("#timeline", "undecided")
	p.screenshot("late")
	c.Heal()
	p.shows("#verdict", "Settling")
	await(t, "a certificate's five signers, and each ledger's three", func() bool { return p.count("#timeline .signed") == 5+3+3 })
	check(t, c.Approve(ctx, c.sdk, motion, 1, 2, 3))
	p.shows("#verdict", "Halted")
	p.shows("#governance", "No motion is open.")

	p.click("[data-logout]")
	p.shows("#login", "Log in")
}

// A ledger has applied cycle 7, and was cut off before the council heard so. Cycle 8 is the one that waits.
func TestThePageTellsOfTheCycleThatIsLate(t *testing.T) {
	t.Parallel()
	chromium, files := need(t, "chromium"), httptest.NewServer(http.FileServer(http.Dir("../../internal/tools/console/web")))
	t.Cleanup(files.Close)
	p := open(t, chromium, files.URL+"/panels.js")
	_, err := chromedp.Run(p.ctx, chromedp.Evaluate[bool](`!!import("/panels.js").then(panels => document.body.textContent = "chosen: " + panels.chosen({
		state: { status: { at: "2027-01-01T00:00:00Z", final_cycle: 7 } }, pinned: "",
		cycles: [{ cycle: "6", final: true }, { cycle: "7", cutoff_ms: 7 }, { cycle: "8", cutoff_ms: 8 }],
	}).cycle)`))
	check(t, err)
	if p.shows("body", "chosen: "); p.text("body") != "chosen: 8" {
		t.Error(p.text("body"))
	}
}

// Without a quorum of authorities, a zero may mean that nobody knows, and liars can lower the committed cycle.
func TestThePageShowsNoFigureThatTheCouncilCannotVouchFor(t *testing.T) {
	t.Parallel()
	chromium, files := need(t, "chromium"), httptest.NewServer(http.FileServer(http.Dir("../../internal/tools/console/web")))
	t.Cleanup(files.Close)
	p := open(t, chromium, files.URL+"/panels.js")
	_, err := chromedp.Run(p.ctx, chromedp.Evaluate[bool](`!!import("/panels.js").then(panels => {
		const figures = (spare, rows) => [...panels.verdict({ cycles: [], state: { status: {
			state: "stalled", waiting_for: [], warnings: [], groups: [{ spare }], closed_cycle: 10, committed_cycle: 0,
			intake: { waiting_rows: rows, oldest_wait_seconds: rows, reported_rows: 0, reported_wait_seconds: 0 },
		} } }).querySelectorAll("strong")].slice(-3).map(figure => figure.textContent).join(", ");
		document.body.textContent = "figures: " + [figures(0, 0), figures(-1, 0), figures(-1, 9)].join(" | ");
	})`))
	check(t, err)
	if p.shows("body", "figures: "); p.text("body") != "figures: 0, 0 ms, 10 | –, –, – | 9, 9 s, –" {
		t.Error(p.text("body"))
	}
}

// A state that the page cannot describe would leave the last search's answer on the screen, and stop the page.
func TestThePageDescribesEveryStateOfATrade(t *testing.T) {
	t.Parallel()
	chromium, files := need(t, "chromium"), httptest.NewServer(http.FileServer(http.Dir("../../internal/tools/console/web")))
	t.Cleanup(files.Close)
	p := open(t, chromium, files.URL+"/panels.js")
	states, err := json.Marshal(slices.Sorted(maps.Keys(pb.Status_State_value)))
	check(t, err)
	_, err = chromedp.Run(p.ctx, chromedp.Evaluate[bool](fmt.Sprintf(`!!import("/panels.js").then(panels => {
		const describe = state => {
			try {
				return panels.found({ found: { at: 0, status: { state, parts: [], refusal: { message: "" } } } })[0].textContent;
			} catch (error) {
				return state + " throws " + error;
			}
		};
		document.body.textContent = "described: " + %s.map(describe).join(" | ");
	})`, states)))
	check(t, err)
	p.shows("body", "described: ")
	if text := p.text("body"); strings.Contains(text, "throws") || !strings.Contains(text, "no longer remembered") {
		t.Error(text)
	}
}

// The API gives a repair no time at which it lapses, which the page must not take for 1970.
func TestThePageSaysWhenEachMotionLapses(t *testing.T) {
	t.Parallel()
	chromium, files := need(t, "chromium"), httptest.NewServer(http.FileServer(http.Dir("../../internal/tools/console/web")))
	t.Cleanup(files.Close)
	p := open(t, chromium, files.URL+"/panels.js")
	_, err := chromedp.Run(p.ctx, chromedp.Evaluate[bool](`!!import("/panels.js").then(panels => {
		const motions = [0, 1798761600000, Date.UTC(9000, 0)].map((lapses_ms, mover) => ({ digest: "", approvals: [], changes: [], mover, lapses_ms }));
		document.body.replaceChildren(...panels.governance({ state: { exposure: { motions }, exposure_current: true } }));
	})`))
	check(t, err)
	p.shows("body", "authority/0, and lapses when that cycle is cut.", "authority/1, and lapses 2027-01-01 00:00 UTC.",
		"authority/2, and lapses 9000-01-01 00:00 UTC. A repair of the schedule can make it lapse at once.")
}

func TestTheDemoLetsANewcomerBreakIt(t *testing.T) {
	t.Parallel()
	chromium, program := need(t, "chromium"), harness.Korvane(t)
	if testing.Short() {
		t.Skip("it runs a cluster")
	}
	harness.AwaitRoom(t)
	lines := serve(t, "", program, "demo", "--stay", "--json")
	var told struct {
		Console string
		Report  struct{ Passed bool }
	}
	lines.Scan()
	check(t, json.Unmarshal(lines.Bytes(), &told))
	p := open(t, chromium, told.Console)
	p.shows("#groups", "When the demo has told its story")
	lines.Scan()
	if check(t, json.Unmarshal(lines.Bytes(), &told)); !told.Report.Passed {
		t.Fatal(lines.Text())
	}

	control := func(action, node string) { p.click(fmt.Sprintf("[data-action=%s][data-node=%q]", action, node)) }
	p.shows("#groups", "Kill a node", "7 of 7 signing")
	p.click("#search button")
	p.shows("#found", "Saved for cycle")
	p.shows("#exposure", "margin-")
	p.shows("#unfunded", "To deposit after cycle")
	p.screenshot("demo")

	// The first is the authority that the console has been reading.
	control("kill", "authority/0")
	p.shows(`[data-name="authority/0"]`, "no answer")
	p.shows("#account", "as authority/1 sees it")
	control("cut", "titlenet/2")
	p.shows(`[data-name="titlenet/2"]`, "cut off")
	p.shows("#verdict", "Settling", "TitleNet has no signer to spare")
	control("kill", "titlenet/3")
	p.shows("#verdict", "Stalled", "past its cut-off", "TitleNet needs 1 more")
	p.screenshot("stalled")
	for _, node := range []string{"authority/0", "titlenet/2", "titlenet/3"} {
		control("restore", node)
		p.shows(fmt.Sprintf("[data-name=%q]", node), "signing")
	}
	p.shows("#verdict", "Settling")
}

//go:build long

package watch

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"regexp"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"golang.org/x/crypto/bcrypt"

	"korvane.example/korvane/internal/lab/localnet"
	"korvane.example/korvane/internal/replica/config"
	"korvane.example/korvane/internal/tools/console"
	"korvane.example/korvane/internal/tools/site"
	"korvane.example/korvane/protocol"
)

func (p page) lacks(selector, phrase string) {
	p.t.Helper()
	if text := p.text(selector); strings.Contains(text, phrase) {
		p.t.Errorf("%s shows %q in:\n%s", selector, phrase, text)
	}
}

// newestListed returns the cycle in the first row of the list, or 0.
func (p page) newestListed() int {
	cycle, _ := strconv.Atoi(strings.TrimSpace(regexp.MustCompile(`(?m)^\d+\t`).FindString(p.text("#cycles"))))
	return cycle
}

// follow clicks on a link to a cycle, as a search may give one.
func (p page) follow(cycle uint64) {
	p.t.Helper()
	_, err := chromedp.Run(p.ctx, chromedp.Evaluate[bool](fmt.Sprintf(
		`(link => (link.dataset.cycle = %d, link.click(), link.remove(), true))(document.body.appendChild(document.createElement("button")))`, cycle)))
	check(p.t, err)
}

// A gate stands between the browser and the console. It can hang every call, or fail those that change something.
type gate struct {
	url             string
	hangs, failures atomic.Bool
}

// gatedConsole has one watch key, and the user olive.
func gatedConsole(c *cluster, password string) *gate {
	hash, err := bcrypt.GenerateFromPassword([]byte(password), bcrypt.MinCost)
	check(c.t, err)
	served, err := console.Start(console.Options{
		Network: c.Network(), Keys: config.WatchKeysBeside(c.GenesisPath())[:1], Users: site.Users{"olive": hash}, Listen: "127.0.0.1:0",
	})
	check(c.t, err)
	c.t.Cleanup(func() { served.Close() })
	target, err := url.Parse(served.URL)
	check(c.t, err)
	g, proxy := new(gate), httputil.NewSingleHostReverseProxy(target)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		for g.hangs.Load() && r.Context().Err() == nil {
			time.Sleep(50 * time.Millisecond)
		}
		if g.failures.Load() && r.Method == http.MethodPost {
			http.Error(w, "out of order", http.StatusBadGateway)
			return
		}
		proxy.ServeHTTP(w, r)
	}))
	c.t.Cleanup(server.Close)
	g.url = server.URL
	return g
}

func TestTheConsoleSaysWhatItDoesNotKnow(t *testing.T) {
	t.Parallel()
	chromium := need(t, "chromium")
	c := createWith(t, localnet.Options{Relays: true}, func(g *protocol.Genesis) {
		for i := range 60 {
			g.Members = append(g.Members, protocol.MemberInfo{Name: fmt.Sprint("Firm", i)})
		}
	})
	c.start(console.Shown + 2)
	c.mint(protocol.TitleNet, bob, bond, 100)
	const password = "correct horse battery"
	g := gatedConsole(c, password)
	p := open(t, chromium, g.url)
	p.shows("#login", "Log in")
	p.submit("#login", "user", "olive", "password", password)
	p.shows("#verdict", "Settling")

	// A cycle that the page no longer has, and one that nobody has yet.
	await(t, "the first cycle to have left the list", func() bool { return p.newestListed() >= console.Shown+2 })
	p.submit("#open-cycle", "cycle", " 1 ")
	p.shows("#timeline", "Cycle 1\n", "commit")
	p.shows("#shortfalls", "Shortfalls in cycle 1\n", "Nobody was short.")
	p.follow(1 << 30)
	p.shows("#timeline", "has not begun to settle cycle 1073741824")
	p.shows("#shortfalls", "Not known until cycle 1073741824 is committed.")
	p.click("#timeline [data-cycle]")

	// A dated trade goes on failing, though by less. Its id is pasted with a space.
	failing := c.buyUntilTomorrow(ada, "dated", 1000_00)
	pasted := failing
	pasted.TradeID += " "
	p.find(pasted)
	p.shows("#found", "failing, for the same reason since cycle", ", Ada lacked 1,000.00", "without the spaces", "By authority/0, at ")
	c.mint(protocol.ReserveLedger, ada, protocol.CashName, 600_00)
	p.shows("#shortfalls", ada, "1,000.00 EUR\nin cycle ")
	p.shows("#unfunded", "Ada\tCASH\t400.00 EUR")
	c.mintAs("more", protocol.ReserveLedger, ada, protocol.CashName, 500_00)
	p.shows("#found", "and settled in cycle")

	// More than a list holds.
	for i := range 51 {
		c.buyUntilTomorrow(fmt.Sprint("Firm", i), "unfunded", uint64(i+1)*1_00)
	}
	p.shows("#shortfalls", "51 accounts", "These are the 50 that held back the most obligations.")
	p.shows("#unfunded", "51 accounts", "These lack the most cash", "Must deposit\nFirm50\tCASH\t51.00 EUR")
	p.lacks("#unfunded", "Firm0")
	margins := make([]protocol.Request, 51)
	for i := range margins {
		margins[i] = protocol.Request{Action: protocol.Margin, ID: fmt.Sprint("pledge-", i), Member: ada, Beneficiary: bob, Asset: protocol.CashName, Amount: 1}
		check(t, c.as(ada).SignRequest(&margins[i]))
	}
	_, err := c.as(ada).Reserve(t.Context(), margins...)
	check(t, err)
	p.shows("#exposure", "51 held", "These are only the 50 largest reservations", "Nothing is locked for a cycle.")

	g.hangs.Store(true)
	p.shows("#trouble", "It has been silent")
	p.lacks("#verdict", "Settling")
	g.hangs.Store(false)
	p.shows("#verdict", "Settling")

	// The others go on locking, while our authority is cut off and then down.
	check(t, c.Cut([]protocol.NodeID{ours}, localnet.All()[1:]))
	p.shows("#account", "does not keep up")
	p.shows("#exposure", "Not known. It was last known at ")
	p.lacks("#exposure", "Nothing is locked")
	c.each(c.Kill, ours)
	p.shows("#account", "no authority of ours answers")
	p.lacks("#exposure", "Nothing is locked")
	p.lacks("#governance", "No motion is open")

	g.failures.Store(true)
	p.click("[data-logout]")
	p.shows("#failure", "you may still be logged in")
	g.failures.Store(false)
	p.click("[data-logout]")
	p.shows("#login", "Log in")
}

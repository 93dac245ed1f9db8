//go:build long

package watch

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/chromedp/chromedp"

	"korvane.example/korvane/internal/tools/console"
)

// scripted serves the console's page, with fixed answers in place of its API's.
func scripted(t *testing.T, chromium string, answer func(call, cycle string) string) page {
	return servedBy(t, chromium, "/#cycle=5", func(w http.ResponseWriter, r *http.Request) {
		text := answer(r.PathValue("call"), r.FormValue("cycle"))
		if text == "" {
			http.Error(w, `{"error": "No authority answers."}`, http.StatusBadGateway)
		}
		fmt.Fprint(w, text)
	})
}

func servedBy(t *testing.T, chromium, path string, api http.HandlerFunc) page {
	mux := http.NewServeMux()
	mux.Handle("/", http.FileServerFS(console.Files()))
	mux.Handle("/api/{call}", api)
	server := httptest.NewServer(mux)
	t.Cleanup(server.Close)
	return open(t, chromium, server.URL+path)
}

// stateWith is that of a network which has committed cycle 3000.
func stateWith(status, rest string) string {
	return `{"first": 3000, "final": 3000, ` + rest + `, "status": {` + status + `"at": "2027-01-01T00:00:00Z", "state": "settling", "warnings": [], "waiting_for": [],
		"currency": {"code": "EUR", "minor_digits": 2}, "committed_cycle": 3000, "groups": [{"spare": 2, "nodes": []}],
		"intake": {"waiting_rows": 0, "reported_rows": 0, "oldest_wait_seconds": 0, "reported_wait_seconds": 0}}}`
}

// timelineOf is that of an empty cycle, which was cut at 1 ms.
func timelineOf(cycle string, proposedMS int) string {
	return fmt.Sprintf(`{"cycle": %q, "final": true, "cutoff_ms": 1, "cut_ms": 1, "settled": "0", "carried": "0", "rejected": "0", "attempts": [
		{"digest": "", "legs": "0", "verdict": "VERDICT_COMMIT", "proposed_ms": %d, "decided_ms": 0, "signers": [],
		"titlenet": {"applied_ms": 0, "signers": []}, "reserve": {"applied_ms": 0, "signers": []}}]}`, cycle, proposedMS)
}

func (p page) evaluates(what, script string) {
	p.t.Helper()
	if ok, err := chromedp.Run(p.ctx, chromedp.Evaluate[bool](script)); !ok {
		p.t.Errorf("it is not so that %s: %v", what, err)
	}
}

func TestEachPanelSaysOnlyWhatItsFiguresMean(t *testing.T) {
	t.Parallel()
	p := scripted(t, need(t, "chromium"), func(call, cycle string) string {
		return map[string]string{
			"timeline":   timelineOf(cycle, 0),
			"obligation": `{"at": 0, "status": {"state": "STATE_SETTLED", "first_cycle": "1", "cycle": "2"}}`,
			"shortfalls": `{"total": "1", "accounts": [{"member": "The Northern Bank of Trade and Commerce, second desk", "asset": "CASH",
				"lacked": "120000000000000000", "carried": "4", "rejected": "0"}]}`,
			"state": stateWith(`"council": {"current": true, "lock_age_seconds": 32, "lock_age_is_bound": true, "carried": 0, "waiting": 0, "reservations": 0}, `,
				`"timelines": [`+timelineOf("3000", 12_001)+`], "exposure_current": true, "exposure": {"reserved_cash": "0", "reservations": [],
				"motions": [{"digest": "", "changes": [], "approvals": [0, 1, 2, 3, 4, 6]}], "locks": [
				{"ledger": "reserve", "cycle": "3000", "attempt": 1, "state": "locked", "verdict": "VERDICT_COMMIT", "legs": "2", "cash": "7", "debits": [{"member": "Ada", "asset": "CASH", "amount": "7"}]},
				{"ledger": "titlenet", "cycle": "3000", "attempt": 0, "state": "asked", "verdict": "VERDICT_ABORT", "legs": "0", "cash": "0", "debits": []}]}`),
		}[call]
	})
	p.shows("#timeline", "Cycle 5\n", "Some times and signers are not known.")
	p.lacks("#timeline", "away")
	p.shows("#shortfalls", "Most for one trade", "1,200,000,000,000,000.00 EUR")
	p.evaluates("no cell is cut", `[...document.querySelectorAll("#shortfalls td")].every(cell => cell.scrollWidth <= cell.clientWidth)`)
	p.shows("#exposure", "at most 32 s old", "has yet to report the commit", "Ada's 0.07 EUR", "no longer has the legs")
	p.lacks("#exposure", "0 legs")
	p.shows("#governance", "passed")
	p.lacks("#governance", "Yet to approve")
	p.shows("#verdict", "settled in that cycle")
	p.shows("#share", "No obligation was tried in cycles 3000 to 3000.")

	p.evaluates("the address can be changed", `!!(location.hash = "#cycle=3000")`)
	p.shows("#timeline", "Cycle 3000\n", "wait and net 12 s")

	p.submit("#search", "buyer", ada, "seller", bob, "trade", "T1")
	p.shows("#found", "settled in cycle 2")
	p.evaluates("the id can be edited", `document.querySelector("[name=trade]").dispatchEvent(new Event("input", { bubbles: true }))`)
	p.lacks("#found", "settled")
}

func TestWhatNoAuthorityHasToldIsNotShownAsFact(t *testing.T) {
	t.Parallel()
	p := scripted(t, need(t, "chromium"), func(call, _ string) string {
		return map[string]string{"state": stateWith("", `"timelines": []`)}[call]
	})
	for _, panel := range []string{"#finality", "#share", "#shortfalls"} {
		p.shows(panel, "Not known.")
	}
}

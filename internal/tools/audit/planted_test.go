//go:build long

package audit_test

import (
	"os/exec"
	"path/filepath"
	"regexp"
	"testing"

	"korvane.example/korvane/internal/lab/sim/plant"
)

// A bug that every node has is in the audit's state machines too, so they agree with the history. Only
// the audit's own books can notice, and must, in these words.
func TestBugsThatAllNodesShareAreCaught(t *testing.T) {
	if testing.Short() {
		t.Skip("it compiles the audit once for each bug")
	}
	for words, edits := range map[string][]plant.Edit{
		"cycle 2: obligation 0 .* is handed to the council with other terms than were signed": {
			{"../../core/intake/row.go", "Cash: int64(r.Cash)}", "Cash: int64(r.Cash) + 1}"},
		},
		"is acknowledged for cycle 3, and again for cycle 4": {
			{"../../core/intake/shard.go", "first := &earlier.trade; earlier.found {", "first := &earlier.trade; earlier.found && first.cycle > s.closed {"},
			{"../../core/intake/answer.go", "s.records.Put(key, a.scratch)", "if _, ok := s.records.Get(key); !ok { s.records.Put(key, a.scratch) }"},
		},
		"is acknowledged with other terms than were saved": {
			{"../../core/intake/shard.go", "saved != terms {", "saved != terms && false {"},
		},
		"is acknowledged to a side that does not agree with its cash": {
			{"../../core/intake/matching.go", "if differs != 0 {", "if false {"},
		},
		"is acknowledged under a mandate that ended with its member's key": {
			{"../../core/governance/mandates.go", "(s.signedIn == net.ConfigVersion ||", "(true ||"},
		},
		"is rejected before its last try": {
			{"../../core/council/late.go", "n.spared++", ""},
		},
		"the cycle is called late, and was not": {
			{"../../core/council/late.go", "c.closed > c.settled+1", "c.closed > c.settled"},
		},
		"the cycle was late, and is not called so": {
			{"../../core/council/late.go", "if p.growth < 0 || ", "if p.growth = max(p.growth, 0); "},
		},
		"is carried beyond its last try": {
			{"../../core/council/late.go", "n.spared++", "n.spared += 2"},
		},
		"is rejected without the time to fund that an outage took": {
			{"../../core/council/outage.go", "if s.madeUp || ", "if true || "},
		},
		"is rejected without the time to fund": {
			{"../../core/council/late.go", "crowded = true", ""},
		},
		"is rejected before its last": {
			{"../../core/council/reprieve.go", "r.latest[0] + 1", "r.latest[1] + 1"},
		},
		"is carried beyond its last": {
			{"../../core/council/reprieve.go", "r.latest[0] + 1", "0"},
		},
		"keeps its room at the end of a day": {
			{"../../core/council/outage.go", "if endsDay && ", "if endsDay && false && "},
		},
		"the cycle was disturbed, and is not called so": {
			{"../../core/council/outage.go", "c.settled < c.away.last || ", ""},
		},
		"waits for room under a mandate, though no outage is recent": {
			{"../../core/council/queues/patience.go", "j.patience.grace == 0 && !joins", "false && !joins"},
		},
		"waits for room under a mandate beyond the longest wait": {
			{"../../core/council/queues/patience.go", ">= longestWaitMS", ">= 2*longestWaitMS"},
		},
		"is rejected as over a mandate, though an outage lets it wait": {
			{"../../core/council/queues/patience.go", ">= longestWaitMS", ">= 0"},
		},
		"waited for room under a mandate that has ended": {
			{"../../core/council/exposure/log.go", "|| e.net.KeyReplacedBetween", "|| false && e.net.KeyReplacedBetween"},
		},
		"was cancelled in time, and is not rejected": {
			{"../../core/council/due.go", "positionOf(d.strands, ref); found {", "positionOf(d.strands, ref); found && false {"},
		},
		"cycle 4: the leg of ada in CASH is not the sum": {
			{"../../core/council/cycle.go", "c.carried = end.carried", "c.carried = carried{}"},
		},
		"is committed, though a ledger had not locked it": {
			plant.WithoutAssertions("../../core/council"),
			{"../../core/council/cycle.go", "case bonds == 0 || cash == 0:", "case bonds == 0 && cash == 0:"},
			{"../../core/council/cycle.go", "bonds != protocol.Locked || cash != protocol.Locked", "bonds != protocol.Locked && cash != protocol.Locked"},
		},
		"is acknowledged without both parties' mandates": {
			{"../../core/intake/venue.go", "case bundled && !s.mandated(row):", "case false:"},
		},
		"are over every mandate that it had": {
			{"../../core/council/exposure/exposure.go", ":= !buyer.HasRoom(bought, buyer.Limits),", ":= false,"},
		},
		"are over every mandate that it had in the cycle, with its allowance": {
			{"../../core/council/allowance/allowance.go", "b.drawn = drawn", ""},
		},
		"are over every mandate that it had in the cycle, with its": {
			{"../../core/council/allowance/allowance.go", "if b.grace <= 1 {", "if false {"},
		},
		"leave more open than its limits and the cap": {
			{"../../core/council/allowance/draws.go", "uint64(m.cap) + 1", "uint64(m.cap) + 9"},
		},
		"include one that is by itself over every mandate": {
			{"../../core/council/allowance/draws.go", " && new(exposure.Sums).HasRoom(part, p.limits)", ""},
		},
		"draw on the allowance of a mandate that has ended": {
			{"../../core/council/allowances.go", "return CauseMandate", "return NoCause"},
		},
		"though its parties' limits and allowances cover it": {
			{"../../core/council/allowances.go", "c.away.Counts(c.settled+1)", "0"},
		},
		"is matched from a side that was withdrawn or matched before": {
			{"../../core/intake/matching.go", "s.end(trail.waiting, row, protocol.Answer{Reason: protocol.SideWithdrawn})", ""},
		},
		"is acknowledged with terms on which its sides do not agree": {
			{"../../core/intake/unmatched.go", "near && (best", "(near || true) && (best"},
			{"../../core/intake/unmatched.go", "if !byCash {", "if !byCash || true {"},
			{"../../core/intake/pairs.go", "if !s.makeAPair(first, row) {", "if false {"},
		},
		"is rejected as cancelled, and was not": {
			{"../../core/intake/matching.go", "case s.requested(&earlier.trade, row.Side.From.Other()):", "case true:"},
		},
		"is held, which its parties had not allowed": {
			{"../../core/intake/conditions.go", "case side.Hold && !trade.Holdable():", "case false:"},
		},
		"is modified out of turn": {
			{"../../core/intake/conditions.go", "case !reached:", "case !reached && false:"},
		},
		"is tried, though a party held it": {
			{"../../core/council/holds.go", "case c.heldBy != 0:", "case false:"},
		},
		"is tried before its settlement date": {
			{"../../core/council/dates.go", "if s.repo.FallsDue(s.due).After(d.cutoff) {", "if false {"},
		},
		"more dated obligations are admitted than the total has room for": {
			{"../../core/council/dates.go", "d.totalHasRoom(venue, min(buyer, seller))", "d.totalHasRoom(venue, 0)"},
		},
		"is tried or ended, though it has no turn in this cycle": {
			{"../../core/lots/draw.go", "if int64(fallen+book.Carried()) > room.Total {", "if int64(fallen+book.Carried()) < 0 {"},
		},
		"is carried beyond its last day": {
			{"../../core/council/tries.go", "n.last < e.next.Day", "n.last+1 < e.next.Day"},
		},
		"is an open, and is left open until its close is due": {
			{"../../core/council/tries.go", "if n.repo.OverAt(e.next) {", "if false {"},
		},
		"is a close, and is not rejected for a party's default": {
			{"../../core/council/govern.go", "note(&last.defaults, int(m), a.Cycle)", "note(&last.defaults, int(m), 0)"},
		},
		"is a close, and is not rejected with its open": {
			{"../../core/council/repos.go", "if !d.dates.anyLeg && d.withdrawn == 0 {", "if true {"},
		},
		// A close falls due at midnight, and not at its time.
		"obligation .* is tried before its settlement date": {
			plant.WithoutAssertions("../../core/council"),
			{"../../core/lots/repo.go", "Moment{Day: date, MS: r.from()}", "Moment{Day: date}"},
		},
		"is not tried, though its settlement date has come": {
			plant.WithoutAssertions("../../core/council"),
			{"../../core/lots/repo.go", "Moment{Day: date, MS: r.from()}", "Moment{Day: date.AddDays(1), MS: r.from()}"},
		},
		"is a close, and is tried during a suspension": {
			{"../../core/council/due.go", "paused := d.pauseCloses()", "var paused []uint32"},
		},
		"the council's count of settled cycles is 1, and of commit certificates 0": {
			plant.WithoutAssertions("../../core/council"),
			{"../../core/council/cycle.go", "Verdict: verdict}.Append(nil)", "Verdict: protocol.Abort}.Append(nil)"},
		},
		"a proposal keeps its lock after its certificate": {
			{"../../core/ledger/ledger.go", "l.settle(p, c)", "if commit { l.settle(p, c) }"},
		},
		"the ledger's count of settled cycles is 1, and of commit certificates 0": {
			{"../../core/ledger/ledger.go", "l.hold(holding{})\n\tif c.Verdict == protocol.Commit {", "l.hold(holding{})\n\tp.legs = movement{}\n\tif true {"},
		},
		"what is reserved of ada in CASH is not the sum": {
			{"../../core/ledger/ledger.go", "delete(l.reservations, c.Digest)", "if !commit { return protocol.Aborted }; delete(l.reservations, c.Digest)"},
		},
		"the ledger transaction .* is applied a second time": {
			{"../../core/machine/machine.go", "m[string(key)]; exists {", "m[string(key)]; exists && false {"},
			// An archive refuses a key that is put twice only while the first is in memory, so this stands for a long history.
			{"scratch.go", "scratchBytes = 8 << 20", "scratchBytes = 1"},
			{"../../core/ledger/transactions.go", "return used || supplants", "return used && false || supplants"},
		},
		"the supply of CASH is not what was minted": {
			{"../../core/ledger/ledger.go", "l.move(protocol.AccountOf(r.beneficiary, r.account.Asset()), r.amount)", ""},
		},
		"the balance of cyd in CASH is not the sum": {
			{"../../core/ledger/ledger.go", "l.move(protocol.AccountOf(r.beneficiary, ", "l.move(protocol.AccountOf(r.beneficiary+2, "},
		},
	} {
		t.Run(words, func(t *testing.T) {
			t.Parallel()
			program := filepath.Join(t.TempDir(), "audit.test")
			out, err := exec.CommandContext(t.Context(), "go", "test", "-c", "-o", program, "-vet=off", "-ldflags=-s -w", "-overlay", plant.Overlay(t, edits, nil), ".").CombinedOutput()
			if err != nil {
				t.Fatalf("%v\n%s", err, out)
			}
			for _, history := range histories {
				said, _ := exec.CommandContext(t.Context(), program, "-test.run=^"+history+"$").CombinedOutput()
				if regexp.MustCompile("FAILED: .*" + words).Match(said) {
					return
				}
				out = append(out, said...)
			}
			t.Errorf("the audit does not say so:\n%s", out)
		})
	}
}

// histories are played with each planted bug, until one shows it. The last takes longer than all the others together.
var histories = []string{
	"TestASoundHistoryPasses",
	"TestAHistoryThatEndsWithAbortsPasses",
	"TestAHistoryWithVenuesPasses",
	"TestAHistoryWithDatesPasses",
	"TestAHistoryAtItsDatedTotalPasses",
	"TestAHistoryWithSidesPasses",
	"TestAHistoryWithReposPasses",
	"TestAHistoryWithADefaultPasses",
	"TestAHistoryWithAnExcessPasses",
	"TestAHistoryWithHoldsPasses",
	"TestAHistoryWithAnOutagePasses",
	"TestAHistoryWithABacklogThatShrinksSlowlyPasses",
	"TestAHistoryWithAnOutageToTheEndOfADayPasses",
	"TestAHistoryWithWaitsAfterAShortOutagePasses",
	"TestAHistoryWithAQueueThatStandsByPasses",
	"TestAHistoryWithAllowancesPasses",
	"TestAHistoryWithDrawsThatStayOpenPasses",
	"TestAHistoryWithConflictsPasses",
	"TestAHistoryWithAMandateOfAFormerKeyPasses",
	"TestAHistoryWithReprievesPasses",
}

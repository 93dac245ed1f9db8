//go:build long

package sim

import (
	"os/exec"
	"path/filepath"
	"regexp"
	"testing"

	"korvane.example/korvane/internal/lab/sim/plant"
)

type edit = plant.Edit

type bug struct {
	name   string
	breaks promise
	edits  []edit
}

// Each of these bugs is compiled into a copy of this test, by an overlay that
// leaves the source alone. The named checker must then complain.
var planted = []bug{
	{"signing before deciding", oneCertificate, []edit{
		{"log.go", "\tif !l.healed && l.chance(15) {", "\tl.signEarly(block, voters)\n\tif !l.healed && l.chance(15) {"},
	}},
	{"a lock with a timer", lockHolds, []edit{
		plant.WithoutAssertions("../../core/ledger"),
		{"../../core/ledger/ledger.go", "\tl.begin(height)\n", `	l.begin(height)
			if p := l.pending; p != nil && len(l.past.blocks) > 0 && height > l.past.blocks[len(l.past.blocks)-1].version+1 {
				l.settle(p, protocol.Certificate{Digest: p.digest, Verdict: protocol.Abort})
			}
		`},
	}},
	{"commit on one receipt", oneCertificate, []edit{
		plant.WithoutAssertions("../../core/council"),
		{"../../core/council/cycle.go", "case bonds == 0 || cash == 0:", "case bonds == 0 && cash == 0:"},
		{"../../core/council/cycle.go", "bonds != protocol.Locked || cash != protocol.Locked", "bonds != protocol.Locked && cash != protocol.Locked"},
	}},
	{"no cover", threeAttempts, []edit{
		{"../../core/council/cycle.go", "cover = s.outflows()", "cover = nil"},
	}},
	{"what waits is let through by an abort", conservation, []edit{
		{"../../core/ledger/ledger.go", "case step.Verdict == protocol.Commit:", "case step.Verdict != 0:"},
	}},
	{"instructions out of order", cycleOrder, []edit{
		plant.WithoutAssertions("../../core/ledger"),
		{"../../core/ledger/ledger.go", "e.Claim.Number != l.taken+1", "e.Claim.Number <= l.taken"},
		{"../../core/ledger/ledger.go", "s.Number == l.taken+earlier+1", "s.Number > l.taken"},
	}},
	{"forgetting identities", exactlyOnce, []edit{
		{"../../core/intake/shard.go", "first := &earlier.trade; earlier.found {", "first := &earlier.trade; earlier.found && first.cycle > s.closed {"},
		{"../../core/intake/answer.go", "s.records.Put(key, a.scratch)", "if _, ok := s.records.Get(key); !ok { s.records.Put(key, a.scratch) }"},
	}},
	{"dropping what was carried", exactlyOnce, []edit{
		{"../../core/council/cycle.go", "c.carried = end.carried", "c.carried = carried{}"},
	}},
	{"a cancellation that a restart forgets", agreement, []edit{
		{"../../core/intake/shard.go", "s.cancelled, s.modified = changesIn(s.records, s.index, open)", "s.cancelled = nil; _, s.modified = changesIn(s.records, s.index, open)"},
	}},
	{"a cancellation that misses what was carried", exactlyOnce, []edit{
		{"../../core/intake/filing.go", "s.cancelled = append(s.cancelled, PartRef(ref, part))", "if ref.Cycle == s.Open() { s.cancelled = append(s.cancelled, PartRef(ref, part)) }"},
	}},
	{"a draw that pays nobody", conservation, []edit{
		{"../../core/ledger/ledger.go", "l.move(protocol.AccountOf(r.beneficiary, r.account.Asset()), r.amount)", ""},
	}},
	{"a release by anyone", lockHolds, []edit{
		{"../../core/council/reservation/request.go", "made.Beneficiary != q.Beneficiary, ", ""},
	}},
	{"one signer counted five times", noPanic, []edit{
		{"../../../protocol/attestation.go", "s.Signer <= a.Shares[i-1].Signer", "s.Signer < a.Shares[i-1].Signer"},
	}},
	{"a snapshot that omits the round", agreement, []edit{
		{"../../core/council/snapshot.go", "byte(s.round)", "0"},
	}},
	{"a read that names too early a cycle", cycleOrder, []edit{
		{"../../core/ledger/past.go", "return next - 1", "return next"},
	}},
	{"a council that acts in a block that no audit sees", auditable, []edit{
		{"../../core/council/council.go", "\tc.advance()\n", "\tif len(entries) == 0 { c.advance() }\n"},
	}},
	{"no abort at the deadline", progress, []edit{
		{"../../core/council/cycle.go", "attempt != nil && attempt.Digest == e.Claim.Root {", "attempt != nil && false {"},
	}},
	{"no attempt after a deadline", progress, []edit{
		{"../../core/council/cycle.go", "Received < s.replies[ledger].to", "Received < s.replies[ledger].to || s.deadlines > 0"},
	}},
}

// These show only in a governed run.
var plantedInGovernance = []bug{
	{"four approvals", fiveApprove, []edit{
		{"../../core/governance/governance.go", "d.State != Open || len(d.Approvals) < protocol.Council.Quorum()", "d.State != Open || len(d.Approvals) < 4"},
		{"../../../protocol/configversion.go", "len(approvals) < Council.Quorum()", "len(approvals) < 4"},
	}},
	{"a cut by the old schedule", fiveApprove, []edit{
		{"../../core/governance/governance.go", " || !c.Current(s)", ""},
	}},
	{"a replaced key that still saves", exactlyOnce, []edit{
		{"../../core/intake/shard.go", "return signedIn != s.net.ConfigVersion && (", "return false && ("},
	}},
	{"a late cycle under the latest rules", exactlyOnce, []edit{
		{"../../core/council/govern.go", "s.net.rulesOf(s.settled+1, s.rules)", "(*cycleRules)(s.net)"},
	}},
	{"a book that shrinks and forgets the funds", fundedSettles, []edit{
		{"../../core/council/govern.go", "s.due = c.dueFrom(s.due.Tally)", `was := len(s.due.book.Outflows())
			if s.due = c.dueFrom(s.due.Tally); len(s.due.book.Outflows()) < was {
				s.round, s.replies[protocol.TitleNet].cover, s.replies[protocol.ReserveLedger].cover = guaranteed, nil, nil
			}`},
	}},
}

// And these only when seats change hands.
var plantedInHandovers = []bug{
	{"a handover that does not wait for the ledgers", fiveApprove, []edit{
		{"../../core/council/roster.go", "c.ledgers.Streams[ledger].Received < s.told[ledger]", "c.ledgers.Streams[ledger].Received < 0"},
	}},
	{"an entry that names its own epoch", fiveApprove, []edit{
		{"../../core/machine/entry.go", "e.Epoch = epoch\n", "\n"},
	}},
}

// And these only when batches are held back.
var plantedInLapses = []bug{
	{"a batch that never lapses", progress, []edit{
		{"../../core/intake/batch.go", "const shelfLife = time.Minute", "const shelfLife = time.Hour"},
	}},
	{"a batch that lapses a cycle early", exactlyOnce, []edit{
		{"../../core/intake/batch.go", "const shelfLife = time.Minute", "const shelfLife = time.Minute - time.Second"},
	}},
}

// And these only when venues trade.
var plantedInVenues = []bug{
	{"carried trades that use none of a mandate", exactlyOnce, []edit{
		{"../../core/council/due.go", "kept.set(int(slots[", "e.venue = 0; kept.set(int(slots["},
	}},
	{"a trade judged by a later mandate", exactlyOnce, []edit{
		{"../../core/council/exposure/exposure.go", "c.Seek(r.Mandates)", ""},
	}},
	{"a mandate that can be replayed", exactlyOnce, []edit{
		{"../../core/governance/mandates.go", "case mandate.Number <= last.Number,", "case false,"},
		{"../../core/governance/mandates.go", "case mandate.Number > last.Number+1:", "case false:"},
	}},
}

func TestPlantedBugsOfProvisosAreCaught(t *testing.T) {
	catch(t, "^TestSeedsWithProvisos$", []bug{{"a veto that stops a cancellation", exactlyOnce, []edit{
		{"../../core/intake/proviso.go", " || trade.Kind == protocol.CancellationRow {", " {"},
	}}})
}

func TestPlantedBugsOfVenuesAreCaught(t *testing.T) {
	catch(t, "^TestSeedsWithVenues$", plantedInVenues)
}

func TestPlantedBugsOfLapsesAreCaught(t *testing.T) {
	catch(t, "^TestSeedsWithLapsingBatches$", plantedInLapses)
}

func TestPlantedBugsOfHandoversAreCaught(t *testing.T) {
	catch(t, "^TestSeedsWithHandovers$", plantedInHandovers)
}

func TestPlantedBugsAreCaught(t *testing.T) { catch(t, "^TestSeeds$", planted) }

func TestPlantedBugsOfGovernanceAreCaught(t *testing.T) {
	catch(t, "^TestGovernedSeeds$", plantedInGovernance)
}

func catch(t *testing.T, test string, planted []bug) {
	if testing.Short() {
		t.Skip("it compiles the simulator once for each bug")
	}
	for _, bug := range planted {
		t.Run(bug.name, func(t *testing.T) {
			t.Parallel()
			overlay := plant.Overlay(t, bug.edits, map[string]string{"early.go": filepath.Join("testdata", "early.go")})
			run := exec.CommandContext(t.Context(), "go", "test", "-tags=long", "-timeout=0", "-vet=off", "-ldflags=-s -w", "-overlay", overlay,
				"-run="+test, "-cpu=1", ".", "-seeds=3000", "-find="+string(bug.breaks))
			out, _ := run.CombinedOutput()
			caught := regexp.MustCompile(`(?s)(seed \d+) \(.*?(` + string(bug.breaks) + `: at [^\n]*)`).FindSubmatch(out)
			if caught == nil {
				t.Fatalf("no seed broke %q:\n%s", bug.breaks, out)
			}
			t.Logf("%s: %s", caught[1], caught[2])
		})
	}
}

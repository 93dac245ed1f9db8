package recovery

import (
	"bytes"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"korvane.example/korvane/internal/core/ledger"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/internal/lab/sim/cast"
	"korvane.example/korvane/internal/lab/sim/story"
	"korvane.example/korvane/internal/storage/auditlog"
	"korvane.example/korvane/protocol"
)

const (
	cash  = protocol.ReserveLedger
	bonds = protocol.TitleNet
)

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func wantError(t *testing.T, err error, phrase string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), phrase) {
		t.Fatalf("got the error %v, and want one with %q", err, phrase)
	}
}

// A scene is a world, and a folder to which its groups are exported as they stand.
type scene struct {
	*story.World
	t   *testing.T
	dir string
}

func newScene(t *testing.T, edits ...func(*protocol.Genesis)) scene {
	w := story.New(t, edits...)
	w.Deposit("ada", "CASH", 100)
	w.Deposit("bob", "GILT", 100)
	return scene{World: w, t: t, dir: t.TempDir()}
}

func (s scene) exportUpTo(name auditlog.Name, records uint64) {
	head, _ := s.AuditLogs[name].HeadAt(records)
	data := bytes.NewBuffer(auditlog.Header(s.Net, s.Attest(head.SignedHead(s.Net, name.Group))))
	must(s.t, s.AuditLogs[name].Copy(data, records, s.Blob))
	must(s.t, os.WriteFile(filepath.Join(s.dir, name.File()), data.Bytes(), 0o600))
}

func (s scene) export(groups ...protocol.Group) {
	for name, log := range s.AuditLogs {
		if slices.Contains(groups, name.Group) {
			s.exportUpTo(name, log.Head().AuditRecords)
		}
	}
}

func (s scene) draft(lost protocol.Group, signed ...protocol.Mark) (*Plan, error) {
	q := Request{Network: s.Net, History: s.dir, Signed: signed, Lapses: s.Net.Cutoff(s.Council.Closed()).Add(time.Hour)}
	for i := range lost.Size() {
		q.Seats = append(q.Seats, s.Successor(lost.Node(i)))
	}
	return Draft(s.t.Context(), q)
}

// missCash has the council go on without ReserveLedger, and exports the two groups that are left.
func (s scene) missCash() {
	s.CheckBalances()
	s.Cut()
	s.Cut()
	s.export(protocol.Council, bonds)
}

func (s scene) consented(p *Plan) protocol.Recovery {
	r := *p.Recovery()
	r.Consent = s.SignAs("reserve issuer", s.Net.RecoveryDigest(r))
	return r
}

// recoveredLedger runs the export's ledger, the plan's block and the instructions that it lacks, with a restart after each.
func (s scene) recoveredLedger(p *Plan) *ledger.Ledger {
	records := machine.Memory{}
	l := ledger.New(s.Net, cash, records)
	apply := func(height uint64, epoch uint32, entries ...[]byte) {
		loaded, err := machine.Load(s.Net, cash, epoch, entries, l, s.Blob)
		must(s.t, err)
		l.Apply(height, loaded.Entries)
		snapshot := l.Snapshot()
		l = ledger.New(s.Net, cash, records)
		must(s.t, l.Restore(snapshot))
	}
	_, err := source{net: s.Net, dir: s.dir}.read(s.t.Context(), auditlog.Ledger(cash), reading{upTo: math.MaxUint64}, func(_ *auditlog.Reader, b *auditlog.Block) error {
		if b != nil {
			entries, _ := b.Raw()
			apply(b.Height, b.Epoch, entries...)
		}
		return nil
	})
	must(s.t, err)
	blocks, _, err := p.blocks(s.Net, 1)
	must(s.t, err)
	apply(blocks[0].Height, 1, blocks[0].Entries...)
	for _, instruction := range s.Instructions[cash][l.Taken():p.Recovery().Taken[cash]] {
		early := s.NewTransaction(protocol.Transfer, "ada", "dee", "CASH", 1)
		apply(l.Version()+1, 1, blocks[0].Entries[0], cast.FromMembers(&early))
		if _, answered := l.Answer(&early); answered || l.Waiting(&early) {
			s.t.Fatal("a transfer is taken in the middle of a replay")
		}
		apply(l.Version()+1, 1, s.Entry(instruction))
	}
	story.Want(s.t, "it still waits for what was enacted while it was lost", l.Recovering(), true)
	return l
}

func position(w *story.World, l *ledger.Ledger, name string) (p ledger.Position) {
	member, _ := w.Net.Member(name)
	if positions, _, _ := l.Positions(member, l.Version()); len(positions) > 0 {
		return positions[0]
	}
	return p
}

func TestALedgerHonoursItsReceiptsFromWhereverItIsRecovered(t *testing.T) {
	for kept, whole := uint64(0), uint64(1); kept <= whole; kept++ {
		s := newScene(t)
		s.Reserve("cyd", "ada", "CASH", 5) // This is refused.
		s.Run()
		s.Deposit("ada", "CASH", 60)
		pledge := s.Reserve("ada", "cyd", "CASH", 40)
		s.Trade("ada", "bob", "GILT", 1, 110)
		s.Trade("dee", "bob", "GILT", 1, 9) // The first attempt is refused for this.
		s.Settle()
		s.End(protocol.Draw, pledge)
		s.Run()
		s.Trade("cyd", "bob", "GILT", 1, 30)
		s.CheckBalances()
		s.Run()
		s.Cut()
		s.Instruct(cash)
		s.Report(cash)
		history := s.AuditLogs[auditlog.Ledger(cash)]
		whole = history.Head().AuditRecords
		last, height, _ := history.At(whole)

		s.missCash()
		s.exportUpTo(auditlog.Ledger(cash), kept)
		plan, err := s.draft(cash, last.Mark(height))
		must(t, err)
		story.Want(t, "a gap", plan.Recovery().HasGap(), kept < whole)
		s.Enact(s.consented(plan))
		s.HandOver()

		l, old := s.recoveredLedger(plan), s.Ledgers[cash]
		story.Want(t, "the lock", []any{l.Taken(), l.Pending(), l.Locked()}, []any{old.Taken(), old.Pending(), true})
		for _, name := range []string{"bob", "cyd", "dee"} {
			story.Want(t, name+"'s cash", position(s.World, l, name), position(s.World, old, name))
		}
		replay, err := plan.replay()
		must(t, err)
		var funded int64
		for _, f := range replay.Funding {
			funded += f.Amount
		}
		// She paid 150 in all. The issuer makes up just what her surviving deposits do not cover.
		if got := [2]int64{funded, position(s.World, l, "ada").Available}; !slices.Contains([][2]int64{{150, 0}, {50, 0}, {0, 10}}, got) {
			t.Fatalf("from %d audit records, ada is funded with %d and left with %d", kept, got[0], got[1])
		}
	}
}

func TestASurvivorWithAnotherHistoryIsNotBelieved(t *testing.T) {
	s, liar := newScene(t), newScene(t)
	liar.Place(liar.NewTransaction(protocol.Transfer, "ada", "dee", "CASH", 100))
	s.Place(s.NewTransaction(protocol.Transfer, "ada", "cyd", "CASH", 100))
	head, height, _ := s.AuditLogs[auditlog.Ledger(cash)].At(2)
	for _, w := range []scene{s, liar} {
		w.CheckBalances()
		w.Run()
	}
	s.Cut()
	s.missCash()
	liar.dir = s.dir
	liar.export(cash)
	_, err := s.draft(cash, head.Mark(height))
	wantError(t, err, "is not the history for which a quorum signed")
	_, err = s.draft(cash)
	wantError(t, err, "it is not what follows from reserve.tape")
}

func TestLostReplicasThatReturnNeverBindTheNewOnes(t *testing.T) {
	planned := func() (scene, protocol.Recovery) {
		s := newScene(t)
		s.Trade("ada", "bob", "GILT", 1, 10)
		s.export(cash)
		s.missCash()
		plan, err := s.draft(cash)
		must(t, err)
		wantError(t, s.Net.Allows(s.Motion(*plan.Recovery())), "the issuer has not asked")
		return s, s.consented(plan)
	}

	s, recovery := planned()
	s.Instruct(cash)
	s.Report(cash)
	s.Enact(recovery)
	if _, due := s.Council.Handover(); due {
		t.Error("the seats change hands, though the council has taken a receipt that the plan lacks")
	}

	s, recovery = planned()
	s.Enact(s.Successor(protocol.Council.Node(0))) // This waits for the lost ledger.
	s.Enact(recovery)
	s.Instruct(cash)
	s.Report(cash)
	story.Want(t, "receipts from the lost replicas", s.Council.Received(cash), 0)
	late := s.Entry(s.Receipts[cash][0])
	s.HandOver()
	story.Want(t, "the first handover", s.Net.Recoveries(), []protocol.Recovery{recovery})
	s.Block(protocol.Council, late)
	story.Want(t, "receipts from the retired replicas", s.Council.Received(cash), 0)
	wantError(t, s.Council.Network().Allows(s.Motion(recovery)), "another recovery")
}

func (s scene) approved(d protocol.Decree, operators int) protocol.Decree {
	for i := range operators {
		d.Approvals = append(d.Approvals, s.Approval(s.Net.DecreeDigest(d), i))
	}
	return d
}

func (s scene) dismiss() {
	d := s.approved(protocol.Decree{Epoch: s.Net.Epoch(), Lapses: s.Council.Network().Cutoff(100).UnixMilli()}, 5)
	for _, g := range protocol.Ledgers {
		s.Block(g, machine.DecreeEntry(d).Encode())
	}
	s.export(bonds, cash)
}

func TestWhatALedgerHasTakenIsRetracedOrRefused(t *testing.T) {
	locked := func(s scene) {
		s.Cut()
		s.export(protocol.Council)
		s.Instruct(bonds, cash)
	}
	for name, c := range map[string]struct {
		plot    func(scene)
		found   []protocol.Kind
		refusal string
	}{
		"nothing": {plot: locked},
		"a commit at one ledger": {found: []protocol.Kind{protocol.Receipt, protocol.Receipt}, plot: func(s scene) {
			locked(s)
			s.Report(bonds, cash)
			s.Instruct(cash)
		}},
		"an abort at the deadline": {found: []protocol.Kind{protocol.Deadline}, plot: func(s scene) {
			locked(s)
			s.Report(bonds)
			s.Expire()
			s.Instruct(bonds)
		}},
		"a second attempt and its commit": {found: slices.Repeat([]protocol.Kind{protocol.Receipt}, 4), plot: func(s scene) {
			s.Trade("dee", "bob", "GILT", 1, 9)
			locked(s)
			s.Run()
		}},
		"a balance check": {found: []protocol.Kind{protocol.BalanceCheckDue}, plot: func(s scene) {
			s.export(protocol.Council)
			s.CheckBalances()
			s.Instruct(cash)
		}},
		"a balance check just before the commit": {found: []protocol.Kind{protocol.Receipt, protocol.BalanceCheckDue, protocol.Receipt}, plot: func(s scene) {
			locked(s)
			s.Report(bonds)
			s.Block(protocol.Council, s.ClockVote(protocol.BalanceCheckDue, 2), s.Entry(s.Receipts[cash][0]))
			s.Instruct(cash)
		}},
		"a balance check just after the commit": {found: []protocol.Kind{protocol.Receipt, protocol.Receipt, protocol.BalanceCheckDue}, plot: func(s scene) {
			locked(s)
			s.Report(bonds)
			s.Block(protocol.Council, s.Entry(s.Receipts[cash][0]), s.ClockVote(protocol.BalanceCheckDue, 2))
			s.Instruct(bonds, cash)
		}},
		"a lock whose cut is lost": {refusal: "Export a disk that had come further", plot: func(s scene) {
			s.export(protocol.Council)
			s.Cut()
			s.Instruct(cash)
		}},
		"a commit beside a reservation that is lost": {refusal: "would not be the one that it has taken", plot: func(s scene) {
			locked(s)
			s.Reserve("ada", "cyd", "CASH", 1)
			s.Run()
		}},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScene(t)
			s.Trade("ada", "bob", "GILT", 1, 10)
			c.plot(s)
			s.dismiss()
			plan, err := s.draft(protocol.Council)
			if c.refusal != "" {
				wantError(t, err, c.refusal)
				return
			}
			must(t, err)
			var found []protocol.Kind
			for _, e := range plan.Entries {
				found = append(found, e.Claim.Kind)
			}
			story.Want(t, "what is found", found, c.found)
		})
	}
}

func TestBothLedgersWitnessOneRecoveryOfADismissedCouncil(t *testing.T) {
	s := newScene(t)
	s.Settle()
	s.Cut()
	takes := func(g protocol.Group, d protocol.Decree) bool {
		before := s.AuditLogs[auditlog.Ledger(g)].Head()
		s.Block(g, machine.DecreeEntry(d).Encode())
		return s.AuditLogs[auditlog.Ledger(g)].Head() != before
	}
	witnesses := func(g protocol.Group, d protocol.Decree) (shares []protocol.SignatureShare) {
		for i := range g.Quorum() {
			shares = append(shares, s.Witness(g.Node(i), d.Claim()))
		}
		return shares
	}
	lapses := s.Net.Cutoff(100).UnixMilli()
	story.Want(t, "a dismissal by four", takes(cash, s.approved(protocol.Decree{Lapses: lapses}, 4)), false)
	story.Want(t, "one that has lapsed", takes(cash, s.approved(protocol.Decree{Lapses: s.Net.Cutoff(1).UnixMilli()}, 5)), false)
	story.Want(t, "one for another epoch", takes(cash, s.approved(protocol.Decree{Epoch: 1, Lapses: lapses}, 5)), false)
	s.export(protocol.Council)
	s.dismiss()
	taken := s.Ledgers[cash].Taken()
	s.Instruct(cash)
	story.Want(t, "instructions taken since the dismissal", s.Ledgers[cash].Taken(), taken)
	retired := s.Entry(s.Instructions[cash][taken])

	var decrees [3]protocol.Decree
	for i := range decrees {
		plan, err := s.draft(protocol.Council)
		must(t, err)
		if i == 0 {
			plan.Recovery().Taken[cash]--
		}
		decrees[i] = s.approved(plan.Decree, 5)
		story.Want(t, "ReserveLedger goes first", takes(cash, decrees[i]), false)
		story.Want(t, "TitleNet takes it", takes(bonds, decrees[i]), true)
		story.Want(t, "and takes it again", takes(bonds, decrees[i]), false)
		decrees[i].Witnesses = witnesses(bonds, decrees[i])
		story.Want(t, "ReserveLedger takes only the first that has all its instructions", takes(cash, decrees[i]), i == 1)
	}

	d := decrees[1]
	h := protocol.Handover{Attestation: s.Attest(d.Claim()), Transition: *d.Transition}
	wantError(t, s.Net.Learn(h), protocol.ErrBadShare.Error())
	h.Attestation.Shares = slices.Concat(d.Witnesses, witnesses(cash, d)[:2])
	wantError(t, s.Net.Learn(h), protocol.ErrNoQuorum.Error())
	h.Attestation.Shares = slices.Concat(d.Witnesses, witnesses(cash, d))
	s.Order(h)

	s.Block(cash, retired)
	story.Want(t, "instructions from the lost council", s.Ledgers[cash].Taken(), taken)
	story.Want(t, "the old dismissal again", takes(cash, s.approved(protocol.Decree{Lapses: lapses}, 5)), false)
	s.Run()
	story.Want(t, "the last cycle settled", s.Ledgers[cash].Settled(), 2)
}

func TestNoLedgerIsPlannedForWhileItsReceiptMayBeOnItsWay(t *testing.T) {
	s := newScene(t)
	s.CheckBalances()
	s.Run()
	s.Cut()
	s.Instruct(cash)
	s.export(protocol.Groups[:]...)
	_, err := s.draft(cash)
	wantError(t, err, "was still hearing from reserve")
}

func TestALockOnStagedLegsIsFundedFromWhereverItIsRecovered(t *testing.T) {
	for kept, whole := uint64(0), uint64(1); kept <= whole; kept++ {
		s := newScene(t)
		s.DraftEveryBook()
		s.Trade("ada", "bob", "GILT", 1, 70)
		s.Deposit("cyd", "CASH", 50)
		s.Trade("cyd", "bob", "GILT", 1, 20)
		s.Draft()
		story.Want(t, "legs are staged", s.Ledgers[cash].Staged() != protocol.Hash{}, true)
		s.Trade("cyd", "bob", "GILT", 1, 30) // The lock brings nothing for ada.
		s.Cut()
		s.Instruct(cash)
		s.Report(cash)
		whole = s.AuditLogs[auditlog.Ledger(cash)].Head().AuditRecords

		s.missCash()
		s.exportUpTo(auditlog.Ledger(cash), kept)
		plan, err := s.draft(cash)
		must(t, err)
		s.Enact(s.consented(plan))
		s.HandOver()
		l := s.recoveredLedger(plan)
		story.Want(t, "what is locked", []int64{position(s.World, l, "ada").Locked, position(s.World, l, "cyd").Locked}, []int64{70, 50})
	}
}

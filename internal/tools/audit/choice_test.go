package audit_test

import (
	"bytes"
	"cmp"
	"io"
	"slices"
	"strings"
	"testing"

	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/internal/core/netting"
	"korvane.example/korvane/internal/core/netting/search"
	"korvane.example/korvane/internal/lab/sim/hostilebook"
	"korvane.example/korvane/internal/lab/sim/story"
	"korvane.example/korvane/internal/storage/auditlog"
	"korvane.example/korvane/internal/tools/audit"
	"korvane.example/korvane/protocol"
)

// An otherSearch is what seven authorities could run in place of the search. It excludes some positions, and
// gives each the best reason that it can find. Edit, unless it is nil, then changes the fit.
type otherSearch struct {
	excludes []int
	edit     func(*netting.Fit)
}

func (s otherSearch) Choose(book netting.Book, request netting.Request) (fit netting.Fit) {
	var kept, excluded []netting.Obligation
	for o := range book.Tried() {
		if slices.Contains(s.excludes, o.Position) {
			excluded = append(excluded, o.Obligation)
		} else {
			kept = append(kept, o.Obligation)
		}
	}
	fit.Legs, _ = search.Open(kept).Whole()
	for i, o := range excluded {
		short := netting.Shortfall{Index: s.excludes[i]}
		for _, need := range []protocol.Leg{{Account: protocol.AccountOf(o.Buyer, protocol.Cash), Amount: o.Cash}, {Account: protocol.AccountOf(o.Seller, o.Security), Amount: o.Quantity}} {
			need.Amount -= request.Funds.Of(need.Account)
			if at := slices.IndexFunc(fit.Legs, func(l protocol.Leg) bool { return l.Account == need.Account }); at >= 0 {
				need.Amount -= fit.Legs[at].Amount
			}
			if need.Amount > 0 {
				short.Account, short.ShortfallAmount = need.Account, need.Amount
				fit.Wanting = append(fit.Wanting, need.Account)
			}
		}
		fit.Excluded = append(fit.Excluded, short)
		fit.Lost = fit.Lost.Plus(o.Cash)
	}
	slices.Sort(fit.Wanting)
	fit.Wanting = slices.Compact(fit.Wanting)
	if s.edit != nil {
		s.edit(&fit)
	}
	return fit
}

// contested has ada, with 100, buy for 60, 90 and 30. Bob has bonds for all of that, and cyd has them for one of its two sales.
func contested(t *testing.T, edits ...func(*protocol.Genesis)) (w *story.World, trades []protocol.Obligation) {
	w = story.New(t, edits...)
	w.Deposit("ada", "CASH", 100)
	w.Deposit("dee", "CASH", 1000)
	w.Deposit("bob", "GILT", 100)
	w.Deposit("cyd", "BUND", 5)
	for _, o := range []protocol.Obligation{
		w.NewTrade("ada", "bob", "GILT", 1, 60), w.NewTrade("ada", "bob", "GILT", 2, 90), w.NewTrade("ada", "bob", "GILT", 3, 30),
		w.NewTrade("dee", "cyd", "BUND", 5, 50), w.NewTrade("dee", "cyd", "BUND", 5, 70), w.NewTrade("dee", "bob", "GILT", 4, 40),
	} {
		o.MayHold = true
		trades = append(trades, w.Obligation(o))
		w.Submit(w.Obligation(o))
	}
	return w, trades
}

// attempt has the council make one attempt, which the deadline then aborts.
func attempt(w *story.World, chooser otherSearch) {
	w.CheckBalances()
	w.Run()
	w.SetChooser(chooser)
	w.Cut()
	w.SetChooser(nil)
	w.Expire()
	w.Run()
}

// Each of the two choices that settle 90 is fair, and the search makes only one of them.
func TestAnyChoiceThatKeepsTheRulesPasses(t *testing.T) {
	for _, excludes := range [][]int{{1, 4}, {0, 2, 4}} {
		w, _ := contested(t)
		w.CheckBalances()
		w.Run()
		w.SetChooser(otherSearch{excludes: excludes})
		w.Settle()
		if report := exportOf(t, w).audit(); !report.Passed || report.Figures.Open != uint64(len(excludes)) {
			t.Errorf("excluding %v: %v", excludes, report)
		}
	}
}

// Position 3 is owed the place of position 4. Version 2 does not check what excuses that, so the auditor must be told.
func TestTheReportNamesEachExcuseThatItTakesOnTrust(t *testing.T) {
	reordered := func(f *netting.Fit) { f.Reordered = true }
	for says, search := range map[string]otherSearch{
		"passed over an older one in 1 cycles": {[]int{1, 3}, reordered},
		"worked around a bug":                  {[]int{1, 3}, func(f *netting.Fit) { f.Mended = true }},
		"cyd spent their share":                {[]int{1, 3}, func(f *netting.Fit) { f.Spenders = []protocol.Member{2} }},
		"":                                     {[]int{1, 4}, reordered},
	} {
		w, trades := contested(t, func(g *protocol.Genesis) { g.Version = 2 })
		w.Modify(trades[5], protocol.BuyerParty, protocol.Conditions{Urgent: true})
		w.CheckBalances()
		w.Run()
		w.SetChooser(search)
		w.Settle()
		report := exportOf(t, w).audit()
		if text := report.String(); !report.Passed || !strings.Contains(text, says) || strings.Contains(text, "Netting") != (says != "") {
			t.Errorf("want %q: %v", says, report)
		}
	}
}

// The forged attempt is aborted, so nothing but its recorded choice gives it away.
func TestAChoiceThatBreaksARuleFails(t *testing.T) {
	fair := []int{1, 4}
	for _, c := range []struct {
		finding string
		rule    string
		prepare func(*story.World, []protocol.Obligation)
		otherSearch
	}{
		{finding: "is left short", otherSearch: otherSearch{excludes: []int{4}}},
		{finding: "position 5 is excluded, though it would fit", otherSearch: otherSearch{excludes: []int{1, 4, 5}}},
		{finding: "position 3 is an older delivery, and is owed the place of position 4", otherSearch: otherSearch{excludes: []int{1, 3}}},
		{finding: "position 1 is given a shortfall that neither party had", otherSearch: otherSearch{fair, func(f *netting.Fit) { f.Excluded[0].ShortfallAmount++ }}},
		{finding: "position 1 is given a shortfall that neither party had", otherSearch: otherSearch{fair, func(f *netting.Fit) { f.Excluded[0].Account = f.Excluded[1].Account }}},
		{finding: "does not ask its ledger", otherSearch: otherSearch{fair, func(f *netting.Fit) { f.Wanting = nil }}},
		{finding: "more than its own bound", otherSearch: otherSearch{fair, func(f *netting.Fit) { f.LeastLost = f.Lost.Plus(1) }}},
		{finding: "and there are none", otherSearch: otherSearch{[]int{1, 3}, func(f *netting.Fit) { f.Reordered = true }}},
		{
			finding: "and there are none that it keeps", otherSearch: otherSearch{[]int{1, 3}, func(f *netting.Fit) { f.Reordered = true }},
			prepare: func(w *story.World, trades []protocol.Obligation) {
				w.Modify(trades[1], protocol.SellerParty, protocol.Conditions{Urgent: true})
			},
		},
		{finding: "a quorum signed instruction", otherSearch: otherSearch{fair, func(f *netting.Fit) { f.Legs[0].Amount++; f.Legs[1].Amount-- }}},
		{
			finding: "position 4 is urgent, and is owed the place of position 3", otherSearch: otherSearch{excludes: fair},
			prepare: func(w *story.World, trades []protocol.Obligation) {
				w.Modify(trades[4], protocol.SellerParty, protocol.Conditions{Urgent: true})
			},
		},
		{
			finding: "position 0 is carried, and is owed the place of position 2", otherSearch: otherSearch{excludes: []int{0, 1}},
			prepare: func(w *story.World, _ []protocol.Obligation) {
				w.CheckBalances()
				w.Run()
				w.SetChooser(otherSearch{excludes: fair})
				w.Settle()
				w.Deposit("ada", "CASH", 90)
				w.Trade("ada", "bob", "GILT", 7, 95)
			},
		},
		{
			finding: "though all would fit together", otherSearch: otherSearch{excludes: fair},
			prepare: func(w *story.World, _ []protocol.Obligation) {
				w.Deposit("ada", "CASH", 80)
				w.Deposit("cyd", "BUND", 5)
			},
		},
		{finding: "is kept, though a party to it was short", rule: protocol.ExcludeMember, otherSearch: otherSearch{excludes: fair}},
		{finding: "position 5 is excluded, though neither party was short", rule: protocol.ExcludeMember, otherSearch: otherSearch{[]int{0, 1, 2, 3, 4, 5}, func(f *netting.Fit) {
			ada, cyd := protocol.AccountOf(0, protocol.Cash), protocol.AccountOf(2, 2)
			for i, short := range []protocol.Leg{{Account: ada, Amount: 80}, {Account: ada, Amount: 80}, {Account: ada, Amount: 80}, {Account: cyd, Amount: 5}, {Account: cyd, Amount: 5}} {
				f.Excluded[i].Account, f.Excluded[i].ShortfallAmount = short.Account, short.Amount
			}
		}}},
	} {
		t.Run(c.finding, func(t *testing.T) {
			w, trades := contested(t, func(g *protocol.Genesis) { g.Exclusion = cmp.Or(c.rule, g.Exclusion) })
			if c.prepare != nil {
				c.prepare(w, trades)
			}
			attempt(w, c.otherSearch)
			if report := exportOf(t, w).audit(); report.Passed || !strings.Contains(report.Finding.What, c.finding) {
				t.Error(report)
			}
		})
	}
}

// rechoose writes the council's audit log again, with each block's choice edited.
func rechoose(t *testing.T, w *story.World, edit func(choice []byte) []byte) {
	blocks, err := auditlog.NewReader(bytes.NewReader(file(t, w, auditlog.Council)), w.Net, auditlog.Council)
	must(t, err)
	again := auditlog.New(auditlog.Council.StateMachine, machine.Memory{})
	for b, err := blocks.Next(); err != io.EOF; b, err = blocks.Next() {
		must(t, err)
		loaded, err := b.Load(w.Net, protocol.Council, w.Council.Reads)
		must(t, err)
		again.Record(b.Height, b.Epoch, loaded.Entries, nil, edit(b.Choice)...)
	}
	w.AuditLogs[auditlog.Council] = again
}

func TestAHistoryHasTheChoicesThatWereMadeAndNoOthers(t *testing.T) {
	another, _ := contested(t)
	another.CheckBalances()
	another.Run()
	another.SetChooser(otherSearch{excludes: []int{0, 2, 4}})
	another.Cut()
	for finding, edit := range map[string]func([]byte) []byte{
		"does not say what it excluded": func([]byte) []byte { return nil },
		"that no attempt made":          func([]byte) []byte { return another.Council.Choice() },
		"a quorum signed instruction": func(choice []byte) []byte {
			if len(choice) == 0 {
				return nil
			}
			return another.Council.Choice()
		},
	} {
		w, _ := contested(t)
		attempt(w, otherSearch{excludes: []int{1, 4}})
		rechoose(t, w, edit)
		if report := exportOf(t, w).audit(); report.Passed || !strings.Contains(report.Finding.What, finding) {
			t.Errorf("want %q: %v", finding, report)
		}
	}
}

// A cycle that was cut before the switch is of version 1, though it is settled afterwards.
func TestChoicesAreRecordedFromTheFirstCycleOfVersionTwo(t *testing.T) {
	w, _ := contested(t, func(g *protocol.Genesis) { g.Version = protocol.FirstVersion })
	recorded := func() (choices int) {
		rechoose(t, w, func(choice []byte) []byte {
			choices += min(1, len(choice))
			return choice
		})
		return choices
	}
	w.Enact(protocol.SetVersion{Version: 2})
	w.Run()
	before := w.AuditLogs[auditlog.Council]
	story.Want(t, "the choices of version 1", recorded(), 0)
	w.AuditLogs[auditlog.Council] = before
	w.CheckBalances()
	w.Run()
	w.Settle()
	story.Want(t, "the choices of version 2", recorded(), 1)
	if report := exportOf(t, w).audit(); !report.Passed || report.Figures.Cycles != 2 {
		t.Error(report)
	}
}

func TestALongChoiceIsRecordedInPieces(t *testing.T) {
	for size, pieces := range map[int]uint64{protocol.ChunkSize: 1, protocol.ChunkSize + 1: 2, 3 * protocol.ChunkSize: 3} {
		w := story.New(t)
		w.Cut()
		long := bytes.Repeat([]byte("choice!"), size)[:size]
		rechoose(t, w, func([]byte) []byte { return long })
		story.Want(t, "the audit records", w.AuditLogs[auditlog.Council].Head().AuditRecords, pieces)
		var read [][]byte
		rechoose(t, w, func(choice []byte) []byte {
			read = append(read, choice)
			return choice
		})
		story.Want(t, "that one block has all of it", len(read) == 1 && bytes.Equal(read[0], long), true)
	}
}

func TestAFalseExcuseOfVersionThreeFailsTheAudit(t *testing.T) {
	for name, excuse := range map[string]func(*netting.Fit){
		"a spender":       func(f *netting.Fit) { f.Spenders = []protocol.Member{2} },
		"a bug":           func(f *netting.Fit) { f.Mended = true },
		"an urgent trade": func(f *netting.Fit) { f.Reordered = true },
		"a spender, and no search": func(f *netting.Fit) {
			f.Spenders = []protocol.Member{2}
			f.Unsearched = true
		},
	} {
		w, trades := contested(t, func(g *protocol.Genesis) { g.Version = 3 })
		w.Modify(trades[5], protocol.BuyerParty, protocol.Conditions{Urgent: true})
		w.CheckBalances()
		w.Run()
		w.SetChooser(otherSearch{excludes: []int{1, 3}, edit: excuse})
		w.Settle()
		finding := "the search does not bear that out"
		if name == "an urgent trade" {
			finding = "is owed the place of position 4"
		}
		if report := exportOf(t, w).audit(); report.Passed || !strings.Contains(report.String(), finding) {
			t.Errorf("%s: %v", name, report)
		}
	}
}

// Another release's search may spend its budget where this one's does not. The audit lists that excuse, and still takes no other.
func TestTheLatestVersionsAuditNeedsNoSearch(t *testing.T) {
	for says, c := range map[string]struct {
		excuse func(*netting.Fit)
		passes bool
	}{
		"cyd spent their share":           {func(f *netting.Fit) { f.Spenders = []protocol.Member{2} }, true},
		"worked around a bug":             {func(f *netting.Fit) { f.Mended = true }, true},
		"is owed the place of position 4": {func(f *netting.Fit) { f.Spenders = []protocol.Member{0} }, false},
	} {
		w, _ := contested(t)
		w.CheckBalances()
		w.Run()
		w.SetChooser(otherSearch{excludes: []int{1, 3}, edit: c.excuse})
		w.Settle()
		if report := exportOf(t, w).audit(); report.Passed != c.passes || !strings.Contains(report.String(), says) {
			t.Errorf("want %q: %v", says, report)
		}
	}
}

// The cycle was open under version 3, and is settled after the switch.
func TestAnExcuseIsCheckedByTheRulesOfItsCycle(t *testing.T) {
	w, _ := contested(t, func(g *protocol.Genesis) { g.Version = 3 })
	w.CheckBalances()
	w.Run()
	w.SetChooser(otherSearch{excludes: []int{1, 3}, edit: func(f *netting.Fit) { f.Mended = true }})
	w.Enact(protocol.SetVersion{Version: 4})
	w.Run()
	if report := exportOf(t, w).audit(); report.Passed || !strings.Contains(report.String(), "the search does not bear that out") {
		t.Error(report)
	}
}

// Cyd and Dee save a book that spends their part of the budget.
func TestATrueExcusePassesTheAudit(t *testing.T) {
	t.Parallel()
	for i := range 4 {
		drafted, version := i%2 == 1, []int{3, protocol.Version}[i/2]
		w, parts := story.New(t, func(g *protocol.Genesis) { g.Shards, g.Version = 1, version }), hostilebook.Strangers(2, 1)
		if drafted {
			w.DraftEveryBook()
		}
		for _, l := range hostilebook.EightCents.Holdings(parts) {
			w.Deposit(w.Net.MemberName(l.Account.Member()), w.Net.AssetName(l.Account.Asset()), uint64(l.Amount))
		}
		for some := range slices.Chunk(hostilebook.EightCents.Rows(parts, 10_000), 500) {
			var rows []protocol.Obligation
			for _, r := range some {
				rows = append(rows, w.NewTrade(w.Net.MemberName(r.Buyer), w.Net.MemberName(r.Seller), w.Net.AssetName(r.Security), uint64(r.Quantity), uint64(r.Cash)))
			}
			w.Submit(rows...)
		}
		w.Draft()
		w.Trade("ada", "bob", "GILT", 1, 1)
		w.CheckBalances()
		w.Run()
		w.Settle()
		e := exportOf(t, w)
		a, err := audit.New(e.network, e.dir)
		must(t, err)
		if drafted {
			a.DraftEveryBook()
		}
		report, err := a.Run(t.Context())
		must(t, err)
		if cost := w.Council.Cycle(1).Netting; !cost.Bound() || !report.Passed {
			t.Errorf("version %d, drafted %t: netting cost %+v, and the audit says: %v", version, drafted, cost, report)
		}
	}
}

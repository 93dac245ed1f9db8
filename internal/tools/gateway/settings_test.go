package gateway

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"korvane.example/korvane/internal/tools/gateway/credit"
	"korvane.example/korvane/internal/tools/gateway/store"
)

func (f *fixture) setCredit(r store.Role, c credit.Change) {
	f.Helper()
	f.must(credit.Set(f.Context(), f.store, "test", r, c, f.client.Network().Currency))
}

func limitFor(party string, most uint64) []store.Line {
	return []store.Line{{Party: party, Limit: most}}
}

func eligible(isin string) []store.Bond { return []store.Bond{{ISIN: isin, Price: 100}} }

// settings prints those that the tests below change.
func (f *fixture) settings() string {
	text, err := store.View(f.Context(), f.store, func(tx *store.Tx) (text string) {
		for _, r := range []store.Role{store.Lender, store.Borrower} {
			terms := tx.CreditTerms(r)
			text += fmt.Sprintf("%s %v; %[1]s rate %[3]d lead %d priced %t; %[1]s A %[6]d B %d; ",
				r, tx.Lines(r), terms.Rate, terms.LeadMS, terms.Priced > 0, tx.Bond(r, "A").Price, tx.Bond(r, "B").Price)
		}
		for _, c := range tx.Callers() {
			if strings.EqualFold(c.Name, "olive") {
				text += fmt.Sprint(c.Name, c.Rights)
			}
		}
		parties, listed := tx.Parties()
		return text + fmt.Sprint(".; sums ", tx.DailySums(), "; ", parties, listed)
	})
	f.must(err)
	return text
}

func TestAListReplacesWhatItsCopyHasYetToLearnOf(t *testing.T) {
	type command func(*fixture)
	lend := func(c credit.Change) command { return func(f *fixture) { f.setCredit(store.Lender, c) } }
	borrow := func(c credit.Change) command { return func(f *fixture) { f.setCredit(store.Borrower, c) } }
	party := func(member string, ids ...string) command {
		return func(f *fixture) { f.must(SetParty(f.Context(), f.store, "test", member, ids)) }
	}
	caller := func(name string, rights ...string) command {
		return func(f *fixture) {
			_, err := SetCaller(f.Context(), f.store, "test", name, rights, nil)
			f.must(err)
		}
	}
	sums := func(cash, face uint64) command {
		return func(f *fixture) {
			_, err := store.Set(f.Context(), f.store, func(tx *store.Tx) bool {
				tx.SetDailySums(store.Sums{Cash: cash, Face: face})
				return true
			})
			f.must(err)
		}
	}
	toBob := credit.Change{Lines: limitFor("Bob", 9), Bonds: eligible("A"), Rate: new(uint64(3)), Lead: new(time.Second)}
	toCyd := credit.Change{Lines: limitFor("Cyd", 5), Bonds: eligible("B")}
	for name, c := range map[string]struct {
		// The old copy has the first, misses the second, and is given the third.
		known, missed, given command
		want                 string
	}{
		"stop all":           {missed: lend(toBob), given: lend(credit.Change{Alone: true}), want: "lender []; lender rate 3 lead 1000 priced true; lender A 100"},
		"stop one":           {missed: lend(toBob), given: lend(credit.Change{Lines: limitFor("Bob", 0)}), want: "lender [];"},
		"stop another role":  {missed: lend(toBob), given: borrow(credit.Change{Alone: true}), want: "lender [{Bob 9 }];"},
		"all limits":         {missed: lend(toBob), given: lend(credit.Change{Alone: true, Lines: toCyd.Lines, Bonds: toCyd.Bonds}), want: "lender [{Cyd 5 }];"},
		"one more limit":     {missed: lend(toBob), given: lend(toCyd), want: "lender [{Bob 9 } {Cyd 5 }];"},
		"another lender":     {missed: borrow(toBob), given: borrow(toCyd), want: "borrower [{Cyd 5 }];"},
		"collateral":         {missed: lend(toBob), given: lend(credit.Change{Bonds: eligible("B")}), want: "lender rate 3 lead 1000 priced true; lender A 0 B 100;"},
		"rate":               {missed: lend(toBob), given: lend(credit.Change{Rate: new(uint64(0))}), want: "lender rate 0 lead 1000 priced true;"},
		"lead":               {missed: borrow(toBob), given: borrow(credit.Change{Lead: new(time.Minute)}), want: "borrower rate 3 lead 60000 priced true;"},
		"ids":                {missed: party("Bob", "OLD"), given: party("Bob", "Z", "A"), want: "map[A:Bob Z:Bob] [Z A]"},
		"no ids":             {missed: party("Bob", "OLD"), given: party("Bob"), want: "map[] []"},
		"another's id":       {missed: party("Cyd", "X", "Y"), given: party("Bob", "X"), want: "map[X:Bob Y:Cyd]"},
		"an id that moved":   {known: party("Bob", "X"), missed: func(f *fixture) { party("Bob")(f); party("Cyd", "X")(f) }, given: party("Bob"), want: "map[X:Cyd]"},
		"another spelling":   {missed: party("Cyd", "BOBBFRP0XXX"), given: party("Bob", "BOBBFRP0"), want: "map[BOBBFRP0:Bob]"},
		"the same sums":      {known: sums(1, 2), missed: sums(8, 9), given: sums(1, 2), want: "sums {1 2}"},
		"a caller's rights":  {missed: caller("Olive", Read, Approve), given: caller("olive", Read), want: "; olive[read].;"},
		"a caller's removal": {known: caller("olive", Read), missed: caller("OLIVE", Approve), given: caller("olive"), want: "; .;"},
	} {
		t.Run(name, func(t *testing.T) {
			f := start(t)
			if c.known != nil {
				c.known(f)
			}
			f.give("P", largePayment, "awaiting_approval")
			old := f.otherHost()
			old.line.cut.Store(true)
			f.give("Q", largePayment, "awaiting_approval")
			c.missed(f)
			f.must(f.sealer.sealAll(t.Context()))
			c.given(old)
			old.whileStopped(func() {
				f.council.with(func() { f.council.page = 1 }) // So the setting is made again more than once.
				old.line.cut.Store(false)
			})
			f.must(errors.Join(old.sealer.sealAll(t.Context()), f.sealer.sealAll(t.Context())))
			for _, host := range []*fixture{old, f} {
				if got := host.settings(); !strings.Contains(got, c.want) {
					t.Errorf("the settings lack %q: %s", c.want, got)
				}
			}
			f.sameLog(old)
		})
	}
}

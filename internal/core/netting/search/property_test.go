package search

import (
	"maps"
	"math"
	"math/big"
	"reflect"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"korvane.example/korvane/protocol"
)

// A market is the input to one Fit.
type market struct {
	due    []Obligation
	funds  map[protocol.Account]int64
	marks  []Mark
	effort Effort
	priced bool
}

func (m market) request(rule Rule) Request {
	return Request{Rule: rule, Effort: m.effort, Priced: m.priced, Marks: m.marks, Funds: func(a protocol.Account) Sum { return SumOf(m.funds[a]) }}
}

func (m market) fit(rule Rule) Fit {
	fit := Open(m.due).Fit(m.request(rule))
	if fit.Panic != "" {
		panic(fit.Panic)
	}
	return fit
}

// budget is the most steps that the market's effort may take.
func (m market) budget(book *Book) int64 {
	if m.effort == Quick {
		return quickBudget(len(book.entries), len(book.accounts))
	}
	return book.Budget()
}

// fitFunds is Fit with the default effort, for funds that a ledger could report.
func (b *Book) fitFunds(rule Rule, funds func(protocol.Account) int64) Fit {
	return b.Fit(Request{Rule: rule, Funds: func(a protocol.Account) Sum { return SumOf(funds(a)) }})
}

// movements returns an obligation's two debits, then its two credits.
func movements(o Obligation) [4]protocol.Leg {
	return [4]protocol.Leg{
		{Account: protocol.AccountOf(o.Seller, o.Security), Amount: -o.Quantity},
		{Account: protocol.AccountOf(o.Buyer, protocol.Cash), Amount: -o.Cash},
		{Account: protocol.AccountOf(o.Buyer, o.Security), Amount: o.Quantity},
		{Account: protocol.AccountOf(o.Seller, protocol.Cash), Amount: o.Cash},
	}
}

// totals is the slow, obvious arithmetic that the package is held against.
type totals map[protocol.Account]*big.Int

func (s totals) add(a protocol.Account, n int64) {
	if s[a] == nil {
		s[a] = new(big.Int)
	}
	s[a].Add(s[a], big.NewInt(n))
}

func capBig(n *big.Int) int64 {
	if n.BitLen() > 63 {
		return int64(n.Sign()) * math.MaxInt64
	}
	return n.Int64()
}

func (s totals) legs() (legs []protocol.Leg, exact bool) {
	exact = true
	for _, a := range slices.Sorted(maps.Keys(s)) {
		if s[a].Sign() != 0 {
			legs = append(legs, protocol.Leg{Account: a, Amount: capBig(s[a])})
			exact = exact && s[a].BitLen() <= 63
		}
	}
	return legs, exact
}

func (s totals) short() (accounts []protocol.Account) {
	for a, n := range s {
		if n.Sign() < 0 {
			accounts = append(accounts, a)
		}
	}
	slices.Sort(accounts)
	return accounts
}

func (m market) net(out map[int]bool) totals {
	s := totals{}
	for i, o := range m.due {
		for _, p := range movements(o) {
			if out[i] {
				p.Amount = 0
			}
			s.add(p.Account, p.Amount)
		}
	}
	return s
}

func (m market) balances(out map[int]bool) totals {
	s := m.net(out)
	for a, n := range m.funds {
		s.add(a, n)
	}
	return s
}

func excluded(fit Fit) map[int]bool {
	out := map[int]bool{}
	for _, s := range fit.Excluded {
		out[s.Index] = true
	}
	return out
}

type failer interface {
	Helper()
	Fatalf(string, ...any)
}

// check holds a fit against everything that its rule promises, for a book on which the budget must not bind.
func (m market) check(t failer, rule Rule, fit Fit) {
	t.Helper()
	if len(fit.Spenders) > 0 {
		t.Fatalf("members %v spent their share of the budget", fit.Spenders)
	}
	m.checkHostile(t, rule, fit)
}

// checkHostile is check for a book on which the budget may bind.
func (m market) checkHostile(t failer, rule Rule, fit Fit) {
	t.Helper()
	if fit.Panic != "" {
		t.Fatalf("the search panicked: %s", fit.Panic)
	}
	out := excluded(fit)
	if want, _ := m.net(out).legs(); !slices.Equal(fit.Legs, want) {
		t.Fatalf("legs are %v, want %v", fit.Legs, want)
	}
	end := m.balances(out)
	if short := end.short(); len(short) > 0 {
		t.Fatalf("accounts %x are short", short)
	}
	shortAtFirst := m.balances(nil).short()
	if len(shortAtFirst) == 0 && len(fit.Excluded)+len(fit.Wanting) > 0 {
		t.Fatalf("everything fits, but got %+v", fit)
	}
	for k := 1; k < len(fit.Wanting); k++ {
		if fit.Wanting[k-1] >= fit.Wanting[k] {
			t.Fatalf("wanting is out of order: %x", fit.Wanting)
		}
	}
	mustWant := shortAtFirst
	for k, s := range fit.Excluded {
		if k > 0 && fit.Excluded[k-1].Index >= s.Index {
			t.Fatalf("left out is out of order: %v", fit.Excluded)
		}
		if s.ShortfallAmount != 0 {
			mustWant = append(mustWant, s.Account)
		}
	}
	for _, a := range mustWant {
		if _, found := slices.BinarySearch(fit.Wanting, a); !found {
			t.Fatalf("account %x is not among the wanting", a)
		}
	}
	if budget := m.budget(Open(m.due)); fit.Steps > budget {
		t.Fatalf("it took %d steps, and the budget is %d", fit.Steps, budget)
	}
	var lost Sum
	for _, s := range fit.Excluded {
		lost = lost.Plus(m.due[s.Index].Cash)
	}
	if fit.Lost != lost || lost.Less(fit.LeastLost) || fit.LeastLost.Negative() {
		t.Fatalf("it lost %v, but reports %v, and that any choice loses %v", lost, fit.Lost, fit.LeastLost)
	}
	if rule == ByMember {
		m.checkWaves(t, fit)
		return
	}
	// A true lack on each obligation also shows that none fits on its own.
	for _, s := range fit.Excluded {
		p := movements(m.due[s.Index])
		if o := m.due[s.Index]; s == (Shortfall{Index: s.Index}) && slices.Contains(fit.Spenders, o.Buyer) && slices.Contains(fit.Spenders, o.Seller) {
			if -p[0].Amount > capBig(end[p[0].Account]) || -p[1].Amount > capBig(end[p[1].Account]) {
				t.Fatalf("the budget is blamed for %+v, which does not fit", o)
			}
			continue
		}
		k := slices.IndexFunc(p[:2], func(l protocol.Leg) bool { return l.Account == s.Account })
		if k < 0 || s.ShortfallAmount < 1 || s.ShortfallAmount != -p[k].Amount-capBig(end[s.Account]) {
			t.Fatalf("%+v is not a true shortfall of %+v", s, m.due[s.Index])
		}
	}
}

// checkWaves works ByMember out afresh, netting everything again for each wave.
func (m market) checkWaves(t failer, fit Fit) {
	t.Helper()
	got, out := map[int]Shortfall{}, map[int]bool{}
	for _, s := range fit.Excluded {
		got[s.Index] = s
	}
	var wanting []protocol.Account
	for end := m.balances(out); len(end.short()) > 0; end = m.balances(out) {
		short := map[protocol.Member]bool{}
		for _, a := range end.short() {
			short[a.Member()], wanting = true, append(wanting, a)
		}
		for i, o := range m.due {
			if out[i] || !short[o.Buyer] && !short[o.Seller] {
				continue
			}
			out[i] = true
			s, ok := got[i]
			party := s.Account.Member() == o.Buyer || s.Account.Member() == o.Seller
			if !ok || !party || s.ShortfallAmount < 1 || s.ShortfallAmount != -capBig(end[s.Account]) {
				t.Fatalf("obligation %d: left out is %v, with %+v", i, ok, s)
			}
		}
	}
	slices.Sort(wanting)
	if len(out) != len(got) || !slices.Equal(wanting, fit.Wanting) {
		t.Fatalf("got %+v, want %v left out and %x wanting", fit, out, wanting)
	}
}

// markets draws crowded little markets, some with amounts that overflow 64 bits.
func markets(most int) *rapid.Generator[market] {
	return rapid.Custom(func(t *rapid.T) market {
		small, huge := rapid.Int64Range(1, 12), rapid.Int64Range(math.MaxInt64-3, math.MaxInt64)
		amount := rapid.SampledFrom([]*rapid.Generator[int64]{
			small, rapid.Int64Range(1, 1e6), rapid.OneOf(small, huge, rapid.Int64Min(1)),
		}).Draw(t, "amounts")
		members, securities := rapid.IntRange(2, 7).Draw(t, "members"), rapid.IntRange(1, 4).Draw(t, "securities")
		m := market{funds: map[protocol.Account]int64{}}
		for range rapid.IntRange(0, most).Draw(t, "obligations") {
			buyer := rapid.IntRange(0, members-1).Draw(t, "buyer")
			seller := (buyer + rapid.IntRange(1, members-1).Draw(t, "seller")) % members
			o := Obligation{
				protocol.Member(buyer), protocol.Member(seller), protocol.Asset(rapid.IntRange(1, securities).Draw(t, "security")),
				amount.Draw(t, "quantity"), amount.Draw(t, "cash"),
			}
			m.due = append(m.due, o)
			for _, p := range movements(o) {
				if p.Amount < 0 && rapid.Bool().Draw(t, "funded") {
					m.funds[p.Account] = cappedAdd(m.funds[p.Account], amount.Draw(t, "funds"))
				}
			}
		}
		return m
	})
}

func TestWholeAndOutflowsMatchTheObviousVersion(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		m := markets(60).Draw(t, "market")
		before := slices.Clone(m.due)
		book := Open(m.due)
		if !slices.Equal(before, m.due) {
			t.Fatal("Open changed its argument")
		}
		want, wantOK := m.net(nil).legs()
		if got, ok := book.Whole(); ok != wantOK || !slices.Equal(got, want) {
			t.Fatalf("Whole is %v, %v; want %v, %v", got, ok, want, wantOK)
		}
		gross := totals{}
		for _, o := range m.due {
			for _, p := range movements(o) {
				gross.add(p.Account, max(0, -p.Amount))
			}
		}
		if want, _ := gross.legs(); !slices.Equal(book.Outflows(), want) {
			t.Fatalf("Outflows is %v, want %v", book.Outflows(), want)
		}
	})
}

func TestFitKeepsItsPromises(t *testing.T) {
	for name, rule := range map[string]Rule{"by obligation": ByObligation, "by member": ByMember} {
		t.Run(name, rapid.MakeCheck(func(t *rapid.T) {
			m := markets(rapid.SampledFrom([]int{8, 40, 400}).Draw(t, "most")).Draw(t, "market")
			fit := m.fit(rule)
			m.check(t, rule, fit)

			// A used book, told only what a ledger would report, gives the same answer.
			book, unasked := Open(m.due), map[protocol.Account]int64{}
			book.fitFunds(rule, func(protocol.Account) int64 { return 0 })
			for _, l := range book.Outflows() {
				unasked[l.Account] = l.Amount
			}
			again := book.fitFunds(rule, func(a protocol.Account) int64 {
				outflow, ok := unasked[a]
				if !ok {
					t.Fatalf("account %x was asked about twice, or has no outflow", a)
				}
				delete(unasked, a)
				return min(outflow, m.funds[a])
			})
			if !reflect.DeepEqual(fit, again) {
				t.Fatalf("got %+v, then %+v", fit, again)
			}

			m.effort = Quick
			m.check(t, rule, m.fit(rule))
		}))
	}
}

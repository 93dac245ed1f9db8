package netting

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"korvane.example/korvane/protocol"
)

func everyWay() map[string]Limits {
	all := maps.Clone(ways)
	all["whole"] = whole
	return all
}

// checkUrgent is check, and also tries every exchange that an urgent obligation is due.
func (m market) checkUrgent(t failer, book Book, fit Fit) {
	t.Helper()
	end, kept := m.check(t, book, fit)
	by := map[int]protocol.Party{}
	for _, u := range book.urgent {
		by[int(u.Position)] = u.By
	}
	for _, s := range fit.Excluded {
		p := postings(m.due[s.Index])
		for side, party := range partyOnSide {
			if by[s.Index]&party == 0 || slices.Contains(fit.Spenders, p[side].Account.Member()) {
				continue
			}
			for _, i := range kept {
				q := postings(m.due[i])
				if q[side].Account != p[side].Account || by[i]&party != 0 || party == protocol.BuyerParty && by[i] > by[s.Index] {
					continue
				}
				end.post(m.due[s.Index], 1)
				end.post(m.due[i], -1)
				if !slices.ContainsFunc(slices.Concat(p[:], q[:]), func(l protocol.Leg) bool { return end[l.Account].Negative() }) {
					t.Fatalf("urgent obligation %d could take the place of %d", s.Index, i)
				}
				end.post(m.due[s.Index], -1)
				end.post(m.due[i], 1)
			}
		}
	}
}

func (m market) drawUrgent(seed uint64, oneIn int) (urgent []Urgency) {
	dice := rand.New(rand.NewPCG(seed, 1))
	for position := range uint32(len(m.due)) {
		if dice.IntN(oneIn) == 0 && !slices.Contains(m.struck, position) {
			urgent = append(urgent, Urgency{Position: position, By: protocol.Party(1 + dice.IntN(3))})
		}
	}
	return urgent
}

func TestUrgentObligationsTakeEveryPlaceThatIsDueToThem(t *testing.T) {
	forMarkets(t, func(t failer, m market, seed uint64) (spenders []protocol.Member) {
		// A leg is capped if an asset's funds add up to more than its supply can be, and no ledger has such funds.
		supply := map[protocol.Asset]Sum{}
		for _, account := range slices.Sorted(maps.Keys(m.held)) {
			if more := supply[account.Asset()].Plus(m.held[account]); more.Exact() {
				supply[account.Asset()] = more
			} else {
				delete(m.held, account)
			}
		}
		urgent := m.drawUrgent(seed, 1+int(seed%8))
		for name, limits := range everyWay() {
			plain, request := m.open(limits), m.request(ByObligation)
			book := plain.WithUrgent(urgent)
			fit := book.Fit(request)
			m.checkUrgent(t, book, fit)
			spenders = append(spenders, fit.Spenders...)
			if len(fit.Spenders) > 0 && (name == "whole" || !slices.Equal(fit.Spenders, plain.Fit(request).Spenders)) {
				t.Fatalf("%s: members %v spent their share", name, fit.Spenders)
			}
			if !reflect.DeepEqual(fit, book.Fit(request)) {
				t.Fatalf("%s: a second fit differs", name)
			}
		}
		return spenders
	})
}

func TestWhoseOrderStands(t *testing.T) {
	const ada, bob, cy, bond = 0, 1, 2, 1
	const buyer, seller = protocol.BuyerParty, protocol.SellerParty
	funds := func(adasCash, bobsBonds int64) map[protocol.Account]int64 {
		return map[protocol.Account]int64{
			protocol.AccountOf(ada, protocol.Cash): adasCash, protocol.AccountOf(cy, protocol.Cash): 100, protocol.AccountOf(bob, bond): bobsBonds,
		}
	}
	adas, cys := Obligation{Buyer: ada, Seller: bob, Security: bond, Quantity: 10, Cash: 100}, Obligation{Buyer: cy, Seller: bob, Security: bond, Quantity: 10, Cash: 100}
	for name, c := range map[string]struct {
		market
		urgent []Urgency
		out    int
	}{
		"a buyer's mark wins nothing in the seller's account": {
			market: market{due: []Obligation{cys, adas}, held: funds(100, 10)}, urgent: []Urgency{{Position: 1, By: buyer}}, out: 1,
		},
		"a seller's mark beats age": {
			market: market{due: []Obligation{cys, adas}, carried: 1, held: funds(100, 10)}, urgent: []Urgency{{Position: 1, By: seller}}, out: 0,
		},
		"the seller's order stands": {
			market: market{due: []Obligation{adas, adas}, held: funds(100, 10)}, urgent: []Urgency{{Position: 0, By: buyer}, {Position: 1, By: seller}}, out: 0,
		},
		"a new debit gives way before a carried one": {
			market: market{due: []Obligation{adas, adas, adas}, carried: 1, held: funds(200, 30)}, urgent: []Urgency{{Position: 2, By: buyer}}, out: 1,
		},
	} {
		for way, limits := range everyWay() {
			book := c.open(limits).WithUrgent(c.urgent)
			fit := book.Fit(c.request(ByObligation))
			c.checkUrgent(t, book, fit)
			if len(fit.Excluded) != 1 || fit.Excluded[0].Index != c.out {
				t.Errorf("%s, %s: it leaves out %+v", name, way, fit.Excluded)
			}
		}
	}
}

// Member 0 has many urgent purchases that no exchange can help, each with many places to look at.
func TestHopelessMarksSpendOnlyTheirOwnersShare(t *testing.T) {
	const many = 10_000
	m := market{held: map[protocol.Account]int64{
		protocol.AccountOf(0, protocol.Cash): many, protocol.AccountOf(1, 1): many, protocol.AccountOf(2, protocol.Cash): 10, protocol.AccountOf(3, 3): 2,
	}}
	var urgent []Urgency
	for range many {
		urgent = append(urgent, Urgency{Position: uint32(len(m.due)), By: protocol.BuyerParty})
		m.due = append(m.due, Obligation{Buyer: 0, Seller: 1, Security: 2, Quantity: 1, Cash: 1}, Obligation{Buyer: 0, Seller: 1, Security: 1, Quantity: 1, Cash: 1})
	}
	m.due = append(m.due, Obligation{Buyer: 2, Seller: 3, Security: 3, Quantity: 1, Cash: 10}, Obligation{Buyer: 2, Seller: 3, Security: 3, Quantity: 1, Cash: 5})
	urgent = append(urgent, Urgency{Position: 2*many + 1, By: protocol.BuyerParty})
	for way, limits := range everyWay() {
		book := m.open(limits).WithUrgent(urgent)
		fit := book.Fit(m.request(ByObligation))
		m.checkUrgent(t, book, fit)
		if last := fit.Excluded[len(fit.Excluded)-1]; last.Index != 2*many || !slices.Equal(fit.Spenders, []protocol.Member{0}) {
			t.Errorf("%s: the last that is left out is %+v, and members %v spent their share", way, last, fit.Spenders)
		}
	}
}

func BenchmarkUrgent(b *testing.B) {
	for _, rows := range []int{40_000, 1_000_000} {
		m := drawMarket(rows, 95)
		book, request := m.open(DefaultLimits()), m.request(ByObligation)
		plain := book.Fit(request)
		for _, oneIn := range []int{1000, 100, 10} {
			marked := book.WithUrgent(m.drawUrgent(1, oneIn))
			b.Run(fmt.Sprintf("%d rows, one in %d", rows, oneIn), func(b *testing.B) {
				var fit Fit
				for b.Loop() {
					fit = marked.favourUrgent(plain, request, false)
				}
				b.ReportMetric(float64(len(plain.Excluded)), "out-before")
				b.ReportMetric(float64(len(fit.Excluded)), "out")
				b.ReportMetric(float64(len(fit.Spenders)), "spenders")
			})
		}
	}
}

// The largest member is party to a quarter of the book, and all have marked something.
func TestUrgentStepsDoNotGrowWithTheLargestBooks(t *testing.T) {
	const members, length = 600, 30_000_000
	signed := slices.Repeat([]int64{length * 7 / 4 / (members - 1)}, members)
	signed[0] = length / 4
	r := revision{Book: Book{tally: &Tally{length: length, signed: signed}}, most: mostUrgentSteps, allowances: map[protocol.Member]int64{}, granted: map[protocol.Member]int64{}}
	for member := range protocol.Member(members) {
		r.allowances[member] = 0
	}
	var all int64
	for member := range protocol.Member(members) {
		if r.grant(member, urgentShare*1000); r.allowances[member] != urgentShare*1000 {
			t.Fatalf("member %d has %d steps for an account of 1,000 debits", member, r.allowances[member])
		}
		r.grant(member, urgentShare*signed[member])
		all += r.allowances[member]
	}
	if all > 2*mostUrgentSteps || r.allowances[0] < signed[0] {
		t.Errorf("all have %d steps, and the largest has %d", all, r.allowances[0])
	}
}

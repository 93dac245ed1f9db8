package netting

import (
	"maps"
	"math/rand/v2"
	"reflect"
	"runtime"
	"slices"
	"testing"

	"korvane.example/korvane/internal/lab/sim/hostilebook"
	"korvane.example/korvane/protocol"
)

// earlier returns the market as it might have been after so many obligations: with some other funds, and some others struck.
func (m market) earlier(dice *rand.Rand, length, oneIn int) market {
	then := market{due: m.due[:length], held: maps.Clone(m.held)}
	for _, a := range slices.Sorted(maps.Keys(m.held)) {
		if dice.IntN(oneIn) == 0 {
			then.held[a] = m.held[a]/2 + dice.Int64N(m.held[a]/2+1)*dice.Int64N(2) + min(3, m.held[a]/4)*dice.Int64N(2)
			then.held[a] = max(0, then.held[a])
		}
	}
	for position := range uint32(length) {
		if _, struck := slices.BinarySearch(m.struck, position); struck != (dice.IntN(4*oneIn) == 0) {
			then.struck = append(then.struck, position)
		}
	}
	return then
}

// drafted makes a draft after each of some counts of obligations, and then repairs the last.
func (m market) drafted(limits Limits, members int, marks []int, earlier func(length int) market) (Book, Fit) {
	t := NewTally(limits, m.due[:m.carried])
	for _, mark := range marks {
		t.Add(m.due[t.Len():max(t.Len(), mark)])
		then := earlier(t.Len())
		t.Draft(then.struck, then.request(ByObligation), members)
	}
	t.Add(m.due[t.Len():])
	book, request := t.Open(m.struck), m.request(ByObligation)
	request.FromDraft = true
	return book, book.Fit(request)
}

func (m market) unchanged(length int) market { return market{due: m.due[:length], held: m.held} }

func TestARepairDoesNotDependOnTheCores(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(0))
	m := drawMarket(70_000, 98)
	var fits []Fit
	for _, cores := range []int{1, 7} {
		runtime.GOMAXPROCS(cores)
		dice := rand.New(rand.NewPCG(1, 0))
		book, fit := m.drafted(ways["searched"], 600, []int{50_000, 65_000, 69_500}, func(length int) market { return m.earlier(dice, length, 300) })
		if fits = append(fits, fit); cores == 1 {
			m.checkFair(t, book, fit)
		}
	}
	if !reflect.DeepEqual(fits[0], fits[1]) {
		t.Error("the fits differ")
	}
}

func TestARingThatClosesAfterADraftSettles(t *testing.T) {
	const size = 300
	// The first obligation is hopeless, so the book never fits whole, and it makes one of the ring's accounts short.
	due := []Obligation{{Buyer: size, Seller: 7, Security: 1, Quantity: 1000, Cash: 1}}
	for i := range protocol.Member(size) {
		due = append(due, Obligation{Buyer: (i + 1) % size, Seller: i, Security: 1, Quantity: 10, Cash: 100})
	}
	due[50].Cash++
	m := market{due: due, held: map[protocol.Account]int64{protocol.AccountOf(due[50].Buyer, protocol.Cash): 1}}
	for how, before := range map[string]market{
		"its last obligation": m.unchanged(size),
		"a deposit":           {due: due},
		"a release":           {due: due, held: m.held, struck: []uint32{99}},
	} {
		book, fit := m.drafted(ways["searched"], size+1, []int{len(before.due)}, func(int) market { return before })
		if m.checkFair(t, book, fit); len(fit.Excluded) != 1 {
			t.Errorf("the ring is closed by %s, and %d obligations are left out", how, len(fit.Excluded))
		}
	}
}

func TestARepairLeavesFailuresAloneUntilTheirAccountsChange(t *testing.T) {
	m := drawMarket(30_000, 50)
	m.struck = nil
	m.carried = len(m.due)
	m.due = append(m.due, Obligation{Buyer: 600, Seller: 601, Security: 1, Quantity: 1, Cash: 1})
	book, fit := m.drafted(ways["searched"], 602, []int{m.carried}, m.unchanged)
	m.check(t, book, fit)
	if fit.Steps > 1000 || len(fit.Excluded) < 5000 {
		t.Errorf("beside %d failures, the repair took %d steps", len(fit.Excluded), fit.Steps)
	}
}

func TestHostileRowsAroundADraftSpendOnlyTheirOwnShare(t *testing.T) {
	const firstHostile = 600
	for _, pattern := range hostilebook.All {
		m, cast := drawMarket(8000, 90), hostilebook.Strangers(firstHostile, 3002)
		m.struck = nil
		for _, row := range pattern.Rows(cast, 12_000) {
			m.due = append(m.due, Obligation(row))
		}
		for _, l := range pattern.Holdings(cast) {
			m.held[l.Account] = l.Amount
		}
		book, fit := m.drafted(ways["searched"], firstHostile+hostilebook.Parties, []int{7000, len(m.due) * 7 / 8}, m.unchanged)
		m.checkFairToOthers(t, book, fit)
		if len(fit.Spenders) > 0 && fit.Spenders[0] < firstHostile {
			t.Errorf("%s: the spenders are %v", pattern.Name, fit.Spenders)
		}
	}
}

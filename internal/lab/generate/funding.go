package generate

import (
	"cmp"
	"maps"
	"slices"
	"sync"

	"korvane.example/korvane/internal/lab/workload"
)

// usage follows one account through the workload.
type usage struct{ spent, need, given int64 }

type usages map[account]*usage

func (u usages) spend(a account, amount workload.Amount) *usage {
	used := u[a]
	if used == nil {
		used = new(usage)
		u[a] = used
	}
	used.spent += int64(amount)
	return used
}

func (u usages) receive(t *workload.Trade) {
	u.spend(account{member: t.Buyer, asset: t.ISIN}, -t.Quantity)
	u.spend(account{member: t.Seller, asset: workload.Cash}, -t.Cash)
}

// fundForAnyCut gives each ordinary account the least that covers its outflows if every inflow comes half a
// cycle late. It is then never short, wherever a cut falls, unless rows overtake each other by more than that.
func (m *market) fundForAnyCut() {
	var mu sync.Mutex
	workload.OnAllCores(func(core, cores int) {
		used := usages{}
		trades := m.w.Trades
		received := 0
		spend := func(a account, amount workload.Amount) {
			if int((uint32(a.member)+uint32(a.asset))%uint32(cores)) == core {
				u := used.spend(a, amount)
				u.need = max(u.need, u.spent)
			}
		}
		for i := range trades {
			t := &trades[i]
			for ; trades[received].AtMs < t.AtMs-float64(m.CycleMs)/2; received++ {
				if r := &trades[received]; m.prospects[received] == certain {
					spend(account{member: r.Buyer, asset: r.ISIN}, -r.Quantity)
					spend(account{member: r.Seller, asset: workload.Cash}, -r.Cash)
				}
			}
			if m.prospects[i] != unfunded {
				spend(account{member: t.Seller, asset: t.ISIN}, t.Quantity)
				spend(account{member: t.Buyer, asset: workload.Cash}, t.Cash)
			}
		}
		mu.Lock()
		defer mu.Unlock()
		for a, u := range used {
			if u.need > 0 && m.role(a) == ordinary && m.ration(a) == ample {
				m.opening[a] += u.need
			}
		}
	})
	if m.Shape == Dealer {
		delete(m.opening, account{member: 0, asset: workload.Cash})
	}
}

// ample is the ration of an account that is funded for any cut.
const ample = 0

// rationed reports whether some ordinary accounts get only a part of their need.
func (o Options) rationed() bool {
	return o.contested() || slices.Contains([]Shape{Tight, Squeeze, Fails, Ninety, Cash10}, o.Shape)
}

// outlook returns the prospect of an ordinary trade. Where only some accounts are rationed, the others rely on no inflow.
func (o Options) outlook() prospect {
	if o.Shape == Fails || o.Shape == Squeeze || o.contested() {
		return doubtful
	}
	return certain
}

// ration returns the percentage of its need that an ordinary account has in the present cycle.
func (m *market) ration(a account) int64 {
	cash := a.asset == workload.Cash
	switch {
	case m.contested():
		return m.contestedRation(a)
	case m.Shape == Tight, m.Shape == Ninety, m.Shape == Fails && !cash && (int(a.member)+int(a.asset)/4)%4 == 1:
		return 90
	case m.Shape == Cash10 && cash:
		return 10
	case m.Shape == Cash10:
		return 100
	case m.Shape == Squeeze && cash:
		course := []int64{100, 85, 70, 55, 45, 40, 55, 70, 85, 100, 150, 200}
		return course[m.cycle*len(course)/m.Cycles]
	}
	return ample
}

// fundTightly keeps each ordinary account at its ration of its largest net debit so far. Opening balances cover the
// first cycle and deposits the rest, since funding the whole run at once would leave early cycles at ease.
func (m *market) fundTightly() {
	used, next := usages{}, 0
	for m.cycle = range m.Cycles {
		var debited []account
		for ; next < len(m.w.Trades) && m.w.Trades[next].AtMs < m.cutoffMs(); next++ {
			t := &m.w.Trades[next]
			bonds, cash := account{member: t.Seller, asset: t.ISIN}, account{member: t.Buyer, asset: workload.Cash}
			used.spend(bonds, t.Quantity)
			used.spend(cash, t.Cash)
			debited = append(debited, bonds, cash)
			if m.prospects[next] == certain || m.rationed() && m.outlook() == doubtful {
				used.receive(t)
			}
		}
		for _, a := range debited {
			u := used[a]
			more := u.spent*m.ration(a)/100 - u.given
			if more <= 0 || m.role(a) != ordinary {
				continue
			}
			u.given += more
			switch {
			case m.traits.LastMoment > 0 && m.chance(m.traits.LastMoment):
				m.addEvent(m.lastMoment(), workload.Deposit, a, more, "")
			case m.cycle == 0, m.contested() && u.given == more:
				m.opening[a] += more
			default:
				m.addEvent(m.early(), workload.Deposit, a, more, "")
			}
		}
	}
}

func (m *market) listBalances() {
	order := func(a, b account) int { return cmp.Or(cmp.Compare(a.member, b.member), cmp.Compare(a.asset, b.asset)) }
	for _, a := range slices.SortedFunc(maps.Keys(m.opening), order) {
		if amount := m.opening[a]; amount > 0 {
			m.w.Balances = append(m.w.Balances, workload.Balance{Member: a.member, Asset: a.asset, Amount: amount})
		}
	}
}

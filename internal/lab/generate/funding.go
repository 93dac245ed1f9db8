package generate

import (
	"cmp"
	"maps"
	"slices"
	"sync"

	"korvane.example/korvane/internal/lab/workload"
)

// usage follows one account through the workload.
type usage struct{ spent, need int64 }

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
			if u.need > 0 && m.role(a) == ordinary {
				m.opening[a] += u.need
			}
		}
	})
	if m.Shape == Dealer {
		delete(m.opening, account{member: 0, asset: workload.Cash})
	}
}

// fundTightly keeps each ordinary account at 90% of its largest net debit so far. Opening balances cover the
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
			if m.prospects[next] == certain {
				used.receive(t)
			}
		}
		for _, a := range debited {
			u := used[a]
			more := u.spent*9/10 - u.need*9/10
			if more <= 0 || m.role(a) != ordinary {
				continue
			}
			u.need = u.spent
			if m.cycle == 0 {
				m.opening[a] += more
			} else {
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

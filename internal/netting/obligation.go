package netting

import (
	"cmp"
	"slices"
)

// byObligation applies ByObligation.
func (d *draft) byObligation(short []int32) []Shortfall {
	debits := make([][]int32, len(d.accounts))
	for i := range d.entries {
		for _, t := range &d.entries[i] {
			debits[t.from] = append(debits[t.from], int32(i))
		}
	}
	wasShort := make([]bool, len(d.accounts))
	for _, a := range short {
		wasShort[a] = true
	}
	var left []int32
	for k := 0; k < len(short); k++ {
		a := short[k]
		for d.balance[a].negative() {
			wasShort[a] = true
			i := debits[a][len(debits[a])-1]
			debits[a] = debits[a][:len(debits[a])-1]
			if !d.out[i] {
				d.flip(i)
				left = append(left, i)
				short = append(short, d.entries[i][payment].to, d.entries[i][delivery].to)
			}
		}
	}
	slices.SortFunc(left, func(i, j int32) int {
		return cmp.Or(cmp.Compare(d.entries[j].value(), d.entries[i].value()), cmp.Compare(i, j))
	})
	for before := -1; before != len(left); {
		before = len(left)
		left = slices.DeleteFunc(left, func(i int32) bool {
			if d.lack(d.entries[i][payment]) == 0 && d.lack(d.entries[i][delivery]) == 0 {
				d.flip(i)
			}
			return !d.out[i]
		})
	}
	return d.blame(wasShort)
}

// lack returns how much more the source of a left-out transfer would need to make it.
func (d *draft) lack(t transfer) int64 {
	return max(0, -d.balance[t.from].plus(-t.amount).capped())
}

// blame explains each entry that is left out, and marks the wanting accounts.
func (d *draft) blame(wasShort []bool) []Shortfall {
	var shortfalls []Shortfall
	rest := slices.Clone(d.balance) // after paying out all that is left out
	for i, out := range d.out {
		if !out {
			continue
		}
		e := &d.entries[i]
		for _, t := range e {
			rest[t.from] = rest[t.from].plus(-t.amount)
			if wasShort[t.from] && rest[t.from].negative() {
				d.wanting[t.from] = true
			}
		}
		t := e[delivery]
		if d.lack(t) == 0 {
			t = e[payment]
		}
		if d.lack(t) == 0 {
			panic("netting: an obligation that fits was left out")
		}
		d.wanting[t.from] = true
		shortfalls = append(shortfalls, Shortfall{i, d.accounts[t.from], d.lack(t)})
	}
	return shortfalls
}

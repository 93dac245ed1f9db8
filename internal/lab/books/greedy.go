package books

import (
	"korvane.example/korvane/internal/core/netting"
	"korvane.example/korvane/protocol"
)

// Greedy is the yardstick for netting. It drops each short account's newest debits until nobody is short, and then puts
// back whatever fits, oldest first. It shares no code with netting, and its fit has only the legs and the exclusions.
func Greedy(book netting.Book, request netting.Request) (fit netting.Fit) {
	g := greedy{funds: request.Funds, byName: map[protocol.Account]*holding{}}
	for o := range book.Tried() {
		t := trade{position: o.Position, moves: [2]move{
			{from: g.holding(o.Buyer, protocol.Cash), to: g.holding(o.Seller, protocol.Cash), amount: o.Cash},
			{from: g.holding(o.Seller, o.Security), to: g.holding(o.Buyer, o.Security), amount: o.Quantity},
		}}
		for _, m := range t.moves {
			m.from.debits = append(m.from.debits, int32(len(g.trades)))
		}
		t.flip()
		g.trades = append(g.trades, t)
	}
	g.drop()
	for _, t := range g.putBack() {
		fit.Excluded = append(fit.Excluded, netting.Shortfall{Index: t.position})
	}
	for _, h := range g.holdings {
		if amount := h.level - request.Funds.Of(h.name); amount != 0 {
			fit.Legs = append(fit.Legs, protocol.Leg{Account: h.name, Amount: amount})
		}
	}
	fit.Legs = summed(fit.Legs)
	return fit
}

type greedy struct {
	funds    netting.Funds
	byName   map[protocol.Account]*holding
	holdings []*holding
	trades   []trade
}

type holding struct {
	name   protocol.Account
	level  int64
	debits []int32 // those that it has not dropped, oldest first
}

type move struct {
	from, to *holding
	amount   int64
}

type trade struct {
	moves    [2]move
	position int
	kept     bool
}

func (t *trade) flip() {
	t.kept = !t.kept
	for _, m := range t.moves {
		if !t.kept {
			m.amount = -m.amount
		}
		m.from.level -= m.amount
		m.to.level += m.amount
	}
}

func (g *greedy) holding(member protocol.Member, asset protocol.Asset) *holding {
	name := protocol.AccountOf(member, asset)
	h := g.byName[name]
	if h == nil {
		h = &holding{name: name, level: g.funds.Of(name)}
		g.byName[name] = h
		g.holdings = append(g.holdings, h)
	}
	return h
}

func (g *greedy) drop() {
	for queue := append([]*holding(nil), g.holdings...); len(queue) > 0; queue = queue[1:] {
		for h := queue[0]; h.level < 0; h.debits = h.debits[:len(h.debits)-1] {
			if t := &g.trades[h.debits[len(h.debits)-1]]; t.kept {
				t.flip()
				queue = append(queue, t.moves[0].to, t.moves[1].to)
			}
		}
	}
}

// putBack returns the trades that are still left out.
func (g *greedy) putBack() (out []*trade) {
	for i := range g.trades {
		if !g.trades[i].kept {
			out = append(out, &g.trades[i])
		}
	}
	for before := 0; before != len(out); {
		before = len(out)
		rest := out[:0]
		for _, t := range out {
			if t.moves[0].from.level >= t.moves[0].amount && t.moves[1].from.level >= t.moves[1].amount {
				t.flip()
			} else {
				rest = append(rest, t)
			}
		}
		out = rest
	}
	return out
}

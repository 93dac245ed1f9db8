package sim

import (
	"fmt"

	"korvane.example/korvane/internal/lab/sim/cast"
	"korvane.example/korvane/protocol"
)

// planProvisos has signers veto, hold and let in trades that are on their way.
func planProvisos(w *world) {
	for range 4 + w.IntN(4) {
		w.after(w.between(0, w.healsAt-1), w.members.tradeWithProvisos)
	}
}

// tradeWithProvisos sends a trade a few times, amid provisos for it and for other terms. Those are sent in their turn or out of it, and some are replayed.
func (m *members) tradeWithProvisos() {
	trade := protocol.Obligation{
		Identity: protocol.Identity{TradeDate: cast.Today, Buyer: cast.Members[0], Seller: cast.Members[1], TradeID: "p" + m.id()},
		Terms:    protocol.Terms{ISIN: m.securities[0], Quantity: 3, Cash: 10, Timing: protocol.Timing{MayHold: true}}.Shaped(pick(m.world, 0, 0, 2)),
	}
	rival := trade
	rival.Cash++
	soon := func(do func()) { m.after(m.between(0, max(0, min(2*cycleTime, m.healsAt-m.now-1))), do) }
	for range 1 + m.IntN(5) {
		soon(func() {
			o, from := pick(m.world, trade, trade, trade, rival), pick(m.world, protocol.BuyerParty, protocol.SellerParty)
			version := m.check.provisoOf(o, from).version
			word := pick(m.world, protocol.Veto, protocol.Veto, protocol.HoldOnArrival, protocol.LetIn)
			replaces := pick(m.world, version, version, version, version+1, version/2)
			if word == protocol.HoldOnArrival {
				replaces = 0
			}
			row := o.WithProviso(word, from, fmt.Sprint("v", m.id()), replaces)
			m.sendAlone(row)
			if m.chance(30) {
				soon(func() { m.sendAlone(row) })
			}
		})
	}
	send := func(o protocol.Obligation) {
		o = m.sign(o)
		m.unacked = append(m.unacked, o)
		m.after(m.between(0, cycleTime), func() { m.submit([]protocol.Obligation{o}) })
	}
	for range 1 + m.IntN(3) {
		soon(func() { send(pick(m.world, trade, trade, trade, trade, trade, trade, rival, trade.Cancellation())) })
	}
	m.after(m.healsAt-m.now-1, func() {
		if last := m.check.provisoOf(trade, protocol.BuyerParty); last.Proviso == protocol.Veto {
			m.sendAlone(trade.WithProviso(protocol.LetIn, protocol.BuyerParty, "last", last.version))
			send(trade)
		}
	})
}

// A provisoID names one signer's provisos for a trade, under one of its keys.
type provisoID struct {
	protocol.Identity
	protocol.Terms
	key string
}

// A proviso is the model of the version that is in force, and of the hold that stands apart from it.
type proviso struct {
	protocol.Side
	version uint64
	holds   bool
}

func (c *checker) provisoID(o protocol.Obligation, from protocol.Party) provisoID {
	return provisoID{Identity: o.Identity, Terms: o.Terms, key: c.law().key(o.Name(from))}
}

func (c *checker) provisoOf(o protocol.Obligation, from protocol.Party) proviso {
	return c.provisos[c.provisoID(o, from)]
}

func (c *checker) takeProviso(o protocol.Obligation) protocol.Answer {
	id, holds := c.provisoID(o, o.Side.From), o.Side.Proviso == protocol.HoldOnArrival
	switch trade, last := c.identities[o.Identity], c.provisos[id]; {
	case trade != nil && trade.Terms != o.Terms:
		return c.answerTo(o)
	case holds && last.holds && (trade == nil || c.arrivedOnHold[id]), o.Side == last.Side && (trade == nil || o.Side.Proviso == protocol.LetIn):
		c.note("proviso replayed", o.Identity)
	case trade != nil:
		return protocol.Answer{Reason: protocol.AlreadySaved}
	case holds:
		last.holds = true
		c.provisos[id] = last
	case o.Side.Replaces < last.version:
		return protocol.Answer{Reason: protocol.StaleVersion}
	case o.Side.Replaces > last.version:
		return protocol.Answer{Reason: protocol.FutureVersion}
	default:
		c.provisos[id] = proviso{Side: o.Side, version: last.version + 1, holds: last.holds}
	}
	return protocol.Answer{}
}

// vetoed reports whether a signer keeps out a row that would otherwise save its trade.
func (c *checker) vetoed(o protocol.Obligation) bool {
	stands := c.provisoOf(o, protocol.BuyerParty).Proviso == protocol.Veto || c.provisoOf(o, protocol.SellerParty).Proviso == protocol.Veto
	switch {
	case stands && o.Cancel:
		c.note("vetoed trade cancelled", o.Identity)
	case stands:
		c.note("trade vetoed", o.Identity)
	case c.refused[refusal{Obligation: o, Reason: protocol.NotSaved}]:
		c.note("trade saved after a veto", o.Identity)
	}
	return stands && !o.Cancel
}

// holdOnArrival is called for a signed trade that has just been saved.
func (c *checker) holdOnArrival(o protocol.Obligation) {
	for _, from := range []protocol.Party{protocol.BuyerParty, protocol.SellerParty} {
		if !c.provisoOf(o, from).holds || o.Cancel {
			continue
		}
		c.note("trade saved on hold", o.Identity)
		c.arrivedOnHold[c.provisoID(o, from)] = true
		for _, part := range c.identities[o.Identity].parts {
			part.modifications = append(part.modifications, modification{Side: protocol.Side{From: from, Hold: true}, cycle: c.closed + 1})
		}
	}
}

package ledger

import (
	"math"

	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/protocol"
)

// An Answer says what became of an order. It never changes, not even a
// refusal: a copy that arrives late must not succeed behind the sender's back.
type Answer struct {
	Reason  protocol.Reason
	Version uint64 // of the ledger, that first reflects it
}

func orderKey(o *protocol.Order) []byte {
	return append(wire.AppendBytes([]byte{keyOrder}, o.From), o.ID...)
}

// Answer returns the answer to an order, once its id has been used.
func (l *Ledger) Answer(o *protocol.Order) (Answer, bool) {
	return machine.Lookup(l.records, orderKey(o), func(r *wire.Reader) Answer {
		digest, answer := r.Hash(), Answer{protocol.Reason(r.Text()), r.Uint()}
		if digest != l.net.OrderDigest(o) {
			answer.Reason = protocol.IDReused
		}
		return answer
	})
}

// Answered reports whether an encoded order has used its id. It needs only the ledger's records, and so does not wait for the ledger.
func Answered(records machine.Records, row []byte) bool {
	o, err := wire.Parse(row, protocol.ReadOrder)
	_, used := records.Get(orderKey(&o))
	return err == nil && used
}

// orderRows takes the members' orders of one block.
func (l *Ledger) orderRows() machine.Rows[protocol.Order] {
	return machine.Rows[protocol.Order]{
		Read: protocol.ReadOrder,
		Answered: func(o *protocol.Order) bool {
			_, used := l.records.Get(orderKey(o))
			return used
		},
		Postponed: l.Postponed,
		// An instruction earlier in the block may have changed the edition.
		Check: func(orders []protocol.Order) []protocol.Reason { return l.net.CheckOrders(l.group, orders) },
		Take:  l.place,
	}
}

// place answers a new order that is good in itself.
func (l *Ledger) place(o *protocol.Order) {
	digest := l.net.OrderDigest(o)
	l.charge(o, protocol.OrderWeight+len(o.Postings))
	reason := l.execute(o)
	l.records.Put(orderKey(o), wire.AppendUint(wire.AppendBytes(digest[:], reason), l.version))
}

// execute makes all the postings of an order or none.
func (l *Ledger) execute(o *protocol.Order) protocol.Reason {
	if reason := l.bars(o); reason != protocol.OK {
		return reason
	}
	postings := make([]protocol.Leg, len(o.Postings))
	for i, p := range o.Postings {
		postings[i] = protocol.Leg{Account: l.account(p.Member, p.Asset), Amount: int64(p.Amount)}
	}
	payer, _ := l.net.Member(o.From)
	if reason := l.obstacle(o.Kind, payer, postings); reason != protocol.OK {
		return reason
	}
	openings := l.openings(o.Kind, postings)
	if !l.hasRoomFor(o.Kind, openings) {
		return protocol.TooManyAccounts
	}
	l.charge(o, protocol.OpeningWeight*openings)
	for _, p := range postings {
		switch asset := p.Account.Asset(); o.Kind {
		case protocol.Mint:
			l.move(p.Account, p.Amount)
			l.supply[asset] += p.Amount
		case protocol.Burn:
			l.move(p.Account, -p.Amount)
			l.supply[asset] -= p.Amount
		case protocol.Transfer:
			l.move(protocol.AccountOf(payer, asset), -p.Amount)
			l.move(p.Account, p.Amount)
		}
	}
	l.noteOrder(o)
	return protocol.OK
}

// obstacle finds the first source that an order would overdraw. The source of
// a mint is the room left in the asset's supply.
func (l *Ledger) obstacle(kind protocol.OrderKind, payer protocol.Member, postings []protocol.Leg) protocol.Reason {
	drawn := map[protocol.Account]int64{}
	for _, p := range postings {
		source, room, reason := p.Account, int64(0), protocol.Shortfall
		if kind != protocol.Burn {
			source = protocol.AccountOf(payer, source.Asset())
		}
		if kind == protocol.Mint {
			room, reason = math.MaxInt64-l.supply[source.Asset()], protocol.SupplyLimit
		} else {
			room = l.available(source)
		}
		if p.Amount > room-drawn[source] {
			return reason
		}
		drawn[source] += p.Amount
	}
	return protocol.OK
}

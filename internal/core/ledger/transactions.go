package ledger

import (
	"math"

	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/protocol"
)

// An Answer says what became of a ledger transaction. It never changes, not even a refusal: a copy
// that arrives late must not succeed behind the sender's back.
type Answer struct {
	Reason  protocol.Reason
	Version uint64 // of the ledger, that first reflects it
}

func transactionKey(o *protocol.Transaction) []byte {
	return append(wire.AppendBytes([]byte{keyTransaction}, o.From), o.ID...)
}

// Answer returns the answer to a ledger transaction, once its id has been used.
func (l *Ledger) Answer(o *protocol.Transaction) (Answer, bool) {
	return machine.Lookup(l.records, transactionKey(o), func(r *wire.Reader) Answer {
		digest := r.Hash()
		answer := Answer{
			Reason:  protocol.Reason(r.Text()),
			Version: r.Uint(),
		}
		if digest != l.net.TransactionDigest(o) {
			answer.Reason = protocol.IDReused
		}
		return answer
	})
}

// Answered reports whether an encoded ledger transaction has used its id. It needs only the ledger's records, and so does
// not wait for the ledger.
func Answered(records machine.Records, row []byte) bool {
	o, err := wire.Parse(row, protocol.ReadTransaction)
	_, used := records.Get(transactionKey(&o))
	return err == nil && used
}

// transactionRows takes the members' ledger transactions of one block.
func (l *Ledger) transactionRows() machine.Rows[protocol.Transaction] {
	return machine.Rows[protocol.Transaction]{
		Read: protocol.ReadTransaction,
		Answered: func(o *protocol.Transaction) bool {
			_, used := l.records.Get(transactionKey(o))
			return used
		},
		Postponed: l.Postponed,
		// An instruction earlier in the block may have changed the configuration version.
		Check: func(transactions []protocol.Transaction) []protocol.Reason {
			return l.net.CheckTransactions(l.group, transactions)
		},
		Take: l.place,
	}
}

// place answers a new ledger transaction that is good in itself.
func (l *Ledger) place(o *protocol.Transaction) {
	digest := l.net.TransactionDigest(o)
	l.charge(o)
	reason := l.execute(o)
	l.records.Put(transactionKey(o), wire.AppendUint(wire.AppendBytes(digest[:], reason), l.version))
}

// execute makes all the postings of a ledger transaction or none.
func (l *Ledger) execute(o *protocol.Transaction) protocol.Reason {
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
	l.chargeOpenings(o, openings)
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
	l.noteTransaction(o)
	return protocol.OK
}

// obstacle finds the first source that a ledger transaction would overdraw. The source of a mint is
// the room left in the asset's supply.
func (l *Ledger) obstacle(kind protocol.TransactionKind, payer protocol.Member, postings []protocol.Leg) protocol.Reason {
	drawn := map[protocol.Account]int64{}
	for _, p := range postings {
		source := p.Account
		var room int64
		reason := protocol.Shortfall
		if kind != protocol.Burn {
			source = protocol.AccountOf(payer, source.Asset())
		}
		if kind == protocol.Mint {
			room = math.MaxInt64 - l.supply[source.Asset()]
			reason = protocol.SupplyLimit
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

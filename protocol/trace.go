package protocol

import (
	"crypto/sha256"

	"korvane.example/korvane/internal/base/wire"
)

const (
	// MaxTracedPayments and MaxTracedTimes bound the trace of one receipt.
	MaxTracedPayments = 1 << 19
	MaxTracedTimes    = 1 << 10

	maxTraceBytes = len(PaymentTag{})*MaxTracedPayments + 20*MaxTracedTimes + 10
)

// A Trace is what a ledger leaves with the council, in its receipts, in case it has to be recovered. The council acts on none of it.
type Trace struct {
	// Payments are the ledger transactions that were answered, in order.
	Payments []PaymentTag
	// Times are those that the replicas have agreed on, in order.
	Times []InstructionTime
}

// A PaymentTag is the beginning of a hash of a ledger transaction's signer and id, and then that of its digest, or of a hash of that and its refusal.
type PaymentTag [12]byte

// OfID returns the part that does not depend on the terms.
func (t PaymentTag) OfID() []byte { return t[:8] }

// PaymentTag returns the same for all ledger transactions with one signer, id and terms that are carried out.
func (n *Network) PaymentTag(o *Transaction) PaymentTag { return o.Tag(n.TransactionDigest(o), OK) }

// PlainBurnTag stands for the [Network.PaymentTag] of a burn whose id begins with [AdvancePrefix], if its ledger kept no account of advances.
func (n *Network) PlainBurnTag(o *Transaction) PaymentTag {
	return o.Tag(n.TransactionDigest(o), "PLAIN_BURN")
}

// Tag returns that of a ledger transaction with its digest and its answer.
func (o *Transaction) Tag(digest Hash, answer Reason) PaymentTag {
	if answer != OK {
		digest = sha256.Sum256(append(digest[:], answer...))
	}
	id := sha256.Sum256(append(wire.AppendBytes(make([]byte, 0, 256), o.From), o.ID...))
	tag := PaymentTag(id[:])
	copy(tag[len(tag.OfID()):], digest[:])
	return tag
}

// An InstructionTime says when a ledger applied an instruction that moved something.
type InstructionTime struct {
	Instruction uint64
	UnixMS      int64
}

// Append appends the trace's encoding.
func (t Trace) Append(b []byte) []byte {
	b = wire.AppendList(b, t.Payments, func(tag PaymentTag, b []byte) []byte { return append(b, tag[:]...) })
	return wire.AppendList(b, t.Times, func(at InstructionTime, b []byte) []byte {
		return wire.AppendInt(wire.AppendUint(b, at.Instruction), at.UnixMS)
	})
}

// ReadTrace undoes Append.
func ReadTrace(r *wire.Reader) Trace {
	return Trace{
		Payments: wire.List(r, len(PaymentTag{}), func(r *wire.Reader) (tag PaymentTag) {
			copy(tag[:], r.Take(len(tag)))
			return tag
		}),
		Times: wire.List(r, 2, func(r *wire.Reader) InstructionTime {
			return InstructionTime{
				Instruction: r.Uint(),
				UnixMS:      r.Int(),
			}
		}),
	}
}

// Empty reports whether it has nothing, as before version 3.
func (t Trace) Empty() bool { return len(t.Payments)+len(t.Times) == 0 }

// appendLast appends nothing for an empty trace, so that the item is then as it was before version 3.
func (t Trace) appendLast(b []byte) []byte {
	if t.Empty() {
		return b
	}
	return t.Append(b)
}

func readLastTrace(r *wire.Reader) (t Trace) {
	if r.Len() > 0 {
		t = ReadTrace(r)
		r.Require(!t.Empty())
	}
	return t
}

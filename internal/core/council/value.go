package council

import (
	"math/bits"

	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/core/netting"
	"korvane.example/korvane/internal/core/netting/search"
	"korvane.example/korvane/protocol"
)

// A Value compares the cash that a cycle settled with the most that members' funds allowed.
// A low Bound means a dry market. Settled far below Bound means that a better choice may have existed.
// Each amount is capped at 2^63-1.
type Value struct {
	// Due is the cash of all the obligations that the cycle tried.
	Due uint64
	// Settled is at most Bound, which is at most Due. No choice of whole obligations
	// that the funds of the last attempt cover is worth more than Bound.
	Settled, Bound uint64
}

func valueOf(due search.Sum, fit netting.Fit) Value {
	return Value{Due: uint64(due.Capped()), Settled: uint64(due.Sub(fit.Lost).Capped()), Bound: uint64(due.Sub(fit.LeastLost).Capped())}
}

// PublicShares returns the [Value.BasisPoints] that members may see. The bound is all that was due, since a tighter one tells a member's funds to
// whoever knows the others'. From version 4 the settled share is zero, since a member who knows its own trades could work out the others' from it.
func (c *Cycle) PublicShares(net *protocol.Network) (settled, bound uint32) {
	if net.WithholdsSettledShare() {
		return 0, wholeShare
	}
	settled, _ = c.Netting.Value.BasisPoints()
	return settled, wholeShare
}

const wholeShare = 10_000

// BasisPoints returns Settled and Bound in ten-thousandths of Due. It rounds the first down and the second
// up, so that the bound stays true. Both are 10,000 if nothing was due.
func (v Value) BasisPoints() (settled, bound uint32) {
	if v.Due == 0 {
		return wholeShare, wholeShare
	}
	divide := func(amount uint64) (quotient, remainder uint64) {
		high, low := bits.Mul64(min(amount, v.Due), wholeShare)
		return bits.Div64(high, low, v.Due)
	}
	below, _ := divide(v.Settled)
	above, remainder := divide(v.Bound)
	return uint32(below), uint32(above + min(remainder, 1))
}

func (v Value) append(b []byte) []byte {
	return wire.AppendUint(wire.AppendUint(wire.AppendUint(b, v.Due), v.Settled), v.Bound)
}

func readValue(r *wire.Reader) Value {
	return Value{
		Due:     r.Uint(),
		Settled: r.Uint(),
		Bound:   r.Uint(),
	}
}

// effortOf returns the effort that the rules ask of netting.
func effortOf(rules *cycleRules) netting.Effort {
	if rules.Effort == protocol.EffortQuick {
		return search.Quick
	}
	return search.Deep
}

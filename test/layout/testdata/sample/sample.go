// Package sample has one line for each thing that the style check forbids or allows.
package sample

import (
	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/protocol"
)

type pair struct{ a, b uint64 }

func sample(p *pair, r *wire.Reader) (err error) {
	if p.a++; p.a > 1 { // want: change state before the statement, and not in its header
		p.a, p.b = 1, 2 // want: assign one value on a line
	}
	switch p.a = 1; { // want: change state before the statement, and not in its header
	}
	for p.a = 0; p.a < 2; p.a++ { // want: change state before the statement, and not in its header
	}
	x, y, z := 1, 2, 3                  // want: assign one value on a line
	*p = pair{1, 2}                     // want: name the fields of the literal
	_ = []*pair{{1, 2}}                 // want: name the fields of the literal
	*p = pair{a: r.Uint(), b: r.Uint()} // want: give each read of a wire.Reader its own line
	u, v := r.Uint(), r.Uint()          // want: give each read of a wire.Reader its own line

	p.a, p.b = p.b, p.a
	*p = pair{
		a: r.Uint() + u,
		b: r.Uint() + v,
	}
	for i, j := x, y; i < z; i, j = j, i+j {
		_ = []struct{ i, j int }{{i, j}}
	}
	if err = r.Done(); err != nil {
		return err
	}
	return nil
}

func kinds(o *protocol.Obligation) bool {
	switch o.RowKind() { // want: name every kind in the switch, which lacks CancellationRow, ProvisoRow
	case protocol.TradeRow, protocol.SideRow, protocol.WithdrawalRow, protocol.CancellationRequestRow, protocol.ModificationRow:
	default:
	}
	return o.Side.Hold || o.Side.Withdraw // want: go by the row's kind, and not by its flags
}

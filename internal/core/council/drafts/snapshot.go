package drafts

import (
	"slices"

	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/core/council/link"
	"korvane.example/korvane/protocol"
)

// Append gives each mark's funds as their difference from the council's own, which is seldom much. From version 4, all but the first differ from the mark before.
func (s *State) Append(b []byte, net *protocol.Network, base link.Funds) []byte {
	if !net.DraftsBooks() {
		return b
	}
	b = wire.AppendUint(b, s.steps)
	for _, ledger := range protocol.Ledgers {
		b = wire.AppendUint(b, s.asked[ledger])
	}
	return wire.AppendList(b, s.marks, func(m Mark, b []byte) []byte {
		b = protocol.AppendLegs(wire.AppendUint(b, m.Height), m.Funds.Minus(base))
		if net.NetsPromptly() {
			b = wire.AppendBool(b, m.Mend)
			base = m.Funds
		}
		return b
	})
}

// Read undoes Append.
func (s *State) Read(r *wire.Reader, net *protocol.Network, base link.Funds) {
	if !net.DraftsBooks() {
		return
	}
	s.steps = int(r.UpTo(2 * protocol.MaxDrafts))
	for _, ledger := range protocol.Ledgers {
		s.asked[ledger] = r.Uint()
	}
	for range r.UpTo(protocol.MaxMarks) {
		m := Mark{Height: r.Uint()}
		difference := protocol.ReadLegs(r)
		r.Require(!slices.ContainsFunc(difference, func(l protocol.Leg) bool { return !net.Holds(l.Account.Asset().Ledger(), l.Account) }))
		m.Mend = net.NetsPromptly() && r.Bool()
		r.Require(!m.Mend || len(s.marks) > 0)
		if r.Failed() {
			return
		}
		if len(difference) > 0 {
			m.Funds = base.Frozen(nil)
			m.Funds.Move(difference)
		} else {
			m.Funds = base
		}
		m.Funds = m.Funds.Frozen(s.lastFunds())
		s.marks = append(s.marks, m)
		if net.NetsPromptly() {
			base = m.Funds
		}
	}
	r.Require(s.count() >= s.steps/2 && s.count() <= (s.steps+1)/2)
}

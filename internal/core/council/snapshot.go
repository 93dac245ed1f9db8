package council

import (
	"slices"

	"korvane.example/korvane/internal/base/parallel"
	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/core/council/sealbook"
	"korvane.example/korvane/internal/core/governance"
	"korvane.example/korvane/internal/core/netting"
	"korvane.example/korvane/protocol"
)

// Busy implements machine.StateMachine. It holds from the first stage or the balance check of a cycle until its commit.
func (c *Council) Busy() bool {
	return !c.staged.empty() || c.balanceChecked > c.closed || c.settling != nil
}

// Snapshot implements machine.StateMachine.
func (c *Council) Snapshot() []byte { return parallel.Concat(c.SnapshotParts()) }

// SnapshotParts implements machine.Large.
func (c *Council) SnapshotParts() [][]byte {
	b := wire.AppendList(c.governance.Append(nil), c.seals, protocol.Attestation.Append)
	b = wire.AppendUint(wire.AppendUint(b, c.balanceChecked), c.settled)
	b = wire.AppendUint(append(b, c.previous[:]...), c.retentionCutoff)
	b = append(b, c.secret[:]...)
	parts := append([][]byte{b}, c.carried.encode(c.net)...)
	names, b := c.waiting.encode(c.net)
	parts = append(parts, names...)
	b = c.mandates.append(b)
	b = c.ledgers.Append(b, c.reservations.AppendReleases)
	b = c.staged.append(c.roster.append(b), c.net)
	b = c.gateways.Append(c.net.network(), b)
	parts = slices.Concat(parts, [][]byte{b}, c.Reservations().Parts())
	b = wire.AppendBool(nil, c.settling != nil)
	if c.settling != nil {
		var most [][]byte
		most, b = c.settlementToSave().encode(b)
		parts = append(parts, most...)
		if c.net.KeepsThrift() {
			b = wire.AppendBool(b, c.settling.thrifty)
		}
	}
	return append(parts, c.appendAllowances(c.appendNotices(c.appendOutages(c.drafts.Append(c.appendLateness(b), c.net.network(), c.ledgers.Funds)))))
}

// encodeInParts encodes so many items, side by side. There may be millions, and a list that grew to hold them all would be copied many times.
func encodeInParts(count int, appendItem func(b []byte, index int) []byte) [][]byte {
	const partLength, usualSize = 1 << 14, 32
	parts := make([][]byte, count/partLength+1)
	parallel.Stretches(count, partLength, func(start, end int) {
		b := make([]byte, 0, usualSize*(end-start))
		for index := start; index < end; index++ {
			b = appendItem(b, index)
		}
		parts[start/partLength] = slices.Clone(b)
	})
	return parts
}

// Restore implements machine.StateMachine.
func (c *Council) Restore(snapshot []byte) error {
	r := wire.NewReader(snapshot)
	s := newState(governance.Read(c.net.network(), r), c.ledgers.PageSize)
	s.seals = wire.List(r, 65, protocol.ReadAttestation)
	r.Require(len(s.seals) <= int(s.net.ConfigVersion))
	s.balanceChecked = r.Uint()
	s.settled = r.Uint()
	s.previous = r.Hash()
	s.retentionCutoff = protocol.Date(r.Uint32())
	s.secret = r.Hash()
	s.carried = readCarried(r, s.net)
	s.waiting = readWaiting(r, c.records, s.net)
	s.mandates = readMandateHistory(r)
	s.ledgers.Read(r, s.reservations.ReadReleases)
	s.roster = readSuccession(r)
	s.staged = readStaging(r, s.net)
	s.gateways = sealbook.Read(s.net.network(), r)
	s.reservations.At(s.governance, c.records, &s.ledgers).Read(r)
	if r.Bool() {
		s.settling = readSettlement(r)
		s.settling.thrifty = s.net.KeepsThrift() && r.Bool()
		r.Require(s.settling.configVersion <= s.net.ConfigVersion)
	}
	s.readLateness(r)
	s.drafts.Read(r, s.net.network(), s.ledgers.Funds)
	s.readOutages(r)
	s.readNotices(r)
	s.readAllowances(r)
	if err := r.Done(); err != nil {
		return err
	}
	s.updateRules()
	c.state = s
	return nil
}

// encode continues an encoding. It returns some parts, and then the rest.
func (s *settlement) encode(b []byte) (parts [][]byte, rest []byte) {
	b = wire.AppendList(b, s.attempts, Attempt.append)
	b = wire.AppendUint(wire.AppendUint(append(b, byte(s.round), s.deadlines), s.notBefore), s.configVersion)
	b = protocol.AppendLegs(protocol.AppendLegs(b, s.fit.Legs), s.limited.listed)
	parts = append([][]byte{wire.AppendUint(b, len(s.fit.Excluded))}, encodeInParts(len(s.fit.Excluded), func(b []byte, index int) []byte {
		short := &s.fit.Excluded[index]
		return protocol.AppendLeg(wire.AppendUint(b, short.Index), protocol.Leg{Account: short.Account, Amount: short.ShortfallAmount})
	})...)
	b = wire.AppendList(nil, s.shortMembers, func(m protocol.Member, b []byte) []byte { return wire.AppendUint(b, m) })
	for _, ledger := range protocol.Ledgers {
		reply := s.replies[ledger]
		b = protocol.AppendLegs(append(wire.AppendUint(b, reply.to), byte(reply.outcome)), reply.cover)
		b = protocol.AppendLegs(wire.AppendBool(b, reply.complete), reply.missing)
	}
	return parts, s.netting.append(b)
}

func readSettlement(r *wire.Reader) *settlement {
	s := &settlement{
		attempts:      wire.List(r, 1, readAttempt),
		round:         round(r.Byte()),
		deadlines:     r.Byte(),
		notBefore:     r.Uint(),
		configVersion: r.Uint32(),
	}
	s.fit.Legs = protocol.ReadLegs(r)
	s.limited.listed = protocol.ReadLegs(r)
	s.fit.Excluded = wire.List(r, 3, func(r *wire.Reader) netting.Shortfall {
		index := int(r.Uint32())
		shortfall := protocol.ReadLeg(r)
		return netting.Shortfall{Index: index, Account: shortfall.Account, ShortfallAmount: shortfall.Amount}
	})
	s.shortMembers = wire.List(r, 1, func(r *wire.Reader) protocol.Member { return protocol.Member(r.Uint32()) })
	for _, ledger := range protocol.Ledgers {
		s.replies[ledger] = reply{
			to:       r.Uint(),
			outcome:  protocol.Outcome(r.Byte()),
			cover:    protocol.ReadLegs(r),
			complete: r.Bool(),
			missing:  protocol.ReadLegs(r),
		}
	}
	s.netting = readNetting(r)
	return s
}

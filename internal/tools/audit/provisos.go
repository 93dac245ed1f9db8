package audit

import (
	"fmt"

	"korvane.example/korvane/internal/core/intake"
	"korvane.example/korvane/protocol"
)

// A provisoName says whose proviso it is, under which key, and for which signed trade.
type provisoName struct {
	trade protocol.Hash
	key   protocol.Key
}

// A bookedProviso is the one in force, by the audit's own books.
type bookedProviso struct {
	proviso protocol.Proviso
	version uint64
	held    bool
}

func (s *shardAudit) provisoName(o *protocol.Obligation, from protocol.Party) provisoName {
	net := s.Network()
	return provisoName{
		trade: net.ObligationDigest(&protocol.Obligation{Identity: o.Identity, Terms: o.Terms}),
		key:   net.SenderKeyAt(new(o.WithProviso(protocol.LetIn, from, "", 0)), net.ConfigVersionOf(s.cycle)).Bytes(),
	}
}

// bookProviso checks a proviso that is acknowledged.
func (s *shardAudit) bookProviso(o *protocol.Obligation) error {
	name := s.provisoName(o, o.Side.From)
	last := s.provisos[name]
	next := bookedProviso{proviso: o.Side.Proviso, version: o.Side.Replaces + 1, held: last.held}
	if next.proviso == protocol.HoldOnArrival {
		next = bookedProviso{proviso: last.proviso, version: last.version, held: true}
	}
	switch {
	case s.has(o.Identity.Append([]byte{keySaved})) && (next != last || o.Side.Proviso == protocol.Veto):
		return fmt.Errorf("a proviso for %s is acknowledged after that was saved", describe(o))
	case next != last && next.held == last.held && next.version != last.version+1:
		return fmt.Errorf("a proviso for %s is acknowledged out of turn", describe(o))
	case s.provisos == nil:
		s.provisos = map[provisoName]bookedProviso{}
	}
	s.provisos[name] = next
	return nil
}

// heedProvisos holds a whole trade that has just been saved against its signers' provisos.
func (s *shardAudit) heedProvisos(o *protocol.Obligation, first intake.Ref) error {
	if len(s.provisos) == 0 || o.Cancel {
		return nil
	}
	for _, signer := range o.Signers() {
		name := s.provisoName(o, signer)
		switch last := s.provisos[name]; {
		case last.proviso == protocol.Veto:
			return fmt.Errorf("%s is acknowledged against a veto", describe(o))
		case last.held:
			s.bookConditions(o, first, protocol.Side{From: signer, Hold: true}, o.Shape, o.SettlementDate)
		}
	}
	return nil
}

package audit

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"reflect"

	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/protocol"
)

// These begin the audit's own records of one-sided rows.
const (
	keyKeptSide    = 'K' // a side that was left unmatched, as its sender signed it
	keyEndedSide   = 'E' // a side that has been withdrawn, or a forward one that has been matched
	keyMatchedSide = 'M' // any other side that has been matched
	keyGivenUp     = 'G' // both have given up its close
	keyRequested   = 'Q' // a party has asked to cancel a trade
)

func sideRecord(kind byte, id protocol.SideID) []byte { return id.Append([]byte{kind}) }

func (s *shardAudit) has(key []byte) bool {
	_, ok := s.notes().Get(key)
	return ok
}

func (s *shardAudit) noteOnce(key, value []byte) {
	if !s.has(key) {
		s.notes().Put(key, value)
	}
}

// consent returns a row that both parties have signed as it is, and checks the answer to any other against the audit's own books.
// If that answer acknowledges a trade or a cancellation, it returns that as if both parties had signed it, and otherwise nil.
// Where one of several sides is to be taken, the audit relies on the state machine, which it runs again.
func (s *shardAudit) consent(o *protocol.Obligation, answer protocol.Answer) (*protocol.Obligation, error) {
	acknowledged := answer.Reason == protocol.OK
	switch o.RowKind() {
	case protocol.TradeRow, protocol.CancellationRow:
		return o, nil
	case protocol.SideRow:
		return s.consentToSide(o, answer)
	case protocol.WithdrawalRow:
		if acknowledged {
			s.noteOnce(sideRecord(keyEndedSide, o.SideID()), nil)
		}
	case protocol.CancellationRequestRow:
		return s.consentToCancel(o, answer)
	case protocol.ModificationRow:
		if acknowledged {
			return nil, s.bookModification(o, answer)
		}
	case protocol.ProvisoRow:
		if acknowledged {
			return nil, s.bookProviso(o)
		}
	}
	return nil, nil
}

// consentToSide is consent for a side.
func (s *shardAudit) consentToSide(o *protocol.Obligation, answer protocol.Answer) (*protocol.Obligation, error) {
	if answer.Reason == protocol.Unmatched {
		s.noteOnce(sideRecord(keyKeptSide, o.SideID()), o.Append(nil))
	}
	if answer.Reason != protocol.OK {
		return nil, nil
	}
	trade := o.Trade(answer.Match)
	if s.has(trade.Identity.Append([]byte{keySaved})) {
		if max(o.Cash, trade.Cash)-min(o.Cash, trade.Cash) > o.Side.Tolerance {
			return nil, fmt.Errorf("%s is acknowledged to a side that does not agree with its cash", describe(&trade))
		}
		if o.Side.Marked() && answer.Match.Reference == "" {
			return nil, fmt.Errorf("%s is acknowledged to a side whose hold or urgent mark it lacks", describe(&trade))
		}
		return &trade, nil
	}
	otherID := protocol.SideID{Identity: o.Identity, From: o.Side.From.Other(), Reference: answer.Match.Reference}
	other, kept := machine.Lookup(s.notes(), sideRecord(keyKeptSide, otherID), protocol.ReadObligation)
	buyer, seller := o, &other
	if o.Side.From == protocol.SellerParty {
		buyer, seller = seller, buyer
	}
	agreed := buyer.Terms
	agreed.Cash = seller.Cash
	switch {
	case !kept || other.Seal() != answer.Match.Seal:
		return nil, fmt.Errorf("%s is acknowledged on one party's side alone", describe(&trade))
	case s.hasEnded(&other) || s.hasEnded(o):
		return nil, fmt.Errorf("%s is matched from a side that was withdrawn or matched before", describe(&trade))
	case agreed != seller.Terms || trade.Terms != seller.Terms || max(buyer.Cash, seller.Cash)-min(buyer.Cash, seller.Cash) > buyer.Side.Tolerance:
		return nil, fmt.Errorf("%s is acknowledged with terms on which its sides do not agree", describe(&trade))
	}
	s.notes().Put(s.recordOfMatch(&other), nil)
	s.notes().Put(s.recordOfMatch(o), nil)
	for _, side := range [...]protocol.Side{other.Side, o.Side} {
		if side.Hold || side.Urgent {
			s.bookConditions(&trade, s.nextRef(), side, trade.Shape, trade.SettlementDate)
		}
	}
	return &trade, nil
}

// recordOfMatch returns the key that says that a side has been matched.
func (s *shardAudit) recordOfMatch(side *protocol.Obligation) []byte {
	if s.Network().IsForward(side.TradeDate, side.SettlementDate) {
		return sideRecord(keyEndedSide, side.SideID())
	}
	return sideRecord(keyMatchedSide, side.SideID())
}

// hasEnded reports whether a side was matched or withdrawn before. Once its date is forgotten, a forward side may have the id of
// a matched one that is no forward side, if its sender has signed both.
func (s *shardAudit) hasEnded(side *protocol.Obligation) bool {
	return s.has(sideRecord(keyEndedSide, side.SideID())) || s.has(sideRecord(keyMatchedSide, side.SideID())) &&
		!(s.Forgotten(side.TradeDate) && s.Network().IsForward(side.TradeDate, side.SettlementDate))
}

// consentToCancel is consent for a cancellation request.
func (s *shardAudit) consentToCancel(o *protocol.Obligation, answer protocol.Answer) (*protocol.Obligation, error) {
	if answer.Reason == protocol.CancellationRequested {
		s.noteOnce(sideRecord(keyRequested, o.SideID()), nil)
	}
	other := protocol.SideID{Identity: o.Identity, From: o.Side.From.Other(), Reference: o.Side.Reference}
	if answer.Reason != protocol.OK || !s.has(sideRecord(keyRequested, other)) {
		// A request is also acknowledged if the trade was cancelled before. If it was not, then the audit's books lack a
		// cancellation that the council is handed, and the audit of the council reports that.
		return nil, nil
	}
	parts, saved := machine.Lookup(s.notes(), o.Identity.Append([]byte{keySaved}), func(r *wire.Reader) uint8 { return readSavedTrade(r).shape })
	if !saved {
		return nil, fmt.Errorf("%s is cancelled, and was never saved", describe(o))
	}
	if o.Side.GivesUpClose() {
		parts = 2
		givenUp, rules := o.Identity.Append([]byte{keyGivenUp}), s.Network().ForCycle(s.cycle, nil)
		buyer, _ := rules.Member(o.Buyer)
		seller, _ := rules.Member(o.Seller)
		if !s.has(givenUp) && rules.Bars(buyer, seller, protocol.Cash) != protocol.OK {
			return nil, fmt.Errorf("the close of %s is given up during a suspension", describe(o))
		}
		s.noteOnce(givenUp, nil)
	}
	return &protocol.Obligation{Identity: o.Identity, Terms: protocol.Terms{Shape: parts}, Cancel: true}, nil
}

// A savedTrade is the audit's record of an identity.
type savedTrade struct {
	cycle          uint64
	index          uint32
	shape          uint8
	mayHold        bool
	settlementDate protocol.Date
	terms          uint64 // by hashOfTerms
}

// termsCodec covers every term, even one that is added later.
var termsCodec = newCoder(nil).of(reflect.TypeFor[protocol.Terms]())

// hashOfTerms is the same in every process, since a result keeps it.
func hashOfTerms(terms *protocol.Terms, scratch []byte) uint64 {
	sum := sha256.Sum256(termsCodec.append(scratch[:0], reflect.ValueOf(terms).Elem()))
	return binary.BigEndian.Uint64(sum[:])
}

func readSavedTrade(r *wire.Reader) savedTrade {
	return savedTrade{
		cycle:          r.Uint(),
		index:          r.Uint32(),
		shape:          r.Byte(),
		mayHold:        r.Bool(),
		settlementDate: protocol.Date(r.Uint32()),
		terms:          r.Uint(),
	}
}

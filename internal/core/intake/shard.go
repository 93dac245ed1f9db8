// Package intake is the pure state machine that decides which obligations are
// saved. A shard follows the council's log, sorts new obligations from retries
// and conflicts in log order, and hands each closed cycle to the council.
// Shards share nothing, and none of them ever waits for settlement.
package intake

import (
	"encoding/binary"

	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/core/governance"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/internal/core/netting"
	"korvane.example/korvane/protocol"
)

// The first byte of each kind of record.
const (
	keySpentSide   = 'B' // a side that was withdrawn, or a forward one that has ended unmatched: the answer that it has for good
	keyBatchEvents = 'E' // a batch's number: what it did to sides, and its requests to cancel
	keyCutEvents   = 'F' // a closed cycle: the sides that expired with its cut
	keyForwardRow  = 'Y' // the number of a forward side that was kept: its signed row
	keyEarlyDate   = 'a' // a trade date: some row of that date has an early mark
	keyBatch       = 'b' // a batch's hash: it has been answered
	keyCycle       = 'c' // a closed cycle: its span
	keyLasting     = 'd' // the identity of a trade with a distant last day: its position and terms
	keySideEnd     = 'e' // a side: the answer that it has for good
	keyFiling      = 'f' // a batch's number: what became of its rows
	keyEarly       = 'g' // a short key: it may have a proviso, or have been cancelled or withdrawn before its trade date came
	keyModified    = 'h' // a Ref and a number: the trade's conditions after so many modifications
	keyIdentity    = 'i' // an identity, short or whole: the row that saved it
	keyCounterpart = 'j' // the number of a matched side without a trade id: that of the other
	keySideRow     = 'k' // a side, short or long: the number of its row
	keyLastingSide = 'l' // a side of a trade with a distant last day: its acknowledgement and its row
	keyEarlierSide = 'm' // the position of a trade that was matched in version 1: its earlier side
	keyInStretch   = 'n' // a stretch and a number: an obligation in it with a distant last day
	keyLiveSince   = 'o' // a venue, a member and a mandate's number: since when the member has had a live one
	keyPair        = 'p' // the position of a matched trade: its pair
	keyRequest     = 'q' // a Ref, a party and its key: it has asked to cancel
	keyLayout      = 'r' // a batch's number: where its rows are
	keySide        = 's' // a side of version 1: its row
	keyProviso     = 't' // a signed trade, a signer's key and a version: the proviso that replaced it
	keySidePage    = 'u' // a number: a page of unmatched sides
	keyVersion     = 'v' // a Ref, a party and a version of its conditions: the modification that replaced it
	keyCarriedSide = 'w' // the number of a side that waited at the switch from version 1: its signed row
	keyCancelled   = 'x' // a Ref: when its cancellation was saved
	keyForwardSide = 'y' // a forward side that was kept: its cycle, its number and the last day of its wait
	keyEarlySide   = 'z' // a side: when it was withdrawn or acknowledged, before its trade date came
)

// recentCycles is how many closed cycles keep their last batches in memory for the council to collect.
const recentCycles = 2

// A Ref says where an obligation is saved. Refs of one shard sort by age.
type Ref = protocol.Position

// An Answered batch has one answer, and one leaf, for each of its obligations.
type Answered struct {
	Batch  protocol.Hash
	Origin int
	Claim  protocol.Claim
	// Answers may be shared with other batches, so nobody may change them.
	Answers []protocol.Answer
	// Tree may be nil after [Prepared.ForeseeRoot].
	Tree protocol.Tree
	// Saved says, for each row, whether it saved an obligation, a cancellation or a one-sided row for the first time.
	Saved []bool
	// The obligations that it saved have the positions from First up to, and without, End.
	First, End Ref
}

// span names the batches of a cycle: those numbered after one, up to the other.
type span struct{ after, last uint64 }

func (s span) append(b []byte) []byte { return wire.AppendUint(wire.AppendUint(b, s.after), s.last) }

func readSpan(r *wire.Reader) span {
	return span{
		after: r.Uint(),
		last:  r.Uint(),
	}
}

// A Shard is the intake of one part of all identities.
type Shard struct {
	governance *governance.StateMachine
	net        *protocol.Network // the governance state machine's configuration version
	index      int
	records    machine.Records

	closed          uint64        // the last cycle that was cut
	retentionCutoff protocol.Date // the oldest trade date that is remembered
	open            span          // of the cycle after it
	noOps           noOpCharges
	usage           usage // in the open cycle
	stretch         stretchCounts
	matching        matching
	modifiedBy      modificationCounts
	events          events
	room

	// These only repeat what is in the records.
	tail      tail           // of the open cycle
	saved     int            // how many obligations the open cycle has
	cancelled []Ref          // in the open cycle
	modified  []Modification // in the open cycle
	recent    map[uint64]Contribution
	layouts   layoutCache

	answering answering
}

// NewShard returns a shard as it is at genesis.
func NewShard(net *protocol.Network, index int, records machine.Records) *Shard {
	return &Shard{governance: governance.New(net), net: net.Original(), index: index, records: records, recent: map[uint64]Contribution{}, matching: newMatching(net.Original()), modifiedBy: modificationCounts{}}
}

// Reads implements machine.StateMachine.
func (s *Shard) Reads(slot protocol.Slot) bool {
	return governance.Reads(slot) || slot.Kind == protocol.RetentionCutoff || slot.Kind == protocol.Queued || slot.Kind == protocol.LeftOpen || slot.Kind == protocol.Away || slot.Kind == protocol.BatchStored && int(slot.Stream) == s.index
}

// Wants implements machine.StateMachine. A batch is answered once, and the blob of one that has lapsed may be gone.
func (s *Shard) Wants(claim protocol.Claim, _ uint64) bool {
	if claim.Kind != protocol.BatchStored {
		return true
	}
	return !Lapsed(s.net, claim.Number, s.closed) && !s.Answered(claim.Root)
}

// Open returns the cycle for which obligations are now saved.
func (s *Shard) Open() uint64 { return s.closed + 1 }

// Apply implements machine.StateMachine.
func (s *Shard) Apply(height uint64, entries []machine.Entry) (answered []Answered) {
	for _, e := range entries {
		if e.Claim.Kind == protocol.RetentionCutoff {
			s.raiseRetentionCutoff(e)
			continue
		}
		if e.Claim.Kind == protocol.Queued {
			s.takeQueueCount(e)
			continue
		}
		if e.Claim.Kind == protocol.LeftOpen {
			s.takeOpenCount(e)
			continue
		}
		if e.Claim.Kind == protocol.Away {
			s.takeAway(e)
			continue
		}
		if governance.Reads(e.Claim.Slot) {
			s.answering.mandated.forget()
			if e.Claim.Kind == protocol.Mandates {
				s.takeMandates(height, e)
			} else {
				s.governance.Apply(height, e)
			}
			if s.governance.Closed() > s.closed {
				s.holdQueuePlaces(s.net)
			}
			earlier := s.net
			s.net = s.governance.Network()
			s.cutUpTo(s.governance.Closed())
			s.reschedule(earlier)
			if cutoffMS := s.net.Cutoff(s.Open()).UnixMilli(); cutoffMS < s.matching.clockMS {
				s.turnBack(cutoffMS)
			}
			s.carrySidesOver()
			continue
		}
		if hash := e.Claim.Root; !s.Answered(hash) {
			s.records.Put(batchKey(hash), nil)
			answered = append(answered, s.answer(height, hash, e.Items[0]))
		} else {
			e.Ignore()
		}
	}
	return answered
}

// Network returns the configuration version of the open cycle.
func (s *Shard) Network() *protocol.Network { return s.net }

// Answered reports whether a batch has been ordered. That is not done twice.
func (s *Shard) Answered(batch protocol.Hash) bool { return Ordered(s.records, batch) }

// Ordered is Answered for one who has only the shard's records, and need not wait for the shard.
func Ordered(records machine.Records, batch protocol.Hash) bool {
	_, ok := records.Get(batchKey(batch))
	return ok
}

// cutUpTo closes the cycles up to one. After an outage those may be thousands, so it looks for expired sides only once.
func (s *Shard) cutUpTo(cycle uint64) {
	if s.closed >= cycle {
		return
	}
	s.handOn(s.missedUpTo(cycle))
	s.catchUp.doubtUntilMS = 0
	for s.closed < cycle {
		s.cut()
	}
	if s.matching.unswept != 0 { // Archiving waits for that sweep, and there may be no batches.
		s.sweepOn(sweptPerBatch, droppedAtOnce)
		s.writeSidePages()
	}
	s.releaseExpired(releasedPerCut)
	s.writeEvents(keyCutEvents, s.closed)
	s.places.freeBefore(s.net.Day(s.Open()))
}

func (s *Shard) cut() {
	contribution := s.openContribution()
	contribution.closed = true
	contribution.cancelled = s.cancelled
	contribution.modified = s.modified
	contribution.leaf = s.open.head(s.records).Leaf()
	s.closed++
	s.records.Put(numberKey(keyCycle, s.closed), s.open.append(nil))
	s.recent[s.closed] = contribution
	delete(s.recent, s.closed-recentCycles)
	s.open.after = s.open.last
	s.tail = nil
	s.saved = 0
	s.cancelled = nil
	s.modified = nil
	clear(s.modifiedBy)
	s.usage = usage{}
	s.refillNoOpRows()
	s.matching.open(s.net.Cutoff(s.Open()).UnixMilli())
}

// judge returns a row's answer, and whether its obligation is to be saved now. It looks for the identity before the
// window, the configuration version or the limit, so that a late retry of something saved is never mistaken for a refusal.
func (s *Shard) judge(row *Row, earlier *search, signedIn uint32, earliest, latest protocol.Date) (_ protocol.Answer, isNew bool) {
	if s.awaitsSwitch(row) {
		return protocol.Answer{Reason: protocol.ObligationLimit}, false
	}
	if venue := row.bundledBy(); venue != 0 && s.net.VenueKeyReplaced(venue, signedIn) {
		return s.answerFormerVenueKey(row, earlier, signedIn), false
	}
	if s.Forgotten(row.TradeDate) && !earlier.found {
		return protocol.Answer{Reason: protocol.Forgotten}, false
	}
	if first := &earlier.trade; earlier.found {
		if s.bothKeysReplacedBy(first.cycle, row, signedIn) {
			return s.refuseFormerKey(row), false
		}
		if saved, terms := first.Terms(s.net), row.Terms(s.net); saved != terms {
			return protocol.Answer{Reason: protocol.Conflict, Differs: protocol.Differences(saved, terms).ToldTo(row.Timing)}, false
		}
		return protocol.Answer{Cycle: first.cycle}, false
	}
	if reason := s.refusal(row, signedIn, earliest, latest); reason != protocol.OK {
		return protocol.Answer{Reason: reason}, false
	}
	if reason, _ := s.heedProvisos(row, earlier); reason != protocol.OK {
		return protocol.Answer{Reason: reason}, false
	}
	return protocol.Answer{Cycle: s.closed + 1}, true
}

// keyReplaced reports whether a row that was signed in an earlier configuration version has lost a party's authority.
func (s *Shard) keyReplaced(row *Row, signedIn uint32) bool {
	if row.Side.From == protocol.BothParties {
		return s.net.VenueKeyReplaced(row.Venue, signedIn)
	}
	if row.OneSided() {
		return signedIn != s.net.ConfigVersion && s.net.KeyReplaced(row.sender(), signedIn)
	}
	return signedIn != s.net.ConfigVersion && (s.net.KeyReplaced(row.Buyer, signedIn) || s.net.KeyReplaced(row.Seller, signedIn))
}

// Busy implements machine.StateMachine. A shard's snapshot is small.
func (s *Shard) Busy() bool { return false }

// Snapshot implements machine.StateMachine.
func (s *Shard) Snapshot() []byte {
	b := wire.AppendUint(s.open.append(s.governance.Append(nil)), s.retentionCutoff)
	return s.appendEvents(s.modifiedBy.append(s.matching.append(s.stretch.append(s.appendRoom(s.usage.append(s.noOps.append(b)))))))
}

// Restore implements machine.StateMachine.
func (s *Shard) Restore(snapshot []byte) error {
	r := wire.NewReader(snapshot)
	ch := governance.Read(s.net, r)
	open := readSpan(r)
	retentionCutoff := protocol.Date(r.Uint32())
	idle := readNoOpCharges(r)
	used := readUsage(r)
	counts := readRoom(r, ch.Network())
	stretch := readStretchCounts(r)
	sides := readMatching(r, ch.Network(), s.records)
	modifiedBy := readModificationCounts(r)
	unwritten := readEvents(r, ch.Network())
	if err := r.Done(); err != nil {
		return err
	}
	last, saved, err := loadTail(s.records, s.index, open)
	if err != nil {
		return err
	}
	s.governance = ch
	s.net = ch.Network()
	s.retentionCutoff = retentionCutoff
	s.closed = ch.Closed()
	s.open = open
	s.tail = last
	s.saved = saved
	s.cancelled, s.modified = changesIn(s.records, s.index, open)
	s.modifiedBy = modifiedBy
	s.events = unwritten
	s.usage = used
	s.room = counts
	s.stretch = stretch
	s.matching = sides
	s.noOps = idle
	clear(s.recent)
	s.answering.mandated.forget()
	return nil
}

func batchKey(batch protocol.Hash) []byte { return append([]byte{keyBatch}, batch[:]...) }

func numberKey(kind byte, number uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte{kind}, number)
}

// TermsOf returns what netting needs to know of an obligation that has been checked.
func TermsOf(net *protocol.Network, o *protocol.Obligation) netting.Obligation {
	terms := netting.Obligation{Quantity: int64(o.Quantity), Cash: int64(o.Cash)}
	terms.Buyer, _ = net.Member(o.Buyer)
	terms.Seller, _ = net.Member(o.Seller)
	terms.Security, _ = net.Asset(o.ISIN)
	return terms
}

// AppendTerms appends what netting needs to know of an obligation.
func AppendTerms(o netting.Obligation, b []byte) []byte {
	b = wire.AppendUint(wire.AppendUint(wire.AppendUint(b, o.Buyer), o.Seller), o.Security)
	return wire.AppendInt(wire.AppendInt(b, o.Quantity), o.Cash)
}

// ReadTerms undoes AppendTerms.
func ReadTerms(r *wire.Reader) netting.Obligation {
	return netting.Obligation{
		Buyer:    protocol.Member(r.Uint32()),
		Seller:   protocol.Member(r.Uint32()),
		Security: protocol.Asset(r.Uint32()),
		Quantity: r.Int(),
		Cash:     r.Int(),
	}
}

// Package intake is the pure state machine that decides which obligations are
// saved. A shard follows the council's log, sorts new obligations from retries
// and conflicts in log order, and hands each closed cycle to the council.
// Shards contribution nothing, and none of them ever waits for settlement.
package intake

import (
	"encoding/binary"
	"fmt"

	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/core/governance"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/internal/core/netting"
	"korvane.example/korvane/protocol"
)

// The first byte of each kind of record.
const (
	keyBatch     = 'b' // a batch's hash: it has been answered
	keyCycle     = 'c' // a closed cycle: its span
	keyFiling    = 'f' // a batch's number: what became of its rows
	keyIdentity  = 'i' // an identity: where it is saved, and its terms
	keyRows      = 'r' // a batch's number: what it saved
	keyCancelled = 'x' // a Ref: when its cancellation was saved
)

// recentCycles is how many closed cycles keep their last batches in memory for the council to collect.
const recentCycles = 2

// A Ref says where an obligation is saved. Refs of one shard sort by age.
type Ref = protocol.Position

// An Answered batch has one answer, and one leaf, for each of its obligations.
type Answered struct {
	Batch   protocol.Hash
	Origin  int
	Claim   protocol.Claim
	Answers []protocol.Answer
	Tree    protocol.Tree
	// Saved says, for each row, whether it saved an obligation or a cancellation for the first time.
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

	// These only repeat what is in the records.
	tail      tail  // of the open cycle
	saved     int   // how many obligations the open cycle has
	cancelled []Ref // in the open cycle
	usage     usage // in the open cycle
	recent    map[uint64]Contribution
}

// NewShard returns a shard as it is at genesis.
func NewShard(net *protocol.Network, index int, records machine.Records) *Shard {
	return &Shard{governance: governance.New(net), net: net.Original(), index: index, records: records, recent: map[uint64]Contribution{}}
}

// Reads implements machine.StateMachine.
func (s *Shard) Reads(slot protocol.Slot) bool {
	return governance.Reads(slot) || slot.Kind == protocol.RetentionCutoff || slot.Kind == protocol.BatchStored && int(slot.Stream) == s.index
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
			s.retentionCutoff = s.governance.RaiseRetentionCutoff(s.retentionCutoff, e)
			continue
		}
		if governance.Reads(e.Claim.Slot) {
			s.governance.Apply(height, e)
			s.net = s.governance.Network()
			for s.closed < s.governance.Closed() {
				s.cut()
			}
			continue
		}
		if hash := e.Claim.Root; !s.Answered(hash) {
			s.records.Put(batchKey(hash), nil)
			s.records.Keep(hash)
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

func (s *Shard) cut() {
	contribution := s.openContribution()
	contribution.closed = true
	contribution.cancelled = s.cancelled
	contribution.leaf = s.open.head(s.records).Leaf()
	s.closed++
	s.records.Put(numberKey(keyCycle, s.closed), s.open.append(nil))
	s.recent[s.closed] = contribution
	delete(s.recent, s.closed-recentCycles)
	s.open.after = s.open.last
	s.tail = nil
	s.saved = 0
	s.cancelled = nil
	s.usage = usage{}
	s.refillNoOpRows()
}

// answer takes a batch whose rows and signatures five authorities have checked. The honest ones had reached
// no later configuration version than this shard has, and no name is ever withdrawn, so it knows them all.
func (s *Shard) answer(height uint64, hash protocol.Hash, data []byte) Answered {
	batch, err := ParseBatch(s.net, data)
	if err != nil || batch.Shard != s.index {
		panic(fmt.Sprintf("five authorities vouched for batch %x, which is not one of shard %d", hash, s.index))
	}
	earliest, latest := s.net.Window(s.closed + 1)

	rows := savedBatch{first: s.saved, height: height, terms: make([]netting.Obligation, 0, len(batch.Rows))}
	filing := Filing{Batch: hash, First: Ref{Cycle: s.closed + 1, Shard: uint16(s.index), Index: uint32(s.saved)}}
	answers := make([]protocol.Answer, len(batch.Rows))
	leaves := make([]protocol.Hash, len(batch.Rows))
	saved := make([]bool, len(batch.Rows))
	var scratch []byte
	for i, o := range batch.All(s.net) {
		row := &batch.Rows[i]
		had, hadCancelled := s.saved, len(s.cancelled)
		answers[i] = s.save(row, batch.ConfigVersion, earliest, latest, &rows, &scratch)
		if s.saved == had {
			filing.Passed = append(filing.Passed, uint32(i))
		} else if o.Shape != 0 {
			filing.Shaped = append(filing.Shaped, protocol.ShapedRow{Row: uint32(i), Parts: o.Shape})
		}
		if o.Cancel && answers[i].Reason == protocol.OK {
			answers[i] = s.cancel(row, batch.ConfigVersion, &filing)
		}
		saved[i] = s.saved > had || len(s.cancelled) > hadCancelled
		scratch = protocol.AppendAnswer(scratch[:0], o, answers[i])
		leaves[i] = protocol.Leaf(scratch)
	}

	filing.Count = uint32(s.saved) - filing.First.Index
	for _, row := range filing.Passed {
		filing.passedAnswers = append(filing.passedAnswers, answers[row])
	}
	s.noOps.charge(batch.Origin, saved, filing.Shaped)
	tree := protocol.NewTree(leaves)
	summary := filing.summary(tree)
	filing.hashes = s.open.accumulator(s.records).Extend(s.open.last-s.open.after, summary.Leaf())
	s.open.last++
	claim := tree.Claim(protocol.Slot{Kind: protocol.Answers, Stream: uint16(s.index), Number: s.open.last})
	s.records.Put(numberKey(keyRows, s.open.last), rows.append(scratch[:0]))
	s.tail = s.tail.with(rows)
	s.records.Put(numberKey(keyFiling, s.open.last), filing.append(scratch[:0]))
	machine.Publish(s.records, claim)
	end := filing.First
	end.Index = uint32(s.saved)
	return Answered{Batch: hash, Origin: batch.Origin, Claim: claim, Answers: answers, Tree: tree, Saved: saved, First: filing.First, End: end}
}

// save saves a row's obligation if it is new and may be saved, and returns the row's answer. A cancellation
// that overtakes its obligation saves it here, so that a late copy finds it cancelled.
func (s *Shard) save(row *Row, signedIn uint32, earliest, latest protocol.Date, rows *savedBatch, scratch *[]byte) protocol.Answer {
	key := identityKey((*scratch)[:0], row)
	answer, isNew := s.judge(row, key, signedIn, earliest, latest)
	if isNew {
		*scratch = entry{
			cycle:    s.closed + 1,
			index:    uint32(s.saved),
			security: row.Security,
			quantity: int64(row.Quantity),
			cash:     int64(row.Cash),
			shape:    row.Shape,
		}.append(key)
		s.records.Put(key, (*scratch)[len(key):])
		before := len(rows.terms)
		rows.add(row, s.governance.Mandates().Changes())
		for _, part := range rows.terms[before:] {
			s.saved++
			s.usage.add(row.bundledBy(), part)
		}
	}
	return answer
}

// judge returns a row's answer, and whether its obligation is to be saved now. It looks for the identity before the
// window, the configuration version or the limit, so that a late retry of something saved is never mistaken for a refusal.
func (s *Shard) judge(row *Row, key []byte, signedIn uint32, earliest, latest protocol.Date) (_ protocol.Answer, isNew bool) {
	if s.Forgotten(row.TradeDate) {
		return protocol.Answer{Reason: protocol.Forgotten}, false
	}
	if first, ok := machine.Lookup(s.records, key, readEntry); ok {
		if saved, terms := first.terms(s.net), row.Terms(s.net); saved != terms {
			return protocol.Answer{Reason: protocol.Conflict, Differs: protocol.Differences(saved, terms)}, false
		}
		return protocol.Answer{Cycle: first.cycle}, false
	}
	if reason := s.refusal(row, signedIn, earliest, latest); reason != protocol.OK {
		return protocol.Answer{Reason: reason}, false
	}
	return protocol.Answer{Cycle: s.closed + 1}, true
}

// keyReplaced reports whether a row that was signed in an earlier configuration version has lost a party's authority.
func (s *Shard) keyReplaced(row *Row, signedIn uint32) bool {
	return signedIn != s.net.ConfigVersion && (s.net.KeyReplaced(row.Buyer, signedIn) || s.net.KeyReplaced(row.Seller, signedIn))
}

// Find says where the obligation with this identity is saved, unless it is Forgotten. For a shaped trade that is its first part.
func (s *Shard) Find(id *protocol.Identity) (Ref, bool) {
	first, _, saved := s.FindTrade(id)
	return first, saved
}

// FindTrade is Find, and also returns the terms that the parties signed.
func (s *Shard) FindTrade(id *protocol.Identity) (first Ref, _ protocol.Terms, saved bool) {
	row, known := rowOfIdentity(s.net, id)
	if !known {
		return Ref{}, protocol.Terms{}, false
	}
	return s.find(&row)
}

// find is FindTrade for a row's identity.
func (s *Shard) find(row *Row) (first Ref, _ protocol.Terms, saved bool) {
	if s.Forgotten(row.TradeDate) {
		return Ref{}, protocol.Terms{}, false
	}
	e, ok := machine.Lookup(s.records, identityKey(nil, row), readEntry)
	return Ref{Cycle: e.cycle, Shard: uint16(s.index), Index: e.index}, e.terms(s.net), ok
}

// Busy implements machine.StateMachine. A shard's snapshot is small.
func (s *Shard) Busy() bool { return false }

// Snapshot implements machine.StateMachine.
func (s *Shard) Snapshot() []byte {
	return s.noOps.append(wire.AppendUint(s.open.append(s.governance.Append(nil)), s.retentionCutoff))
}

// Restore implements machine.StateMachine.
func (s *Shard) Restore(snapshot []byte) error {
	r := wire.NewReader(snapshot)
	ch := governance.Read(s.net, r)
	open := readSpan(r)
	retentionCutoff := protocol.Date(r.Uint32())
	idle := readNoOpCharges(r)
	if err := r.Done(); err != nil {
		return err
	}
	var used usage
	var last tail
	saved := 0
	for number := open.after + 1; number <= open.last; number++ {
		rows, err := loadBatch(s.records, s.index, number)
		if err != nil {
			return err
		}
		used.addRuns(rows.runs, rows.terms)
		last = last.with(rows)
		saved += len(rows.terms)
	}
	s.governance = ch
	s.net = ch.Network()
	s.retentionCutoff = retentionCutoff
	s.closed = ch.Closed()
	s.open = open
	s.tail = last
	s.saved = saved
	s.cancelled = cancelledIn(s.records, s.index, open)
	s.usage = used
	s.noOps = idle
	clear(s.recent)
	return nil
}

func batchKey(batch protocol.Hash) []byte { return append([]byte{keyBatch}, batch[:]...) }

func numberKey(kind byte, number uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte{kind}, number)
}

// identityKey holds the identity whole, not a hash of it, so two can never be confused.
func identityKey(b []byte, row *Row) []byte {
	b = binary.BigEndian.AppendUint32(append(b, keyIdentity), uint32(row.TradeDate))
	return append(wire.AppendUint(wire.AppendUint(wire.AppendUint(b, row.Buyer), row.Seller), row.Venue), row.TradeID...)
}

// An entry of the index holds all that is needed to answer a retry or a conflict.
type entry struct {
	cycle          uint64
	index          uint32
	security       protocol.Asset
	quantity, cash int64
	shape          uint8
}

func (e entry) append(b []byte) []byte {
	b = wire.AppendUint(wire.AppendUint(wire.AppendUint(b, e.cycle), e.index), e.security)
	if e.shape != 0 {
		b = append(wire.AppendInt(b, shapeMark), e.shape)
	}
	return wire.AppendInt(wire.AppendInt(b, e.quantity), e.cash)
}

// shapeMark comes before the shape in an entry that has one. It is no quantity, so other entries pay nothing for it.
const shapeMark = 0

func readEntry(r *wire.Reader) entry {
	e := entry{
		cycle:    r.Uint(),
		index:    r.Uint32(),
		security: protocol.Asset(r.Uint32()),
		quantity: r.Int(),
	}
	if e.quantity == shapeMark {
		e.shape = r.Byte()
		e.quantity = r.Int()
	}
	e.cash = r.Int()
	return e
}

// terms returns the terms as the parties signed them.
func (e entry) terms(net *protocol.Network) protocol.Terms {
	return protocol.Terms{ISIN: net.AssetName(e.security), Quantity: uint64(e.quantity), Cash: uint64(e.cash), Shape: e.shape}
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

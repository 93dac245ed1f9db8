package intake

import (
	"fmt"
	"math"

	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/protocol"
)

// A Filing says what a shard did with one batch. With the batch itself it gives the
// identity behind each Ref, at the cost of nothing for a row that was simply saved.
type Filing struct {
	Batch protocol.Hash
	// First is where the first row that it saved went. The others follow in order.
	First Ref
	// Count is how many obligations it saved.
	Count uint32
	// Passed lists the rows that saved no obligation, in order.
	Passed []uint32
	// Shaped lists the rows that saved several obligations, in order.
	Shaped []protocol.ShapedRow
	// Cancelled names the obligations that it was the first to cancel.
	Cancelled []Ref
	// Modified has what its modifications did, in order.
	Modified []Modification

	// passedAnswers has the answer to each of Passed, from which a proof rebuilds the tree of answers.
	passedAnswers []protocol.Answer
	// hashes is what the accumulator of the cycle's batches stores for this one.
	hashes []protocol.Hash
}

func (f *Filing) summary(answers protocol.TreeHead) protocol.BatchSummary {
	return protocol.BatchSummary{Answers: answers, First: f.First.Index, Passed: f.Passed, Shaped: f.Shaped}
}

// justUnmatched is all that a brief filing has of the commonest answer to a row that is passed. No reason is so long, so no other answer begins with it.
const justUnmatched = 0x7f

func readPassedAnswer(r *wire.Reader) protocol.Answer {
	if ahead := *r; ahead.Byte() == justUnmatched {
		*r = ahead
		return protocol.Answer{Reason: protocol.Unmatched}
	}
	return readAnswer(r)
}

func (f *Filing) append(b []byte, brief bool) []byte {
	b = wire.AppendList(wire.AppendUint(f.First.Append(append(b, f.Batch[:]...)), f.Count), f.Passed, func(row uint32, b []byte) []byte { return wire.AppendUint(b, row) })
	b = wire.AppendList(b, f.Shaped, protocol.ShapedRow.Append)
	b = wire.AppendList(b, f.Cancelled, Ref.Append)
	b = wire.AppendList(b, f.Modified, Modification.Append)
	b = wire.AppendList(b, f.passedAnswers, func(a protocol.Answer, b []byte) []byte {
		if brief && a == (protocol.Answer{Reason: protocol.Unmatched}) {
			return append(b, justUnmatched)
		}
		return appendAnswer(a, b)
	})
	return protocol.AppendHashes(b, f.hashes)
}

// pass notes that a row saved no obligation.
func (f *Filing) pass(row int, answer protocol.Answer) {
	f.Passed = append(f.Passed, uint32(row))
	f.passedAnswers = append(f.passedAnswers, answer)
}

// wideAnswer begins an answer that names a later term, or has the match of a free delivery. No reason is so long.
const wideAnswer = 0x7e

func appendAnswer(a protocol.Answer, b []byte) []byte {
	if a.Differs > math.MaxUint8 || a.Match.Cash == 0 && a.Match != (protocol.Match{}) {
		b = wire.AppendUint(wire.AppendUint(wire.AppendBytes(append(b, wideAnswer), a.Reason), a.Cycle), a.Differs)
		return append(wire.AppendBytes(wire.AppendUint(b, a.Match.Cash), a.Match.Reference), a.Match.Seal[:]...)
	}
	return a.Match.Append(append(wire.AppendUint(wire.AppendBytes(b, a.Reason), a.Cycle), byte(a.Differs)))
}

func readWideAnswer(r *wire.Reader) protocol.Answer {
	a := protocol.Answer{
		Reason:  protocol.Reason(r.Text()),
		Cycle:   r.Uint(),
		Differs: protocol.TermSet(r.UpTo(math.MaxUint16)),
	}
	a.Match.Cash = r.Uint()
	a.Match.Reference = r.Text()
	copy(a.Match.Seal[:], r.Take(len(a.Match.Seal)))
	return a
}

func readAnswer(r *wire.Reader) protocol.Answer {
	if ahead := *r; ahead.Byte() == wideAnswer {
		*r = ahead
		return readWideAnswer(r)
	}
	return protocol.Answer{
		Reason:  protocol.Reason(r.Text()),
		Cycle:   r.Uint(),
		Differs: protocol.TermSet(r.Byte()),
		Match:   protocol.ReadMatch(r),
	}
}

func readFiling(r *wire.Reader) Filing {
	return Filing{
		Batch:         r.Hash(),
		First:         protocol.ReadPosition(r),
		Count:         r.Uint32(),
		Passed:        wire.List(r, 1, (*wire.Reader).Uint32),
		Shaped:        wire.List(r, 2, protocol.ReadShapedRow),
		Cancelled:     wire.List(r, 3, protocol.ReadPosition),
		Modified:      ReadModifications(r),
		passedAnswers: wire.List(r, 1, readPassedAnswer),
		hashes:        protocol.ReadHashes(r),
	}
}

// Filed returns the filing of the batch with this number, once there is one. Like
// [Batches], it needs only the shard's records, and so does not make the shard wait.
func Filed(records machine.Records, number uint64) (Filing, bool) {
	return machine.Lookup(records, numberKey(keyFiling, number), readFiling)
}

// Batches returns the number of the last batch before a cycle's cut, once it is cut.
func Batches(records machine.Records, cycle uint64) (last uint64, closed bool) {
	span, closed := machine.Lookup(records, numberKey(keyCycle, cycle), readSpan)
	return span.last, closed || cycle == 0
}

// LastBatch returns the number of the last batch that was answered.
func (s *Shard) LastBatch() uint64 { return s.open.last }

// A Cancellation says when an obligation's cancellation was saved.
type Cancellation struct {
	Cycle uint64 // from which it strikes the obligation, if that is still due
	Batch uint64
}

func cancellationKey(ref Ref) []byte { return ref.Append(append(make([]byte, 0, 16), keyCancelled)) }

// CancellationOf returns an obligation's cancellation, if one is saved. That of a shaped trade is under its first part.
func CancellationOf(records machine.Records, ref Ref) (Cancellation, bool) {
	return machine.Lookup(records, cancellationKey(ref), func(r *wire.Reader) Cancellation {
		return Cancellation{
			Cycle: r.Uint(),
			Batch: r.Uint(),
		}
	})
}

// cancel saves the cancellation of an obligation that is saved, and answers with the cycle from
// which it strikes it. Only the council knows whether the obligation is still due by then, so
// it is told of every part of a shaped trade.
func (s *Shard) cancel(ref Ref, row *Row, signedIn uint32, filing *Filing) protocol.Answer {
	answer, isNew := s.judgeSignedCancellation(ref, row, signedIn)
	if isNew {
		s.saveCancellation(ref, row, filing)
	}
	return answer
}

func (s *Shard) saveCancellation(ref Ref, trade *Row, filing *Filing) {
	if _, latest := s.net.Window(s.Open()); ref.Cycle < s.Open() || !s.cancelsEarly(trade, latest) {
		s.freePlaces(trade, ref.Cycle)
	}
	s.fileCancellation(ref, trade, trade.changeableParts(), filing)
}

// fileCancellation cancels so many of a trade's obligations, from a position on.
func (s *Shard) fileCancellation(ref Ref, trade *Row, parts int, filing *Filing) {
	if ref.Cycle < s.Open() {
		s.usage.cancelled.add(s.net.Firm(trade.Buyer), s.net.Firm(trade.Seller), int64(parts))
	}
	s.records.Put(cancellationKey(ref), wire.AppendUint(wire.AppendUint(nil, s.Open()), s.open.last+1))
	for part := range parts {
		s.cancelled = append(s.cancelled, PartRef(ref, part))
		filing.Cancelled = append(filing.Cancelled, PartRef(ref, part))
	}
}

// judgeSignedCancellation is judgeCancellation for a row that both parties have signed, and so has the trade's terms.
func (s *Shard) judgeSignedCancellation(ref Ref, row *Row, signedIn uint32) (_ protocol.Answer, isNew bool) {
	answer, isNew := s.judgeCancellation(ref, row, signedIn)
	if isNew && s.overCancellationLimit(ref, row) {
		return protocol.Answer{Reason: protocol.ObligationLimit}, false
	}
	return answer, isNew
}

// judgeCancellation returns the answer to the cancellation of a saved obligation, and whether it is to be saved now.
func (s *Shard) judgeCancellation(ref Ref, row *Row, signedIn uint32) (_ protocol.Answer, isNew bool) {
	if first, again := CancellationOf(s.records, ref); again {
		if s.bothKeysReplacedBy(first.Cycle, row, signedIn) {
			return protocol.Answer{Reason: protocol.KeyReplaced}, false
		}
		return protocol.Answer{Cycle: first.Cycle}, false
	}
	if s.keyReplaced(row, signedIn) {
		return protocol.Answer{Reason: protocol.KeyReplaced}, false
	}
	return protocol.Answer{Cycle: s.closed + 1}, true
}

// changesIn returns the cancellations and the modifications that some batches saved.
func changesIn(records machine.Records, shard int, batches span) (cancelled []Ref, modified []Modification) {
	for number := batches.after + 1; number <= batches.last; number++ {
		filing, ok := Filed(records, number)
		if !ok {
			panic(fmt.Sprintf("shard %d has no filing of its batch %d", shard, number))
		}
		cancelled = append(cancelled, filing.Cancelled...)
		modified = append(modified, filing.Modified...)
	}
	return cancelled, modified
}

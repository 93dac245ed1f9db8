package intake

import (
	"fmt"
	"slices"

	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/protocol"
)

// answering is the state of a shard while it answers one batch. Its buffers serve the next batch too.
type answering struct {
	source func(batch protocol.Hash) *Prepared // or nil

	batch            *Prepared
	earliest, latest protocol.Date
	lifted           lifts // since the batch's rows came
	saved            savedBatch
	filing           Filing

	indexes []uint32 // for each row so far, how many obligations the cycle had before it
	// taken has the short keys that this batch has put in the index.
	taken   *keySieve
	scratch []byte
	cursor  pageCursor // among the rows of earlier batches
	// passed has, for each venue, the timings with which a plain row of this batch has passed every rule.
	passed [protocol.MaxVenues + 1]timingSet
	// mandated outlasts the batch.
	mandated knownMandates

	// acknowledged has the same answer again and again. Batches that get no other share it, so it is never written to.
	acknowledged []protocol.Answer
	unusual      []int // the rows so far that have another answer
}

// allAcknowledged returns the answers of so many rows that are saved for a cycle.
func (a *answering) allAcknowledged(rows int, cycle uint64) []protocol.Answer {
	if len(a.acknowledged) < rows || a.acknowledged[0].Cycle != cycle {
		a.acknowledged = slices.Repeat([]protocol.Answer{{Cycle: cycle}}, min(2*rows, MaxBatch))
	}
	return a.acknowledged[:rows:rows]
}

// give puts a row's answer in a result that began with allAcknowledged.
func (a *answering) give(result *Answered, row int, answer protocol.Answer) {
	if answer == result.Answers[row] {
		return
	}
	if len(a.unusual) == 0 {
		result.Answers = slices.Clone(result.Answers)
	}
	result.Answers[row] = answer
	a.unusual = append(a.unusual, row)
}

// trade returns what an earlier row of the batch has saved.
func (a *answering) trade(records machine.Records, row int) savedTrade {
	trade := savedTrade{Row: *a.batch.row(row), cycle: a.filing.First.Cycle, index: a.indexes[row]}
	trade.pair = trade.completeSaved(records, Ref{Cycle: trade.cycle, Index: trade.index})
	return trade
}

func (a *answering) key(row int) []byte { return a.batch.keys[row*shortKeySize:][:shortKeySize] }

func (a *answering) prepare(net *protocol.Network, hash protocol.Hash, data []byte) (*Prepared, error) {
	if a.source != nil {
		if batch := a.source(hash); batch != nil {
			return batch, nil
		}
	}
	return Prepare(net, data)
}

// begin takes up a batch whose rows and signatures five authorities have checked. The honest
// ones had reached no later configuration version than this shard has, and no name is ever withdrawn, so it knows them all.
func (s *Shard) begin(height uint64, hash protocol.Hash, data []byte) *answering {
	a := &s.answering
	batch, err := a.prepare(s.net, hash, data)
	if err != nil || batch.Shard != s.index {
		panic(fmt.Sprintf("five authorities vouched for batch %x, which is not one of shard %d", hash, s.index))
	}
	a.batch = batch
	a.cursor = pageCursor{}
	a.earliest, a.latest = s.net.Window(s.closed + 1)
	a.lifted = s.liftsSince(batch.Came.Cycle)
	a.saved = savedBatch{first: s.saved, height: height, mandates: s.governance.Mandates().Changes(), terms: batch.terms[:0], borrowed: true}
	a.filing = Filing{Batch: hash, First: Ref{Cycle: s.closed + 1, Shard: uint16(s.index), Index: uint32(s.saved)}, passedAnswers: a.filing.passedAnswers[:0]}
	a.indexes = a.indexes[:0]
	a.unusual = a.unusual[:0]
	if a.taken == nil {
		a.taken = new(keySieve)
	}
	clear(a.taken[:])
	clear(a.passed[:])
	return a
}

// screenedRows is how many rows are asked about together. Their places in the index are then still in the processor's cache when they are saved.
const screenedRows = 512

// answer answers each row of a batch in order, and files the batch.
func (s *Shard) answer(height uint64, hash protocol.Hash, data []byte) Answered {
	a := s.begin(height, hash, data)
	count := a.batch.Len()
	s.dropExpired(count)
	result := Answered{Batch: hash, Origin: a.batch.Origin, Answers: a.allAcknowledged(count, s.Open()), Saved: slices.Repeat([]bool{true}, count)}
	// Nearly every identity is new, and the records can tell so for many at once at a fraction of the cost.
	early := s.net.CancelsRefusedTrades() && s.hasEarlyDate(a.batch)
	maybeSaved := make([]bool, 0, count)
	s.screenSides(a.batch.sides, early)
	for i := 0; i < count; {
		if i == len(maybeSaved) {
			maybeSaved = append(maybeSaved, s.screen(a.batch.keys[i*shortKeySize:min(i+screenedRows, count)*shortKeySize], early)...)
		}
		row := a.batch.row(i)
		var answer protocol.Answer
		if row.OneSided() {
			answer, result.Saved[i] = s.answerOneSided(a, i, maybeSaved[i])
		} else {
			had, hadCancelled := s.saved, len(s.cancelled)
			answer = s.answerRow(a, i, row, maybeSaved[i])
			result.Saved[i] = s.saved > had || len(s.cancelled) > hadCancelled
		}
		a.give(&result, i, answer)
		if a.batch.plain(i) && result.Saved[i] {
			i = s.saveAlike(a, i, maybeSaved)
		} else {
			i++
		}
	}

	result.Tree, result.Claim.Root = a.batch.treeOf(result.Answers, s.Open(), a.unusual)
	s.noOps.charge(a.batch.Origin, result.Saved, a.filing.Shaped)
	s.file(a, data, &result)
	a.batch = nil
	return result
}

// answerRow saves a row's obligation if it is new and may be saved, and returns the row's answer. A cancellation
// that overtakes its obligation saves it here, so that a late copy finds it cancelled.
func (s *Shard) answerRow(a *answering, i int, row *Row, maybeSaved bool) protocol.Answer {
	key := a.key(i)
	a.indexes = append(a.indexes, uint32(s.saved))
	var earlier search
	if maybeSaved || a.taken.mayHave(key) || s.Forgotten(row.TradeDate) {
		earlier = s.search(row, key)
	}
	answer, isNew := s.judge(row, &earlier, a.batch.ConfigVersion, a.earliest, a.latest)
	if isNew && s.straggles(row, a.batch.Came) {
		answer = protocol.Answer{Reason: protocol.NotReady}
		isNew = false
	}
	ref := s.refOf(&earlier.trade)
	if isNew {
		ref = Ref{Cycle: s.closed + 1, Shard: uint16(s.index), Index: uint32(s.saved)}
		s.save(a, i, row, key, &earlier)
		s.endOvertakenSides(row)
		s.holdOnArrival(row, ref, &earlier, &a.filing)
	}
	if row.Kind == protocol.CancellationRow && answer.Reason == protocol.OK {
		answer = s.cancel(ref, row, a.batch.ConfigVersion, &a.filing)
	}
	if !isNew {
		a.filing.pass(i, answer)
	}
	return answer
}

// numberOfRow returns the number of a row of the batch that is being answered.
func (s *Shard) numberOfRow(i int) rowNumber { return rowNumber((s.open.last+1)*MaxBatch + uint64(i)) }

// save gives the obligations of the new trade that row i makes the next positions, and puts its identity in the index.
func (s *Shard) save(a *answering, i int, row *Row, key []byte, earlier *search) {
	a.taken.add(key)
	lasting := false
	if s.cancelsEarly(row, a.latest) {
		s.saveEarly(row, key)
	} else {
		if earlier.crowded {
			key = longKey(key, row)
		}
		a.scratch = wire.AppendUint(a.scratch[:0], s.numberOfRow(i))
		if !s.Forgotten(row.TradeDate) { // Forward sides may match after that.
			s.records.Put(key, a.scratch)
		}
		lasting = s.keepIfLasting(row)
		s.takePlaces(row)
	}
	before := len(a.saved.terms)
	a.saved.add(row)
	for number, part := range a.saved.terms[before:] {
		s.countInStretch(row, number, lasting && row.Timing.OfPart(number).Dated()) // The open of a repo may have no dates.
		s.saved++
		s.usage.add(s.net, row.bundledBy(), part)
	}
	if parts := row.PartCount(); parts > 1 {
		a.filing.Shaped = append(a.filing.Shaped, protocol.ShapedRow{Row: uint32(i), Parts: uint8(parts)})
	}
}

// file records an answered batch under the next number, and fills in the rest of its claim.
func (s *Shard) file(a *answering, data []byte, result *Answered) {
	a.filing.Count = uint32(len(a.saved.terms))
	summary := a.filing.summary(protocol.TreeHead{Size: uint64(len(result.Answers)), Root: result.Claim.Root})
	a.filing.hashes = s.open.accumulator(s.records).Extend(s.open.last-s.open.after, summary.Leaf())
	result.First = a.filing.First
	result.End = PartRef(a.filing.First, len(a.saved.terms))
	s.open.last++
	s.writeEvents(keyBatchEvents, s.open.last)
	result.Claim.Slot = protocol.Slot{Kind: protocol.Answers, Stream: uint16(s.index), Number: s.open.last}
	result.Claim.Count = uint32(len(result.Answers))
	l := a.layout()
	s.records.KeepReadable(l.blob, s.fileSides(a.batch, data, l))
	a.scratch = l.append(a.scratch[:0])
	s.records.Put(numberKey(keyLayout, s.open.last), a.scratch)
	a.scratch = a.filing.append(a.scratch[:0], s.net.LeavesSidesInBatches())
	s.records.Put(numberKey(keyFiling, s.open.last), a.scratch)
	machine.Publish(s.records, result.Claim)
	s.tail = s.tail.with(a.saved)
}

func (a *answering) layout() *layout {
	offsets := a.batch.pageOffsets
	l := &layout{blob: a.filing.Batch, cycle: a.filing.First.Cycle, height: a.saved.height, mandates: a.saved.mandates, usualDate: a.batch.usualDate}
	l.pages = slices.Grow(l.pages, len(offsets))
	for i := range len(offsets) - 1 {
		l.pages = append(l.pages, page{offset: offsets[i], first: a.indexes[i*pageRows], sum: pageSum(a.batch.pageSums[i][:])})
	}
	l.pages = append(l.pages, page{offset: offsets[len(offsets)-1], first: uint32(a.saved.end())})
	for _, row := range a.filing.Passed {
		l.pages[row/pageRows].passed |= 1 << (row % pageRows)
	}
	return l
}

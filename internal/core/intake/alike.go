package intake

import (
	"encoding/binary"

	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/protocol"
)

// A timingSet has a bit for each of a batch's plain timings.
type timingSet uint8

var _ timingSet = 1 << (plainTimings - 1)

func (set timingSet) has(timing uint8) bool { return set>>timing&1 == 1 }

// saveAlike is called when a plain row has just been saved. It saves the plain rows of the same venue that follow it, up to the
// first that needs a closer look or has not been screened, and returns that one's number. Each differs only in its identity, parties, security and amounts
// from one that the batch has saved by itself, so every rule that looks at none of those has been applied already. Answering them one by one gives the same state.
func (s *Shard) saveAlike(a *answering, saved int, maybeSaved []bool) (next int) {
	batch, first := a.batch, saved+1
	row := batch.plainRow(saved)
	venue, timing := batch.places[saved].venue, batch.places[saved].timing
	if _, lasting := s.lastDayIfLasting(&row); lasting {
		return first
	}
	a.passed[venue] |= 1 << timing
	end := first + int(min(max(0, s.venueHeadroom(row.Venue)), int64(len(maybeSaved)-first)))
	numbers := a.scratch[:0] // Those of one batch all take as many bytes.
	places := placeLoan{shard: s, venue: row.Venue}
	for next = first; next < end && batch.places[next].venue == venue && !maybeSaved[next]; next++ {
		key, terms := a.key(next), &batch.terms[next]
		own := batch.places[next].timing
		if own != timing {
			row.Timing = batch.timings[own].Timing
		}
		row.Buyer = terms.Buyer
		row.Seller = terms.Seller
		row.Security = terms.Security
		if !a.passed[venue].has(own) || a.taken.mayHave(key) || !s.admitsParties(&row) || s.straggles(&row, batch.Came) || own != 0 && !places.lend(&row, own) {
			break
		}
		a.indexes = append(a.indexes, uint32(s.saved))
		a.taken.add(key)
		numbers = binary.AppendUvarint(numbers, uint64(s.numberOfRow(next)))
		s.countInStretch(&row, 0, false)
		s.usage.add(s.net, row.Venue, *terms)
		s.saved++
		if own == timing {
			a.saved.extend(terms)
		} else {
			timing = own
			a.saved.add(new(batch.plainRow(next)))
		}
	}
	machine.PutEach(s.records, batch.keys[first*shortKeySize:next*shortKeySize], shortKeySize, numbers)
	a.scratch = numbers
	places.settle(&batch.columns, first, next)
	return next
}

// A placeLoan lets some plain rows of a venue have places before those are counted, while no limit is near.
type placeLoan struct {
	shard   *Shard
	venue   protocol.Venue
	timings timingSet // of the rows that have had one
	// These are lowered by the most that each of those rows can have taken from a firm, and from the venue.
	ofFirm, ofVenue int64
}

// lend reports whether a row needs no place or surely has one, whichever of the earlier rows were its firms'.
func (l *placeLoan) lend(row *Row, timing uint8) bool {
	s := l.shard
	if !s.needsPlace(row.Timing) {
		return true
	}
	if l.timings == 0 {
		l.ofFirm = s.partOf(s.net.DatedLimit)
		l.ofVenue = s.venuePlacesLeft(l.venue)
	}
	const most = 2 // A firm may be both parties.
	if l.ofVenue < most || l.ofFirm-max(s.firmPlaces(l.venue, row.Buyer), s.firmPlaces(l.venue, row.Seller)) < most {
		return false
	}
	l.timings |= 1 << timing
	l.ofFirm -= most
	l.ofVenue--
	return true
}

// settle counts the places of the rows from one up to another.
func (l *placeLoan) settle(c *columns, first, end int) {
	for timing := uint8(1); l.timings>>timing != 0; timing++ {
		if !l.timings.has(timing) {
			continue
		}
		l.shard.eachPlaceCount(c.timings[timing].Timing, l.venue, func(counts *partyCounts) {
			for row := first; row < end; row++ {
				if c.places[row].timing == timing {
					counts.add(c.terms[row].Buyer, c.terms[row].Seller, 1)
				}
			}
		})
	}
}

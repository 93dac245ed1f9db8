package intake

import (
	"encoding/binary"

	"korvane.example/korvane/internal/core/machine"
)

// saveAlike is called when a plain row has just been saved. It saves the plain rows of the same venue that follow it, up to the
// first that needs a closer look or has not been screened, and returns that one's number. They differ from the saved row only in their identities, parties,
// securities and amounts, so every rule that looks at none of those has been applied already. Answering them one by one gives the same state.
func (s *Shard) saveAlike(a *answering, saved int, maybeSaved []bool) (next int) {
	batch, first := a.batch, saved+1
	row, venue := batch.plainRow(saved), batch.places[saved].venue
	end := first + int(min(max(0, s.venueHeadroom(row.Venue)), int64(len(maybeSaved)-first)))
	numbers := a.scratch[:0] // Those of one batch all take as many bytes.
	for next = first; next < end && batch.places[next].venue == venue && !maybeSaved[next]; next++ {
		key, terms := a.key(next), &batch.terms[next]
		row.Buyer = terms.Buyer
		row.Seller = terms.Seller
		row.Security = terms.Security
		if a.taken.mayHave(key) || !s.admitsParties(&row) || s.straggles(&row, batch.Came) {
			break
		}
		a.indexes = append(a.indexes, uint32(s.saved))
		a.taken.add(key)
		numbers = binary.AppendUvarint(numbers, uint64(s.numberOfRow(next)))
		s.countInStretch(&row, 0, false)
		s.usage.add(s.net, row.Venue, *terms)
		s.saved++
	}
	machine.PutEach(s.records, batch.keys[first*shortKeySize:next*shortKeySize], shortKeySize, numbers)
	a.scratch = numbers
	a.saved.extend(batch.terms[first:next])
	return next
}

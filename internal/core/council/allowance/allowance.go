// Package allowance keeps what outages have earned the mandates, from protocol version 4.
//
// An outage brings several cycles' trades into one, and lets short trades keep their room for longer. Nobody can tell which
// would have been over a mandate without it. So each cycle that it disturbs earns every mandate its limits once more, up to the
// cap that the member has signed. A trade that is over a mandate draws on that, or is rejected at once.
//
// These hold after every cycle:
//
//   - No trade draws that is by itself over a limit, or that would take a party's draws over its cap or over what has been earned.
//   - No trade draws that would leave a party with more open than its limits and its cap together.
//   - Outside a grace period, nothing is earned and nothing is drawn.
package allowance

import (
	"maps"
	"slices"

	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/core/council/exposure"
	"korvane.example/korvane/protocol"
)

// A Book is the allowances as a commit leaves them. Its methods return new values, so a copy may be read on any goroutine.
type Book struct {
	// earned is how many cycles have been disturbed since the allowances last lapsed.
	earned uint64
	// grace is how many calm cycles it takes for them to lapse.
	grace uint64
	drawn map[exposure.ID]protocol.Limits
}

// Disturbed returns the allowances of the next cycle, if that is disturbed, counts for so many, and gives an undated obligation so many tries.
// They last for twice the disturbed cycles, and for as long as two short trades take to use up their tries, one after the other.
func (b Book) Disturbed(counts, tries uint64) Book {
	b.grace = max(b.grace, 2*tries) + 2
	b.earned = min(b.earned+counts, protocol.MaxAllowance)
	return b
}

// Calm returns the allowances of the next cycle, if that is not disturbed.
func (b Book) Calm() Book {
	if b.grace <= 1 {
		return Book{}
	}
	b.grace--
	return b
}

// Earned returns how many times its limits a mandate without a lower cap may draw in all.
func (b Book) Earned() uint64 { return b.earned }

// After returns the book with a committed cycle's draws, which may be nil.
func (b Book) After(d *Draws) Book {
	if d == nil {
		return b
	}
	drawn := make(map[exposure.ID]protocol.Limits, len(b.drawn))
	maps.Copy(drawn, b.drawn)
	for venue, parties := range d.parties {
		for member, p := range parties {
			if id := (exposure.ID{Venue: protocol.Venue(venue), Member: protocol.Member(member)}); p.taken != (exposure.Sums{}) {
				p.taken.Add(sumsOf(drawn[id]))
				drawn[id] = p.taken.Saturated()
			}
		}
	}
	b.drawn = drawn
	return b
}

// Append appends the book's encoding.
func (b Book) Append(to []byte) []byte {
	to = wire.AppendUint(wire.AppendUint(to, b.earned), b.grace)
	return wire.AppendList(to, slices.SortedFunc(maps.Keys(b.drawn), exposure.ID.Compare), func(id exposure.ID, to []byte) []byte {
		return b.drawn[id].Append(id.Append(to))
	})
}

// Read undoes [Book.Append].
func Read(r *wire.Reader) Book {
	b := Book{
		earned: r.UpTo(protocol.MaxAllowance),
		grace:  r.Uint(),
		drawn:  map[exposure.ID]protocol.Limits{},
	}
	var last exposure.ID
	wire.List(r, 4, func(r *wire.Reader) exposure.ID {
		id := exposure.ReadID(r)
		r.Require(last.Compare(id) < 0)
		b.drawn[id] = protocol.ReadLimits(r)
		last = id
		return id
	})
	return b
}

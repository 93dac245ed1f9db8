// Package allowance keeps what outages have earned the mandates, from protocol version 4.
//
// An outage brings several cycles' trades into one, and lets short trades keep their room for longer. Nobody can tell which
// would have been over a mandate without it. So each cycle that it disturbs earns every mandate its limits once more, up to the
// cap that the member has signed. A trade that is over a mandate draws on that, or is rejected at once.
//
// These hold after every cycle:
//
//   - No trade draws that is by itself over a limit, or that would take a party's draws over its cap or over what has been earned.
//   - Without credit, nothing is earned and nothing is drawn.
package allowance

import (
	"cmp"
	"maps"
	"math"
	"math/bits"
	"slices"

	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/protocol"
)

// An ID names a member's mandates for one venue.
type ID struct {
	Venue  protocol.Venue
	Member protocol.Member
}

func (id ID) compare(other ID) int {
	return cmp.Or(cmp.Compare(id.Venue, other.Venue), cmp.Compare(id.Member, other.Member))
}

// A Book is the allowances as a commit leaves them. Its methods return new values, so a copy may be read on any goroutine.
type Book struct {
	// earned is how many cycles have been disturbed since the allowances last lapsed.
	earned uint64
	// credit is how many calm cycles it takes for them to lapse.
	credit uint64
	drawn  map[ID]protocol.Limits
}

// Disturbed returns the allowances of the next cycle, if that is disturbed, counts for so many, and gives an undated obligation so many tries.
// They last for twice the disturbed cycles, and for as long as two short trades take to use up their tries, one after the other.
func (b Book) Disturbed(counts, tries uint64) Book {
	b.credit = max(b.credit, 2*tries) + 2
	b.earned = min(b.earned+counts, protocol.MaxAllowance)
	return b
}

// Calm returns the allowances of the next cycle, if that is not disturbed.
func (b Book) Calm() Book {
	if b.credit <= 1 {
		return Book{}
	}
	b.credit--
	return b
}

// Earned returns how many times its limits a mandate without a lower cap may draw in all.
func (b Book) Earned() uint64 { return b.earned }

// A Mandate is the terms by which an allowance goes.
type Mandate struct {
	protocol.Limits
	Cap uint32
}

// left returns what a mandate may still draw. An amount that passes 64 bits is given as [protocol.NoLimit].
func (b Book) left(m Mandate, drawn protocol.Limits) protocol.Limits {
	left := func(limit, drawn uint64) uint64 {
		high, all := bits.Mul64(limit, min(b.earned, uint64(m.Cap)))
		if high > 0 || all == protocol.NoLimit {
			return protocol.NoLimit
		}
		return all - min(all, drawn)
	}
	return protocol.Limits{Cash: left(m.Cash, drawn.Cash), Face: left(m.Face, drawn.Face)}
}

// Draws is what one cycle's trades take of the allowances.
type Draws struct {
	book  Book
	taken map[ID]protocol.Limits
}

// NewDraws begins a cycle's draws on its allowances.
func (b Book) NewDraws() *Draws { return &Draws{book: b, taken: map[ID]protocol.Limits{}} }

// A Need is what a trade asks of a party for which it is over.
type Need struct {
	ID
	Mandate Mandate
	Amounts protocol.Limits
}

// Draw takes what a trade needs of each party, if all can cover that, and reports whether they can.
func (d *Draws) Draw(needs ...Need) bool {
	for _, n := range needs {
		if !within(n.Amounts, n.Mandate.Limits) || !within(n.Amounts, d.book.left(n.Mandate, plus(d.book.drawn[n.ID], d.taken[n.ID]))) {
			return false
		}
	}
	for _, n := range needs {
		d.taken[n.ID] = plus(d.taken[n.ID], n.Amounts)
	}
	return true
}

// After returns the book with a committed cycle's draws, which may be nil.
func (b Book) After(d *Draws) Book {
	if d == nil || len(d.taken) == 0 {
		return b
	}
	drawn := make(map[ID]protocol.Limits, len(b.drawn)+len(d.taken))
	maps.Copy(drawn, b.drawn)
	for id, amounts := range d.taken {
		drawn[id] = plus(drawn[id], amounts)
	}
	b.drawn = drawn
	return b
}

func within(amounts, limits protocol.Limits) bool {
	return amounts.Cash <= limits.Cash && amounts.Face <= limits.Face
}

// plus stops at 2^64-1.
func plus(a, b protocol.Limits) protocol.Limits {
	return protocol.Limits{Cash: a.Cash + min(b.Cash, math.MaxUint64-a.Cash), Face: a.Face + min(b.Face, math.MaxUint64-a.Face)}
}

// Append appends the book's encoding.
func (b Book) Append(to []byte) []byte {
	to = wire.AppendUint(wire.AppendUint(to, b.earned), b.credit)
	return wire.AppendList(to, slices.SortedFunc(maps.Keys(b.drawn), ID.compare), func(id ID, to []byte) []byte {
		return b.drawn[id].Append(wire.AppendUint(wire.AppendUint(to, id.Venue), id.Member))
	})
}

// Read undoes [Book.Append].
func Read(r *wire.Reader) Book {
	b := Book{
		earned: r.UpTo(protocol.MaxAllowance),
		credit: r.Uint(),
		drawn:  map[ID]protocol.Limits{},
	}
	var last ID
	wire.List(r, 4, func(r *wire.Reader) ID {
		id := ID{
			Venue:  protocol.Venue(r.UpTo(protocol.MaxVenues)),
			Member: protocol.Member(r.Uint32()),
		}
		r.Require(last.compare(id) < 0)
		b.drawn[id] = protocol.ReadLimits(r)
		last = id
		return id
	})
	return b
}

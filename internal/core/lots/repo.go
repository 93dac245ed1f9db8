package lots

import (
	"cmp"
	"math"
	"time"

	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/protocol"
)

// A Repo says which leg of a repo an obligation is, and when that repo's close falls due. It is zero for any other obligation.
// All the obligations of a lot have the same, so a cycle finds the closes that fall due, and the opens that end, by the lots' names.
type Repo uint64

const legBits = 2

// RepoOf takes the time of the close in Unix milliseconds.
func RepoOf(leg protocol.RepoLeg, closeMS uint64) Repo { return Repo(closeMS<<legBits | uint64(leg)) }

// Leg says whether the obligation is an open, a close or neither.
func (r Repo) Leg() protocol.RepoLeg { return protocol.RepoLeg(r % (1 << legBits)) }

// from returns the cut-off before which no cycle tries a close. It is zero for anything else.
func (r Repo) from() int64 {
	if r.Leg() != protocol.CloseLeg {
		return 0
	}
	return int64(r >> legBits)
}

// until returns the cut-off from which no cycle tries an open. It never comes for anything else.
func (r Repo) until() int64 {
	if r.Leg() != protocol.OpenLeg {
		return math.MaxInt64
	}
	return int64(r >> legBits)
}

// OverAt reports whether the obligation is an open whose close is due at a cut-off.
func (r Repo) OverAt(cutoff Moment) bool { return r.until() <= cutoff.MS }

// A Moment is a time with its day.
type Moment struct {
	Day protocol.Date
	// MS is in Unix milliseconds. It is zero for a settlement date, which is due all day.
	MS int64
}

// MomentOf returns that of a cut-off.
func MomentOf(t time.Time) Moment { return Moment{Day: protocol.DateOf(t), MS: t.UnixMilli()} }

// FallsDue returns the moment before which no cycle tries an obligation with a settlement date.
func (r Repo) FallsDue(date protocol.Date) Moment { return Moment{Day: date, MS: r.from()} }

// After reports whether a moment is later than another.
func (m Moment) After(other Moment) bool {
	return cmp.Or(cmp.Compare(m.Day, other.Day), cmp.Compare(m.MS, other.MS)) > 0
}

func (l *lot) fallsDue() Moment { return l.repo.FallsDue(l.due) }

// otherRepo stands in a lot's name for the change of its date, if a Repo and the true change follow. No name has it otherwise.
const otherRepo = 1

// appendDue appends how a lot's date, and perhaps its Repo, differ from those of the lot before.
func (l *lot) appendDue(b []byte, before *lot) []byte {
	if l.repo != before.repo {
		b = wire.AppendInt(wire.AppendInt(b, otherRepo), int64(l.repo-before.repo))
	}
	return wire.AppendInt(b, int64(l.due)-int64(before.due))
}

// readDue undoes appendDue.
func (l *lot) readDue(r *wire.Reader) {
	change := r.Int()
	if change == otherRepo {
		l.repo += Repo(r.Int())
		change = r.Int()
	}
	l.due += protocol.Date(change)
}

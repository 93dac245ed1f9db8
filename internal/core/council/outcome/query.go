package outcome

import (
	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/core/intake"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/protocol"
)

const (
	// StretchRows is the length of a stretch, which is so many consecutive obligations of one shard and first cycle.
	// A cycle may have millions of exceptions, so they are read a stretch at a time.
	StretchRows = intake.StretchRows
	// MaxQueryPages is the most pages in a [Query]. They have no more positions than a stretch.
	MaxQueryPages = StretchRows / protocol.PagePositions
)

// StretchOf returns the first obligation of the stretch that has this one.
func StretchOf(ref intake.Ref) intake.Ref {
	ref.Index -= ref.Index % StretchRows
	return ref
}

// A Query asks for at most StretchRows of a settled cycle's exceptions.
type Query struct {
	Cycle uint64
	// Pages, if there are any, asks for the exceptions on those pages.
	Pages []intake.Ref
	// Otherwise From is the start of a stretch. It asks for the shard's first stretch from there on that has any exceptions.
	From intake.Ref
	// Standing asks how obligations stood after the cycle, whichever cycle last changed them. With Pages, that is
	// the last exception of each dated obligation. With From, it is all that were carried or waiting, dated or not.
	Standing bool
}

// Append appends the query's encoding.
func (q Query) Append(b []byte) []byte {
	return wire.AppendBool(q.From.Append(wire.AppendList(wire.AppendUint(b, q.Cycle), q.Pages, intake.Ref.Append)), q.Standing)
}

// ReadQuery undoes Append.
func ReadQuery(r *wire.Reader) Query {
	q := Query{
		Cycle:    r.Uint(),
		Pages:    wire.List(r, 3, protocol.ReadPosition),
		From:     protocol.ReadPosition(r),
		Standing: r.Bool(),
	}
	r.Require(len(q.Pages) <= MaxQueryPages)
	return q
}

// Answer needs only the council's records, and so does not make the council wait. The cycle must be settled.
func (q Query) Answer(records machine.Records) Outcomes {
	pages := q.Pages
	switch {
	case q.Standing && len(pages) == 0:
		return unsettledFrom(records, q.Cycle, q.From)
	case q.Standing:
		var list Outcomes
		for _, page := range pages {
			list = append(list, latestOn(records, page.Page(), q.Cycle)...)
		}
		return list
	case len(pages) == 0:
		pages = nil
		for page := range pagesFrom(records, q.Cycle, q.From) {
			if len(pages) > 0 && StretchOf(page) != StretchOf(pages[0]) {
				break
			}
			pages = append(pages, page)
		}
	}
	return outcomesOn(records, q.Cycle, pages)
}

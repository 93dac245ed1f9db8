package netting

import (
	"slices"
	"sort"

	"korvane.example/korvane/internal/core/netting/search"
	"korvane.example/korvane/protocol"
)

// A smallBook goes whole to the search.
type smallBook struct {
	*search.Book
	struck []uint32
	marks  []search.Mark
}

// openSmall opens the lists without the obligations at some sorted positions.
func openSmall(lists [][]Obligation, carried int, struck []uint32) *smallBook {
	b := &smallBook{struck: struck}
	var kept [][]Obligation
	position := 0
	for _, list := range lists {
		for len(struck) > 0 && int(struck[0]) < position+len(list) {
			before := int(struck[0]) - position
			kept = append(kept, list[:before])
			list = list[before+1:]
			position += before + 1
			struck = struck[1:]
		}
		kept = append(kept, list)
		position += len(list)
	}
	b.marks = slices.Repeat([]search.Mark{search.Carried}, b.unstruck(carried))
	b.Book = search.Open(kept...)
	return b
}

// unstruck returns how many of so many of the oldest obligations are not struck.
func (b *smallBook) unstruck(count int) int {
	return count - sort.Search(len(b.struck), func(i int) bool { return int(b.struck[i]) >= count })
}

func (b *smallBook) fit(request Request) Fit {
	fit := b.Book.Fit(search.Request{
		Rule:     request.Rule,
		Effort:   request.Effort,
		Priced:   request.Priced,
		Pledges:  request.Fairer,
		Pressing: b.unstruck(request.Pressing),
		Marks:    b.marks,
		Funds:    func(a protocol.Account) Sum { return search.SumOf(request.Funds.Of(a)) },
	})
	// The search does not count the struck obligations, which have positions too.
	skipped := 0
	for i := range fit.Excluded {
		for skipped < len(b.struck) && int(b.struck[skipped]) <= fit.Excluded[i].Index+skipped {
			skipped++
		}
		fit.Excluded[i].Index += skipped
	}
	return fit
}

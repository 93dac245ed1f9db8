package netting

import (
	"iter"

	"korvane.example/korvane/protocol"
)

// A Tried is an obligation of a book, with all that the rules of exclusion go by.
type Tried struct {
	Obligation
	Position int
	Carried  bool
	UrgentBy protocol.Party
}

// Tried lists the obligations that are not struck, oldest first. It is for whoever checks a fit without making one.
func (b Book) Tried() iter.Seq[Tried] {
	return func(yield func(Tried) bool) {
		t, urgent := b.tally, b.urgent
		var struck []uint32
		if b.small != nil {
			struck = b.small.struck
		}
		for position := range t.length {
			o := Tried{Position: position, Carried: position < t.carried}
			if len(urgent) > 0 && int(urgent[0].Position) == position {
				o.UrgentBy = urgent[0].By
				urgent = urgent[1:]
			}
			if len(struck) > 0 && int(struck[0]) == position {
				struck = struck[1:]
				continue
			}
			if b.small == nil && t.struck.has(uint32(position)) {
				continue
			}
			o.Obligation = t.Terms(position)
			if !yield(o) {
				return
			}
		}
	}
}

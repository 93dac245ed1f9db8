package intake

import (
	"cmp"
	"iter"
	"slices"
	"sort"

	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/protocol"
)

// A checkpoint must not copy millions of sides. So they are grouped by age in pages, and a page that outlasts many others is written
// to a record, once. A snapshot then only names that record, with a bit for each of its sides that has gone. Most pages are empty before their turn comes.
//
// Neighbours are joined once they fit in one page, which is then written afresh. So pages stay half full on average, and at most two are written for each that was filled.
const (
	pageSides      = 1024
	unwrittenPages = 64
)

type sidePage struct {
	floor rowNumber // which is above the numbers of earlier pages, and above none of this one's
	sides []handle  // 0 for each that has gone
	live  int
	// record is the number of the record that has all of sides, or 0.
	record uint64
	// encoded is the page as the last snapshot had it, unless it has changed.
	encoded []byte
	marked  bool // whether any of its sides may have a mark
}

// sidePages has every unmatched side in order of age. Where pages end, and which are written, is the same at every replica.
type sidePages struct {
	of *unmatchedSides
	// The last of all is being filled, and has been given so many sides. It is neither written nor joined.
	all    []*sidePage
	filled int
	// unwritten has all the other pages that have no record.
	unwritten  []*sidePage
	lastRecord uint64
}

func (p *sidePages) index(number rowNumber) int {
	return sort.Search(len(p.all)-1, func(i int) bool { return number < p.all[i+1].floor })
}

// from yields the sides that have this number or a higher one.
func (p *sidePages) from(number rowNumber) iter.Seq2[handle, *unmatchedSide] {
	return func(yield func(handle, *unmatchedSide) bool) {
		pages := p.all[p.index(number):]
		first := pages[0].sides
		i := sort.Search(len(first), func(i int) bool {
			gone := slices.IndexFunc(first[i:], func(h handle) bool { return h != 0 })
			return gone < 0 || p.of.at(first[i+gone]).number >= number
		})
		for _, page := range pages {
			for _, h := range page.sides[i:] {
				if h != 0 && !yield(h, p.of.at(h)) {
					return
				}
			}
			i = 0
		}
	}
}

// youngest returns the highest number of any side. Only the last page can be empty.
func (p *sidePages) youngest() (number rowNumber) {
	for _, u := range p.from(p.all[max(0, len(p.all)-2)].floor) {
		number = u.number
	}
	return number
}

// find returns the side with a number, or 0.
func (p *sidePages) find(number rowNumber) handle {
	for h, u := range p.from(number) {
		if u.number == number {
			return h
		}
		break
	}
	return 0
}

func (p *sidePages) put(page *sidePage, h handle) {
	p.of.at(h).inPage = uint16(len(page.sides))
	page.sides = append(page.sides, h)
	page.live++
	page.marked = page.marked || p.of.at(h).marks != 0
	page.encoded = nil
}

func (p *sidePages) add(h handle) {
	if p.filled == pageSides {
		p.unwritten = append(p.unwritten, p.all[len(p.all)-1])
		p.all = append(p.all, &sidePage{floor: p.of.at(h).number, sides: make([]handle, 0, pageSides)})
		p.filled = 0
		p.tidy(len(p.all) - 2)
	}
	p.put(p.all[len(p.all)-1], h)
	p.filled++
}

func (p *sidePages) remove(u *unmatchedSide) {
	i := p.index(u.number)
	page := p.all[i]
	page.sides[u.inPage] = 0
	page.live--
	page.encoded = nil
	p.tidy(i)
}

// tidy drops a page if it is empty, or joins it with a neighbour if they fit in one.
func (p *sidePages) tidy(i int) {
	switch last, live := len(p.all)-1, p.all[i].live; {
	case i == last:
	case live == 0:
		p.repack(i, i+1)
	case i > 0 && p.all[i-1].live+live <= pageSides:
		p.repack(i-1, i+1)
	case i+1 < last && live+p.all[i+1].live <= pageSides:
		p.repack(i, i+2)
	}
}

// repack replaces some pages by an unwritten one that has what is left of them, if anything is.
func (p *sidePages) repack(from, to int) {
	old := p.all[from:to]
	p.unwritten = slices.DeleteFunc(p.unwritten, func(page *sidePage) bool { return slices.Contains(old, page) })
	packed := &sidePage{floor: old[0].floor, sides: make([]handle, 0, min(pageSides, old[0].live+old[len(old)-1].live))}
	for _, page := range old {
		for _, h := range page.sides {
			if h != 0 {
				p.put(packed, h)
			}
		}
	}
	if packed.live == 0 {
		p.all = slices.Delete(p.all, from, to)
		return
	}
	p.all = slices.Replace(p.all, from, to, packed)
	p.unwritten = append(p.unwritten, packed)
}

// write gives records to the oldest pages without one, until few are left.
func (p *sidePages) write(records machine.Records) {
	for len(p.unwritten) > unwrittenPages {
		i := p.index(slices.MinFunc(p.unwritten, func(a, b *sidePage) int { return cmp.Compare(a.floor, b.floor) }).floor)
		p.repack(i, i+1)
		p.unwritten = p.unwritten[:len(p.unwritten)-1]
		p.lastRecord++
		p.all[i].record = p.lastRecord
		records.Put(numberKey(keySidePage, p.lastRecord), p.appendSides(nil, p.all[i]))
	}
}

// appendSides appends all that never changes in the sides that a page still has.
func (p *sidePages) appendSides(b []byte, page *sidePage) []byte {
	b = wire.AppendUint(slices.Grow(b, 32*page.live), page.live)
	before := new(unmatchedSide)
	for _, h := range page.sides {
		if h == 0 {
			continue
		}
		u := p.of.at(h)
		b = wire.AppendInt(wire.AppendInt(wire.AppendUint(b, u.number-before.number), u.expiresMS-before.expiresMS), int64(u.date)-int64(before.date))
		b = append(wire.AppendUint(wire.AppendUint(wire.AppendUint(b, u.sender), u.counterparty), u.flags()), u.place[:]...)
		b = wire.AppendUint(wire.AppendUint(wire.AppendUint(b, u.signedIn), u.cash), u.tolerance)
		before = u
	}
	return b
}

// flagForward is added to the party of a forward side.
const flagForward = 4

func (u *unmatchedSide) flags() protocol.Party {
	if u.forward {
		return u.from | flagForward
	}
	return u.from
}

func readSides(r *wire.Reader, sides []unmatchedSide) []unmatchedSide {
	var u unmatchedSide
	for range r.UpTo(pageSides) {
		u.number += rowNumber(r.Uint())
		u.expiresMS += r.Int()
		u.date += protocol.Date(r.Int())
		u.sender = protocol.Member(r.Uint32())
		u.counterparty = protocol.Member(r.Uint32())
		flags := protocol.Party(r.UpTo(uint64(protocol.BothParties | flagForward)))
		u.from = flags &^ flagForward
		u.forward = flags&flagForward != 0
		copy(u.place[:], r.Take(len(u.place)))
		u.signedIn = r.Uint32()
		u.cash = uint16(r.UpTo(bandWidth))
		u.tolerance = uint16(r.UpTo(protocol.MaxTolerance))
		sides = append(sides, u)
	}
	return sides
}

// A bitmap leaves out its last bytes if those are zero.
type bitmap []byte

func (m bitmap) has(i int) bool { return i/8 < len(m) && m[i/8]&(1<<(i%8)) != 0 }

func (m *bitmap) set(i int) {
	for i/8 >= len(*m) {
		*m = append(*m, 0)
	}
	(*m)[i/8] |= 1 << (i % 8)
}

var allMarks = [...]sideMarks{counterpartWithdrawn, released}

func (p *sidePages) encode(page *sidePage) []byte {
	var gone bitmap
	var marked [len(allMarks)]bitmap
	live := 0
	for i, h := range page.sides {
		if h == 0 {
			gone.set(i)
			continue
		}
		for m, mark := range allMarks {
			if page.marked && p.of.at(h).marks&mark != 0 {
				marked[m].set(live)
			}
		}
		live++
	}
	b := wire.AppendUint(nil, page.record)
	if page.record == 0 {
		b = p.appendSides(b, page)
	} else {
		b = wire.AppendBytes(b, gone)
	}
	for _, m := range marked {
		b = wire.AppendBytes(b, m)
	}
	return b
}

func (p *sidePages) append(b []byte) []byte {
	b = wire.AppendUint(wire.AppendUint(b, p.lastRecord), p.filled)
	return wire.AppendList(b, p.all, func(page *sidePage, b []byte) []byte {
		if page.encoded == nil {
			page.encoded = p.encode(page)
		}
		return append(b, page.encoded...)
	})
}

// read undoes append, in pages that are empty.
func (p *sidePages) read(r *wire.Reader, records machine.Records, members int) {
	p.lastRecord = r.Uint()
	p.filled = int(r.UpTo(pageSides))
	count := r.Count(4)
	r.Require(count > 0 && uint64(count) <= p.lastRecord+unwrittenPages+1)
	if r.Failed() {
		return
	}
	p.all = nil
	p.of.buckets = make([]handle, count*pageSides)
	var sides []unmatchedSide
	var last rowNumber
	for len(p.all) < count && !r.Failed() {
		page := &sidePage{floor: last + 1, record: r.UpTo(p.lastRecord)}
		p.all = append(p.all, page)
		var gone bitmap
		if page.record == 0 {
			sides = readSides(r, sides[:0])
		} else {
			sides, _ = machine.Lookup(records, numberKey(keySidePage, page.record), func(r *wire.Reader) []unmatchedSide { return readSides(r, sides[:0]) })
			gone = r.Bytes()
		}
		var marked [len(allMarks)]bitmap
		for m := range marked {
			marked[m] = r.Bytes()
		}
		page.sides = make([]handle, 0, len(sides))
		for i, u := range sides {
			if gone.has(i) {
				page.sides = append(page.sides, 0)
				continue
			}
			r.Require(u.number > last && int(max(u.sender, u.counterparty)) < members)
			if r.Failed() {
				return
			}
			last = u.number
			for m, mark := range allMarks {
				if marked[m].has(page.live) {
					u.marks |= mark
				}
			}
			p.put(page, p.of.link(u))
		}
		if len(p.all) == count {
			r.Require(page.record == 0 && page.live <= p.filled)
			return
		}
		r.Require(page.live > 0)
		if page.record == 0 {
			p.unwritten = append(p.unwritten, page)
		}
	}
}

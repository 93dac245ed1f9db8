package council

import (
	"cmp"
	"encoding/binary"
	"iter"
	"slices"
	"sort"

	"korvane.example/korvane/internal/base/parallel"
	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/core/intake"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/internal/core/netting"
	"korvane.example/korvane/protocol"
)

const dayMS = 24 * 60 * 60 * 1000

// waiting is the obligations whose settlement dates have not come. A commit replaces it, and
// changes nothing in it, so a tally can share it. Its cost in a cycle goes by lots, not obligations.
type waiting struct {
	lots  []lot // by page, then date, then when they were written
	loads byVenue[load]
	size  int // how many obligations the lots had at the last commit
	// modified has the conditions of those that have any, in the order of their Refs. So no lot is written anew for a modification.
	modified []intake.Modification
}

// A load is what one member has waiting. The exposure is kept only for a venue.
type load struct {
	count int64
	exposure
}

// A lot is obligations of one page that wait for one date, in about 20 bytes each. It is
// a record as well, so a snapshot only names it. To lose an obligation, a lot is written anew.
type lot struct {
	page    intake.Ref
	due     protocol.Date
	count   uint16
	written uint64 // the cycle whose commit put its record
	data    []byte
}

// An entry is one open obligation.
type entry struct {
	ref   intake.Ref
	terms netting.Obligation
	venue protocol.Venue
	note
}

func (l *lot) key() []byte {
	return wire.AppendUint(l.page.Append(binary.BigEndian.AppendUint64(append(make([]byte, 0, 32), keyLot), l.written)), l.due)
}

func compareLots(a, b lot) int {
	return cmp.Or(a.page.Compare(b.page), cmp.Compare(a.due, b.due), cmp.Compare(a.written, b.written))
}

func (l *lot) add(e *entry) {
	b := wire.AppendUint(wire.AppendUint(l.data, e.ref.Index-l.page.Index), e.age)
	b = wire.AppendBool(wire.AppendUint(wire.AppendUint(b, e.venue), e.last-l.due), e.mayHold)
	l.data = intake.AppendTerms(e.terms, b)
	l.count++
}

func (l *lot) entries() iter.Seq[entry] {
	return func(yield func(entry) bool) {
		r := wire.NewReader(l.data)
		for range l.count {
			e := entry{ref: l.page, note: note{due: l.due, told: Waiting}}
			e.ref.Index += r.Uint32()
			e.age = r.Uint32()
			e.venue = readVenue(r)
			e.last = l.due + protocol.Date(r.Uint32())
			e.mayHold = r.Bool()
			e.terms = intake.ReadTerms(r)
			if !yield(e) {
				return
			}
		}
	}
}

// addToLots adds an obligation to the lots that a cycle writes. It must be on the last page so far, or a later one.
func addToLots(lots []lot, e *entry, cycle uint64) []lot {
	page := e.ref.Page()
	for i := len(lots) - 1; i >= 0 && lots[i].page == page; i-- {
		if lots[i].due == e.due {
			lots[i].add(e)
			return lots
		}
	}
	l := lot{page: page, due: e.due, written: cycle}
	l.add(e)
	return append(lots, l)
}

// count returns how many obligations wait.
func (w *waiting) count() (count int) {
	for i := range w.lots {
		count += int(w.lots[i].count)
	}
	return count
}

// split takes out the lots that are due on a day, and leaves the loads as they are.
func (w waiting) split(day protocol.Date) (rest waiting, fallen []lot) {
	if !slices.ContainsFunc(w.lots, func(l lot) bool { return l.due <= day }) {
		return w, nil
	}
	rest.loads = w.loads
	rest.modified = w.modified
	for _, l := range w.lots {
		if l.due <= day {
			fallen = append(fallen, l)
		} else {
			rest.lots = append(rest.lots, l)
		}
	}
	return rest, fallen
}

func (w *waiting) load(x *Exposures, venue protocol.Venue, o *netting.Obligation) {
	w.shift(x, venue, o, 1, (*exposure).add)
}

func (w *waiting) unload(x *Exposures, venue protocol.Venue, o *netting.Obligation) {
	w.shift(x, venue, o, -1, (*exposure).subtract)
}

func (w *waiting) shift(x *Exposures, venue protocol.Venue, o *netting.Obligation, count int64, by func(*exposure, exposure)) {
	w.loads.at(venue, o.Buyer).count += count
	w.loads.at(venue, o.Seller).count += count
	if venue != 0 {
		cash := total{low: uint64(o.Cash)}
		by(&w.loads[venue][o.Buyer].exposure, exposure{cash: cash})
		by(&w.loads[venue][o.Seller].exposure, exposure{cash: cash, face: x.face(o)})
	}
}

// with returns the carried obligations together with those of some sorted lots, in order of age.
func (c carried) with(lots []lot) carried {
	// A group is all of one first cycle that has lots, with the carried obligations since the group before.
	type group struct {
		lots     []lot
		from, to int // among the carried
		position int // in the result
	}
	var groups []group
	taken, size := 0, 0
	for len(lots) > 0 {
		cycle := lots[0].page.Cycle
		g := group{lots: lots[:sort.Search(len(lots), func(i int) bool { return lots[i].page.Cycle > cycle })], from: taken, position: size}
		g.to = sort.Search(len(c.refs), func(i int) bool { return c.refs[i].Cycle > cycle })
		size += g.to - g.from + (&waiting{lots: g.lots}).count()
		taken = g.to
		lots = lots[len(g.lots):]
		groups = append(groups, g)
	}
	groups = append(groups, group{from: taken, to: len(c.refs), position: size})

	all := newCarried(size + len(c.refs) - taken)
	parallel.Each(len(groups), func(n int) {
		g := &groups[n]
		entries := make([]entry, 0, g.to-g.from+(&waiting{lots: g.lots}).count())
		for i := g.from; i < g.to; i++ {
			entries = append(entries, entry{ref: c.refs[i], terms: c.terms[i], venue: c.venues[i], note: c.notes[i]})
		}
		for i := range g.lots {
			entries = slices.AppendSeq(entries, g.lots[i].entries())
		}
		slices.SortFunc(entries, func(a, b entry) int { return cmp.Or(cmp.Compare(a.ref.Cycle, b.ref.Cycle), cmp.Compare(a.age, b.age)) })
		for i := range entries {
			all.set(g.position+i, &entries[i])
		}
	})
	return all
}

// stillWaiting returns what waits after a commit of the cycle, and the records of its new lots. It takes the lots of the cycle's early obligations.
func (d *due) stillWaiting(added []lot) (w waiting, records []record) {
	before, x := &d.dates.waiting, d.venues.exposures.clone()
	w.loads = before.loads.clone()
	for i := range added {
		for e := range added[i].entries() {
			w.load(x, e.venue, &e.terms)
		}
	}
	rewritten := map[int]bool{}
	for i := range d.withdrawn {
		gone := &d.withdrawn[i]
		w.unload(x, gone.venue, &gone.terms)
		rewritten[gone.lot] = true
	}

	// A lot is written anew before its record can be archived, so that no restart has to read cold storage.
	rules := d.dates.rules
	stale := func(l *lot) bool {
		return rules.Elapsed(d.cycle)-rules.Elapsed(l.written) > int64(rules.TradeDays)*dayMS
	}
	w.lots = make([]lot, 0, len(before.lots)+len(added))
	for i, l := range before.lots {
		if rewritten[i] {
			l = d.withoutWithdrawn(l)
		} else if stale(&l) {
			l.written = d.cycle
		}
		if l.count > 0 {
			w.lots = append(w.lots, l)
		}
	}
	w.lots = joinLots(append(w.lots, added...))
	w.size = w.count()
	for i := range w.lots {
		if l := &w.lots[i]; l.written == d.cycle {
			l.data = slices.Clone(l.data) // It has room to spare, and may be kept for a month.
			records = append(records, record{key: l.key(), value: l.data})
		}
	}
	return w, records
}

// joinLots sorts lots, and joins any that would have the same key.
func joinLots(lots []lot) []lot {
	slices.SortStableFunc(lots, compareLots)
	joined := lots[:0]
	for _, l := range lots {
		if last := len(joined) - 1; last >= 0 && compareLots(joined[last], l) == 0 {
			joined[last].data = slices.Concat(joined[last].data, l.data)
			joined[last].count += l.count
		} else {
			joined = append(joined, l)
		}
	}
	return joined
}

func (d *due) withoutWithdrawn(l lot) lot {
	rest := lot{page: l.page, due: l.due, written: d.cycle}
	for e := range l.entries() {
		if _, gone := slices.BinarySearchFunc(d.withdrawn, e.ref, func(w withdrawal, ref intake.Ref) int { return w.ref.Compare(ref) }); !gone {
			rest.add(&e)
		}
	}
	return rest
}

func (w *waiting) append(b []byte) []byte {
	b = wire.AppendList(b, w.lots, func(l lot, b []byte) []byte {
		return wire.AppendUint(wire.AppendUint(wire.AppendUint(l.page.Append(b), l.due), l.count), l.written)
	})
	b = wire.AppendList(b, w.modified, intake.Modification.Append)
	for venue, members := range w.loads {
		for member, l := range members {
			if l.count > 0 {
				b = l.face.append(l.cash.append(wire.AppendUint(wire.AppendUint(wire.AppendUint(b, uint64(l.count)), venue), member)))
			}
		}
	}
	return append(b, 0)
}

// readWaiting undoes append, and reads the lots' records.
func readWaiting(r *wire.Reader, records machine.Records, members int) (w waiting) {
	w.lots = wire.List(r, 6, func(r *wire.Reader) lot {
		l := lot{
			page:    protocol.ReadPosition(r),
			due:     protocol.Date(r.Uint32()),
			count:   uint16(r.UpTo(protocol.PagePositions)),
			written: r.Uint(),
		}
		data, found := records.Get(l.key())
		r.Require(found)
		l.data = slices.Clone(data)
		return l
	})
	w.size = w.count()
	w.modified = intake.ReadModifications(r)
	last := -1
	for count := r.Uint32(); count > 0; count = r.Uint32() {
		venue := readVenue(r)
		member := protocol.Member(r.UpTo(uint64(members)))
		place := int(venue)*(members+1) + int(member)
		r.Require(place > last)
		last = place
		l := w.loads.at(venue, member)
		l.count = int64(count)
		l.cash = readTotal(r)
		l.face = readTotal(r)
	}
	return w
}

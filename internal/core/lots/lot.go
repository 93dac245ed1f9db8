// Package lots keeps on disk the open obligations that a cycle does not try: those whose settlement date has not
// come, and those that wait for their turn because more are due than a book holds.
//
// Obligations of one page and one date make a lot, which is a write-once record. In memory a [Set] has only the lots'
// names, and two bytes for each obligation that has conditions or has left its lot. A Set never changes, so a job or a
// tally may share it. Each change returns a new Set, at a cost that goes by the lots that it touches.
//
// Like the council that uses it, the package is deterministic, and reaches outside only for its records.
package lots

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"iter"
	"slices"

	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/core/intake"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/internal/core/netting"
	"korvane.example/korvane/protocol"
)

// Key is the first byte of a lot's record. The cycle that wrote it follows.
const Key = 'w'

// A Row is one open obligation.
type Row struct {
	Ref   intake.Ref
	Terms netting.Obligation
	Told  Told
	Repo  Repo
	// Age is how many of its first cycle's obligations are older.
	Age uint32
	// Due and Last are the first and the last day that try it. Due is zero if it has no settlement date.
	Due, Last        protocol.Date
	Venue            protocol.Venue
	MayHold          bool
	HeldBy, UrgentBy protocol.Party
	// WasQueued says that it has waited for room under a mandate.
	WasQueued bool
}

// Told is what an obligation's last exception said. It is zero if that said that it waits for its date.
type Told struct {
	Short            protocol.Account
	Failed, AnyShort bool
	HeldBy           protocol.Party
}

// A lot is obligations of one page that have one settlement date and one [Repo], in about 20 bytes each.
type lot struct {
	page      intake.Ref
	repo      Repo
	due       protocol.Date
	count     uint16 // without those that have left
	written   uint64 // the cycle whose commit puts its record
	rowStates rowStates
	data      []byte // only until that commit
}

// The flags of a row in a lot.
const (
	flagMayHold = 1 << iota
	flagFailed
	flagAnyShort
	flagBits = iota
	// The two bits of Told.HeldBy come between.
	flagWasQueued = 1 << (flagBits + 2)
)

func (l *lot) key() []byte {
	key := wire.AppendUint(l.page.Append(binary.BigEndian.AppendUint64(append(make([]byte, 0, 40), Key), l.written)), l.due)
	if l.repo != 0 {
		key = wire.AppendUint(key, l.repo)
	}
	return key
}

func compareLots(a, b lot) int {
	return cmp.Or(a.page.Compare(b.page), cmp.Compare(a.due, b.due), cmp.Compare(a.repo, b.repo), cmp.Compare(a.written, b.written))
}

func (l *lot) add(r *Row) {
	flags := byte(r.Told.HeldBy) << flagBits
	if r.MayHold {
		flags |= flagMayHold
	}
	if r.Told.Failed {
		flags |= flagFailed
	}
	if r.Told.AnyShort {
		flags |= flagAnyShort
	}
	if r.WasQueued {
		flags |= flagWasQueued
	}
	b := wire.AppendUint(wire.AppendUint(l.data, offsetOf(r.Ref)), r.Age)
	b = append(wire.AppendUint(wire.AppendUint(b, r.Venue), r.Last-l.due), flags)
	if r.Told.Failed {
		b = wire.AppendUint(b, r.Told.Short)
	}
	l.data = intake.AppendTerms(r.Terms, b)
	l.count++
	if m := conditionsState(r.HeldBy, r.UrgentBy); m != 0 {
		l.rowStates = append(l.rowStates, placeState(offsetOf(r.Ref), m))
	}
}

// read returns the lot's record.
func (l *lot) read(records machine.Records) []byte {
	if l.data != nil {
		return l.data
	}
	data, found := records.Get(l.key())
	if !found {
		panic(fmt.Sprintf("lot %x has no record", l.key()))
	}
	return data
}

// rows yields the obligations of the lot's record that have not left it. Each is valid only until the next.
func (l *lot) rows(data []byte) iter.Seq[*Row] {
	return func(yield func(*Row) bool) {
		table := l.rowStates.table()
		row := Row{Ref: l.page, Due: l.due, Repo: l.repo}
		for r := wire.NewReader(data); r.Len() > 0; {
			offset := uint32(r.UpTo(protocol.PagePositions - 1))
			row.Ref.Index = l.page.Index + offset
			row.Age = r.Uint32()
			row.Venue = protocol.Venue(r.UpTo(protocol.MaxVenues))
			row.Last = l.due + protocol.Date(r.Uint32())
			flags := r.Byte()
			row.MayHold = flags&flagMayHold != 0
			row.Told = Told{Failed: flags&flagFailed != 0, AnyShort: flags&flagAnyShort != 0, HeldBy: protocol.Party(flags>>flagBits) & protocol.BothParties}
			row.WasQueued = flags&flagWasQueued != 0
			if row.Told.Failed {
				row.Told.Short = protocol.Account(r.Uint())
			}
			row.Terms = intake.ReadTerms(r)
			row.HeldBy, row.UrgentBy = table[offset].conditions()
			if table[offset] != gone && !yield(&row) {
				return
			}
		}
	}
}

// rewritten returns the lot as a cycle writes it anew, without those that have left it.
func (l *lot) rewritten(data []byte, cycle uint64) lot {
	anew := lot{page: l.page, due: l.due, repo: l.repo, written: cycle, data: make([]byte, 0, len(data))}
	for r := range l.rows(data) {
		anew.add(r)
	}
	return anew
}

// remove takes out the obligations that a function picks. The record stays as it is.
func (l *lot) remove(data []byte, pick func(*Row) bool) {
	table, count := l.rowStates.table(), l.count
	for r := range l.rows(data) {
		if pick(r) {
			table[offsetOf(r.Ref)] = gone
			count--
		}
	}
	if 0 < count && count < l.count {
		l.rowStates = table.rowStates()
	}
	l.count = count
}

func offsetOf(ref intake.Ref) uint32 { return ref.Index % protocol.PagePositions }

// A Writer makes the lots of obligations that a cycle puts by.
type Writer struct {
	Cycle uint64
	lots  []lot
}

// Add takes an obligation. Those of one page should come together.
func (w *Writer) Add(r *Row) {
	page := r.Ref.Page()
	for i := len(w.lots) - 1; i >= 0 && w.lots[i].page == page; i-- {
		if w.lots[i].due == r.Due && w.lots[i].repo == r.Repo {
			w.lots[i].add(r)
			return
		}
	}
	l := lot{page: page, due: r.Due, repo: r.Repo, written: w.Cycle}
	l.add(r)
	w.lots = append(w.lots, l)
}

// Rows yields the obligations that the writer has taken.
func (w *Writer) Rows() iter.Seq[*Row] {
	return func(yield func(*Row) bool) {
		for i := range w.lots {
			for r := range w.lots[i].rows(w.lots[i].data) {
				if !yield(r) {
					return
				}
			}
		}
	}
}

// join sorts lots, and joins any that would have the same key.
func join(lots []lot) []lot {
	slices.SortStableFunc(lots, compareLots)
	joined := lots[:0]
	for _, l := range lots {
		if last := len(joined) - 1; last >= 0 && compareLots(joined[last], l) == 0 {
			joined[last].data = slices.Concat(joined[last].data, l.data)
			joined[last].rowStates = slices.Concat(joined[last].rowStates, l.rowStates)
			joined[last].count += l.count
		} else {
			joined = append(joined, l)
		}
	}
	return joined
}

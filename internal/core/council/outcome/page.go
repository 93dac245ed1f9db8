package outcome

import (
	"encoding/binary"

	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/core/intake"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/protocol"
)

// The first byte of each kind of record. The council's other packages have other bytes.
const (
	keyAccumulator = 'a' // a committed cycle: its hashes in the accumulator of commits
	keyOpen        = 'g' // a committed cycle: where it left dated obligations open
	keyTrail       = 'l' // a page and a number: a cycle's changes to its dated obligations
	keyContents    = 'n' // a committed cycle and a shard: its pages of outcomes
	keyOutcome     = 'o' // a committed cycle and a page: what it did with those that are exceptions
	keyTree        = 't' // a committed cycle and a number: a part of its Merkle trees
)

// Serials returns the first bytes of the keys that may be archived.
func Serials() []byte { return []byte{keyContents, keyOutcome, keyTree, keyOpen} }

// pageKey names the record of the outcomes on one page. A record for each obligation
// made a commit slow, and one for a whole cycle would make a status slow.
func pageKey(cycle uint64, page intake.Ref) []byte {
	return page.Append(binary.BigEndian.AppendUint64(append(make([]byte, 0, 24), keyOutcome), cycle))
}

// readPage visits a page's outcomes for as long as more are wanted.
func readPage(records machine.Records, cycle uint64, page intake.Ref, visit func(Outcome) (more bool)) {
	data, _ := records.Get(pageKey(cycle, page))
	if len(data) == 0 {
		return
	}
	r, head := wire.NewReader(data[2:]), binary.BigEndian.Uint16(data)
	o := Outcome{Ref: page}
	for range head &^ tersePage {
		if head&tersePage == 0 {
			o.Ref = after(page, int(r.UpTo(protocol.PagePositions)))
			o.Status = readStatus(r, cycle)
		} else {
			o.readAfter(r, cycle)
		}
		if !visit(o) {
			return
		}
	}
}

// tersePage is added to the count that begins a page whose outcomes are written by appendAfter. Version 1 has no such pages.
const tersePage = 1 << 15

// appendAfter appends an outcome to the record that a cycle makes of a page. If it has the same status as the one before, it takes a byte.
func (o *Outcome) appendAfter(b []byte, before *Outcome, cycle uint64) []byte {
	gap := uint64(o.Ref.Index-before.Ref.Index) << 1
	if o.Status == before.Status {
		return wire.AppendUint(b, gap)
	}
	return o.appendStatus(wire.AppendUint(wire.AppendUint(b, gap|1), cycle-o.Cycle))
}

// readAfter undoes appendAfter, and so turns an outcome into the next.
func (o *Outcome) readAfter(r *wire.Reader, cycle uint64) {
	gap := r.Uint()
	o.Ref.Index += uint32(gap >> 1)
	if gap&1 != 0 {
		o.Status = readStatus(r, cycle-r.Uint())
	}
}

// A Pager turns a strand's outcomes, oldest first, into records.
type Pager struct {
	History machine.Records
	Cycle   uint64
	pages   []intake.Ref // of the records
	page    intake.Ref
	count   uint16
	body    []byte
	Terse   bool
	last    Outcome
}

// Add takes the next outcome.
func (p *Pager) Add(o *Outcome) {
	if page := o.Ref.Page(); page != p.page {
		p.Turn()
		p.page = page
	}
	if p.count == 0 {
		p.last = Outcome{Ref: p.page}
	}
	p.count++
	if p.Terse {
		p.body = o.appendAfter(p.body, &p.last, p.Cycle)
		p.last = *o
	} else {
		p.body = o.appendStatus(wire.AppendUint(p.body, o.Ref.Index%protocol.PagePositions))
	}
}

// Turn ends a page. It must follow the last outcome.
func (p *Pager) Turn() {
	if p.count == 0 {
		return
	}
	if p.Terse {
		p.count |= tersePage
	}
	value := append(binary.BigEndian.AppendUint16(make([]byte, 0, 2+len(p.body)), p.count), p.body...)
	p.History.Put(pageKey(p.Cycle, p.page), value)
	p.count = 0
	p.body = p.body[:0]
	p.pages = append(p.pages, p.page)
}

func after(ref intake.Ref, n int) intake.Ref {
	ref.Index += uint32(n)
	return ref
}

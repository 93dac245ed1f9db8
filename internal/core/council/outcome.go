package council

import (
	"encoding/binary"
	"slices"

	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/core/intake"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/protocol"
)

// A State is how far a saved obligation has come.
type State uint8

// Settled and Rejected are final.
const (
	Pending State = iota + 1
	Carried
	Settled
	Rejected
	Waiting // for its settlement date
)

// A Status says what became of a saved obligation.
type Status struct {
	State  State
	Cycle  uint64          // in which it settled, was rejected, or was last left out; of a dated one, that last changed it
	Reason protocol.Reason // why it was rejected
	// ShortfallAmount says who lacked how much of what, if it is carried, or rejected for a shortfall. The
	// amount gives away a balance, so only that member may be told it. It is zero if only netting's budget
	// left the obligation out, or if it was held.
	ShortfallAmount protocol.Leg
	// KnockOn says that the member was short only because others did not pay or deliver to it.
	KnockOn bool
	// Unrelated says that the obligation does not draw on the account that was short, as can be when a member
	// is left out whole. The asset is then part of that member's other business, and nobody else may be told it.
	Unrelated bool
	// LastDay is set while a dated obligation is waiting or carried.
	LastDay protocol.Date
	// HeldBy says who was holding it, if that is why it was carried or rejected. It then has no shortfall.
	HeldBy protocol.Party
}

// Final reports whether the obligation is settled or rejected.
func (s Status) Final() bool { return s.State == Settled || s.State == Rejected }

// An Outcome is what one cycle did with one obligation.
type Outcome struct {
	Ref intake.Ref
	Status
}

// Outcomes lists, oldest first, the exceptions among what one cycle did with one shard's
// obligations: those that it carried, rejected, or settled late. All others that were saved
// for that cycle settled in it, and need no record each.
type Outcomes []Outcome

// Find returns the cycle's word on an obligation, if that is an exception.
func (list Outcomes) Find(ref intake.Ref) (Status, bool) {
	i, ok := slices.BinarySearchFunc(list, ref, func(o Outcome, ref intake.Ref) int { return o.Ref.Compare(ref) })
	if !ok {
		return Status{}, false
	}
	return list[i].Status, true
}

// Append appends the encoding of the outcomes.
func (list Outcomes) Append(b []byte) []byte {
	return wire.AppendList(b, list, func(o Outcome, b []byte) []byte { return o.appendStatus(wire.AppendUint(o.Ref.Append(b), o.Cycle)) })
}

// ReadOutcomes undoes Append.
func ReadOutcomes(r *wire.Reader) Outcomes {
	return wire.List(r, 8, func(r *wire.Reader) Outcome {
		return Outcome{
			Ref:    protocol.ReadPosition(r),
			Status: readStatus(r, r.Uint()),
		}
	})
}

func (s Status) appendStatus(b []byte) []byte {
	b = appendLeg(wire.AppendBytes(append(b, byte(s.State)), s.Reason), s.ShortfallAmount)
	flags := uint64(s.LastDay)<<4 | uint64(s.HeldBy)<<2
	if s.KnockOn {
		flags |= 1
	}
	if s.Unrelated {
		flags |= 2
	}
	return wire.AppendUint(b, flags)
}

func readStatus(r *wire.Reader, cycle uint64) Status {
	s := Status{
		State:           State(r.Byte()),
		Cycle:           cycle,
		Reason:          protocol.Reason(r.Text()),
		ShortfallAmount: readLeg(r),
	}
	flags := r.Uint()
	s.KnockOn = flags&1 != 0
	s.Unrelated = flags&2 != 0
	s.HeldBy = protocol.Party(flags>>2) & protocol.BothParties
	s.LastDay = protocol.Date(flags >> 4)
	return s
}

// StatusOf follows an obligation without dates through the cycles up to the last one settled.
// find gives one cycle's word on it, as [Outcomes.Find] does.
func StatusOf(ref intake.Ref, settled uint64, find func(cycle uint64) (Status, bool)) Status {
	status := Status{State: Pending}
	for cycle := ref.Cycle; cycle <= settled && !status.Final(); cycle++ {
		var exception bool
		status, exception = find(cycle)
		if !exception {
			return Status{State: Settled, Cycle: cycle}
		}
	}
	return status
}

// Status says what became of a saved obligation.
func (c *Council) Status(ref intake.Ref) Status {
	if status, dated := latestOn(c.records, ref.Page(), c.settled).Find(ref); dated {
		return status
	}
	return StatusOf(ref, c.settled, func(cycle uint64) (found Status, ok bool) {
		readPage(c.records, cycle, ref.Page(), func(o Outcome) bool {
			found = o.Status
			ok = o.Ref == ref
			return o.Ref.Index < ref.Index
		})
		return found, ok
	})
}

// Outcomes returns the exceptions of a settled cycle, for one shard.
func (c *Council) Outcomes(cycle uint64, shard int) Outcomes {
	return outcomesOn(c.records, cycle, pagesIn(c.records, cycle, shard))
}

func outcomesOn(records machine.Records, cycle uint64, pages []intake.Ref) (list Outcomes) {
	for _, page := range pages {
		readPage(records, cycle, page, func(o Outcome) bool {
			list = append(list, o)
			return true
		})
	}
	return list
}

const (
	// StretchRows is the length of a stretch, which is so many consecutive obligations of one shard and first cycle.
	// A cycle may have millions of exceptions, so they are read a stretch at a time.
	StretchRows = intake.StretchRows
	// MaxQueryPages is the most pages in an [OutcomeQuery]. They have no more positions than a stretch.
	MaxQueryPages = StretchRows / protocol.PagePositions
)

// StretchOf returns the first obligation of the stretch that has this one.
func StretchOf(ref intake.Ref) intake.Ref {
	ref.Index -= ref.Index % StretchRows
	return ref
}

// An OutcomeQuery asks for at most StretchRows of a settled cycle's exceptions.
type OutcomeQuery struct {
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
func (q OutcomeQuery) Append(b []byte) []byte {
	return wire.AppendBool(q.From.Append(wire.AppendList(wire.AppendUint(b, q.Cycle), q.Pages, intake.Ref.Append)), q.Standing)
}

// ReadOutcomeQuery undoes Append.
func ReadOutcomeQuery(r *wire.Reader) OutcomeQuery {
	q := OutcomeQuery{
		Cycle:    r.Uint(),
		Pages:    wire.List(r, 3, protocol.ReadPosition),
		From:     protocol.ReadPosition(r),
		Standing: r.Bool(),
	}
	r.Require(len(q.Pages) <= MaxQueryPages)
	return q
}

// Answer needs only the council's records, and so does not make the council wait. The cycle must be settled.
func (q OutcomeQuery) Answer(records machine.Records) Outcomes {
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
		pages = pagesIn(records, q.Cycle, int(q.From.Shard))
		first, _ := slices.BinarySearchFunc(pages, q.From, intake.Ref.Compare)
		pages = pages[first:]
		if end := slices.IndexFunc(pages, func(page intake.Ref) bool { return StretchOf(page) != StretchOf(pages[0]) }); end >= 0 {
			pages = pages[:end]
		}
	}
	return outcomesOn(records, q.Cycle, pages)
}

// pageKey names the record of the outcomes on one page. A record for each obligation
// made a commit slow, and one for a whole cycle would make a status slow.
func pageKey(cycle uint64, page intake.Ref) []byte {
	return page.Append(binary.BigEndian.AppendUint64(append(make([]byte, 0, 24), keyOutcome), cycle))
}

func contentsKey(cycle uint64, shard uint16) []byte {
	return wire.AppendUint(binary.BigEndian.AppendUint64([]byte{keyContents}, cycle), shard)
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

type record struct{ key, value []byte }

// A pager turns a strand's outcomes, oldest first, into records.
type pager struct {
	cycle   uint64
	records []record
	pages   []intake.Ref // of the records
	page    intake.Ref
	count   uint16
	body    []byte
	terse   bool
	last    Outcome
}

func (p *pager) add(o *Outcome) {
	if page := o.Ref.Page(); page != p.page {
		p.turn()
		p.page = page
	}
	if p.count == 0 {
		p.last = Outcome{Ref: p.page}
	}
	p.count++
	if p.terse {
		p.body = o.appendAfter(p.body, &p.last, p.cycle)
		p.last = *o
	} else {
		p.body = o.appendStatus(wire.AppendUint(p.body, o.Ref.Index%protocol.PagePositions))
	}
}

func (p *pager) turn() {
	if p.count == 0 {
		return
	}
	if p.terse {
		p.count |= tersePage
	}
	value := append(binary.BigEndian.AppendUint16(make([]byte, 0, 2+len(p.body)), p.count), p.body...)
	p.records = append(p.records, record{key: pageKey(p.cycle, p.page), value: value})
	p.count = 0
	p.body = p.body[:0]
	p.pages = append(p.pages, p.page)
}

// pageRecords returns the records of all the strands' pagers, and for each shard the list of its pages.
func pageRecords(cycle uint64, pagers []pager) (records []record) {
	var contents [][]intake.Ref // by shard
	for _, p := range pagers {
		if len(p.pages) == 0 {
			continue
		}
		records = append(records, p.records...)
		for len(contents) <= int(p.page.Shard) {
			contents = append(contents, nil)
		}
		contents[p.page.Shard] = append(contents[p.page.Shard], p.pages...)
	}
	for shard, pages := range contents {
		if len(pages) > 0 {
			records = append(records, record{key: contentsKey(cycle, uint16(shard)), value: wire.AppendList(nil, pages, intake.Ref.Append)})
		}
	}
	return records
}

func appendLeg(b []byte, l protocol.Leg) []byte {
	return wire.AppendInt(wire.AppendUint(b, l.Account), l.Amount)
}

func readLeg(r *wire.Reader) protocol.Leg {
	return protocol.Leg{
		Account: protocol.Account(r.Uint()),
		Amount:  r.Int(),
	}
}

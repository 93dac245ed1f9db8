package intake

import (
	"crypto/sha256"
	"fmt"
	"sync/atomic"

	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/internal/core/netting"
	"korvane.example/korvane/protocol"
)

// pageRows is how many rows of a batch are read, and checked for damage, together.
const pageRows = 32

// A layout says where an answered batch has its rows, and which of them saved anything. A shard keeps no other
// copy of an obligation's identity or terms than the one in its batch, and reads that a page at a time.
type layout struct {
	number        uint64
	blob          protocol.Hash
	cycle, height uint64
	mandates      uint64
	usualDate     protocol.Date
	// pages has one more than the batch has, which says only where the last ends.
	pages []page
	// signatures is like pages. It is empty unless the batch is the only copy of some side.
	signatures []signaturePage
}

// A page is pageRows neighbouring rows of a batch, or fewer at its end.
type page struct {
	offset uint32 // in the blob
	first  uint32 // how many obligations the shard had saved for the cycle before it
	passed uint32 // has a bit for each row that saved no obligation
	sum    pageSum
}

type pageSum [4]byte

func sumOf(data []byte) pageSum {
	hash := sha256.Sum256(data)
	return pageSum(hash[:])
}

// end returns how many obligations the shard had saved for the cycle after the batch.
func (l *layout) end() int { return int(l.pages[len(l.pages)-1].first) }

func (l *layout) append(b []byte) []byte {
	b = wire.AppendUint(wire.AppendUint(wire.AppendUint(append(b, l.blob[:]...), l.cycle), l.height), l.mandates)
	b = wire.AppendUint(b, l.usualDate)
	var before page
	b = wire.AppendList(b, l.pages, func(p page, b []byte) []byte {
		b = wire.AppendUint(wire.AppendUint(wire.AppendUint(b, p.offset-before.offset), p.first-before.first), p.passed)
		before = p
		return append(b, p.sum[:]...)
	})
	if l.signatures == nil {
		return b
	}
	return wire.AppendList(b, l.signatures, signaturePage.append)
}

func readLayout(r *wire.Reader) *layout {
	var p page
	l := &layout{
		blob:      r.Hash(),
		cycle:     r.Uint(),
		height:    r.Uint(),
		mandates:  r.Uint(),
		usualDate: protocol.Date(r.Uint32()),
		pages: wire.List(r, 3+len(pageSum{}), func(r *wire.Reader) page {
			p.offset += r.Uint32()
			p.first += r.Uint32()
			p.passed = r.Uint32()
			copy(p.sum[:], r.Take(len(p.sum)))
			return p
		}),
	}
	if r.Len() > 0 {
		l.signatures = wire.List(r, 1, readSignaturePage)
	}
	return l
}

func loadLayout(records machine.Records, shard int, number uint64) (*layout, error) {
	l, ok := machine.Lookup(records, numberKey(keyLayout, number), readLayout)
	if !ok {
		return nil, fmt.Errorf("shard %d has no record of its batch %d", shard, number)
	}
	l.number = number
	return l, nil
}

// rows reads the pages from one up to another.
func (l *layout) rows(records machine.Records, from, to int, recurring bool) rowReader {
	start := l.pages[from].offset
	intact := func(data []byte) bool {
		for i := from; i < to; i++ {
			if sumOf(data[l.pages[i].offset-start:l.pages[i+1].offset-start]) != l.pages[i].sum {
				return false
			}
		}
		return true
	}
	e := machine.Excerpt{Blob: l.blob, Offset: int(start), Size: int(l.pages[to].offset - start), Intact: intact, Recurring: recurring}
	return newRowReader(records.Read(e), l.usualDate)
}

func (l *layout) saves(row int) bool { return l.pages[row/pageRows].passed&(1<<(row%pageRows)) == 0 }

// trade reads one row that saved a trade.
func (l *layout) trade(records machine.Records, number int) savedTrade {
	var c pageCursor
	return c.trade(records, l, number)
}

// A pageCursor stands after the last row that it read. A call that is sent again has its rows in the order in which they were saved, so
// each page is read and checked once for them, and not once for each. The zero value stands nowhere.
type pageCursor struct {
	layout *layout
	rows   rowReader
	page   int
	next   int    // the number of the row at which it stands
	index  uint32 // the position that this row has, if it saved anything
}

// trade reads one row that saved a trade.
func (c *pageCursor) trade(records machine.Records, l *layout, number int) savedTrade {
	if page := number / pageRows; c.layout != l || c.page != page || number < c.next {
		*c = pageCursor{layout: l, rows: l.rows(records, page, page+1, true), page: page, next: page * pageRows, index: l.pages[page].first}
	}
	trade := savedTrade{cycle: l.cycle}
	for ; c.next <= number; c.next++ {
		c.rows.read(&trade.Row)
		trade.index = c.index
		if l.saves(c.next) {
			c.index += uint32(trade.PartCount())
		}
	}
	trade.pair = trade.completeSaved(records, Ref{Cycle: l.cycle, Index: trade.index})
	return trade
}

// obligations reads all that the batch saved.
func (l *layout) obligations(records machine.Records) savedBatch {
	b := savedBatch{first: int(l.pages[0].first), height: l.height, mandates: l.mandates}
	if b.first == l.end() {
		return b
	}
	b.terms = make([]netting.Obligation, 0, l.end()-b.first)
	rows := l.rows(records, 0, len(l.pages)-1, false)
	var row Row
	for i := 0; rows.Len() > 0; i++ {
		rows.read(&row)
		if l.saves(i) {
			row.completeSaved(records, Ref{Cycle: l.cycle, Index: uint32(b.end())})
			b.add(&row)
		}
	}
	return b
}

// cachedLayouts is how many layouts a shard may keep in memory. Each takes half a byte for each row of its batch.
const cachedLayouts = 1 << 15

// A layoutCache holds the layouts that retries and statuses have needed. Many readers may use it at once. A
// layout never changes, so what is in the cache has no effect on any answer.
type layoutCache struct {
	slots atomic.Pointer[[cachedLayouts]atomic.Pointer[layout]] // nil until the first use
}

func (c *layoutCache) get(records machine.Records, shard int, number uint64) *layout {
	if c.slots.Load() == nil {
		c.slots.CompareAndSwap(nil, new([cachedLayouts]atomic.Pointer[layout]))
	}
	slot := &c.slots.Load()[number%cachedLayouts]
	if l := slot.Load(); l != nil && l.number == number {
		return l
	}
	l, err := loadLayout(records, shard, number)
	if err != nil {
		panic(err)
	}
	slot.Store(l)
	return l
}

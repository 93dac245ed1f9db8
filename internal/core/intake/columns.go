package intake

import (
	"bytes"
	"encoding/binary"
	"math/bits"
	"slices"

	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/core/netting"
	"korvane.example/korvane/protocol"
)

// Nearly all rows of a busy market are plain: a venue's trade of the batch's usual date, with no shape, one of a few timings, a trade id
// in ASCII, and no fault in itself. A plain row is read into arrays without pointers, and its trade id stays in the batch.
// Any other row becomes a [Row]. Nothing but the time taken depends on which a row is.

// columns has the rows of a parsed batch. It shares memory with the batch's encoding.
type columns struct {
	data      []byte
	usualDate protocol.Date
	// These have one entry for each row.
	terms  []netting.Obligation
	places []rowPlace
	others []Row
	// timings has those of the plain rows. The first is no timing at all.
	timings []plainTiming
	// pageOffsets says where each page of rows begins, and where the last ends.
	pageOffsets []uint32
}

// A rowPlace says where the rest of a row is.
type rowPlace struct {
	// at is where a plain row's trade id begins in the data. For another row it is the index among the others.
	at uint32
	// These are zero unless the row is plain.
	idSize, venue, timing uint8
}

// plainTimings is how many timings a batch's plain rows may have. A market has a few settlement dates.
const plainTimings = 8

// A plainTiming has no fault for a venue's trade of the batch's usual date.
type plainTiming struct {
	protocol.Timing
	encoded []byte
}

// Len returns the number of rows.
func (c *columns) Len() int { return len(c.places) }

func (c *columns) plain(row int) bool { return c.places[row].venue != 0 }

func (c *columns) plainID(row int) []byte { return c.data[c.places[row].at:][:c.places[row].idSize] }

// plainRow returns a plain row without its trade id.
func (c *columns) plainRow(row int) Row {
	t := &c.terms[row]
	return Row{
		TradeDate: c.usualDate, Buyer: t.Buyer, Seller: t.Seller, Venue: protocol.Venue(c.places[row].venue),
		Security: t.Security, Quantity: uint64(t.Quantity), Cash: uint64(t.Cash), Timing: c.timings[c.places[row].timing].Timing,
	}
}

// row returns any row, which the caller must not change. For a plain one it allocates.
func (c *columns) row(row int) *Row {
	if !c.plain(row) {
		return &c.others[c.places[row].at]
	}
	whole := c.plainRow(row)
	whole.TradeID = string(c.plainID(row))
	return &whole
}

// allRows returns every row as a Row. Their trade ids share one copy of the bytes.
func (c *columns) allRows() []Row {
	if len(c.others) == c.Len() {
		return c.others
	}
	rows, text := make([]Row, c.Len()), string(c.data[:c.pageOffsets[len(c.pageOffsets)-1]])
	for i, place := range c.places {
		if c.plain(i) {
			rows[i] = c.plainRow(i)
			rows[i].TradeID = text[place.at:][:place.idSize]
		} else {
			rows[i] = c.others[place.at]
		}
	}
	return rows
}

func (c *columns) date(row int) protocol.Date {
	if c.plain(row) {
		return c.usualDate
	}
	return c.row(row).TradeDate
}

func (c *columns) bundledBy(row int) protocol.Venue {
	if c.plain(row) {
		return protocol.Venue(c.places[row].venue)
	}
	return c.row(row).bundledBy()
}

// signatureSize returns how many bytes of the batch's signatures are a row's.
func (c *columns) signatureSize(row int) int {
	if c.plain(row) {
		return 0
	}
	return len(c.row(row).signatureBytes())
}

// readRows reads so many rows, which lie from one offset in the data to another, and takes their signatures from
// a reader. It fails that if they are malformed. It reports whether the network has all their names.
func (c *columns) readRows(net *protocol.Network, count, start, end int, signatures *wire.Reader) (named bool) {
	c.terms = make([]netting.Obligation, 0, count)
	c.places = make([]rowPlace, 0, count)
	c.pageOffsets = make([]uint32, 0, count/pageRows+2)
	c.timings = make([]plainTiming, 1)
	var general rowReader
	var halves []Signatures // for one-sided rows, which have only one in the batch
	named = true
	at, dated := start, c.usualDate.Valid()
	for i := range count {
		if i%pageRows == 0 {
			c.pageOffsets = append(c.pageOffsets, uint32(at))
		}
		if dated {
			if next := c.takePlain(net, at, end); next > at {
				at = next
				continue
			}
		}
		if general.Reader == nil {
			general = newRowReader(c.data[start:end], c.usualDate)
			c.others = make([]Row, 0, min(count-i, 1+signatures.Len()/len(Signatures{})))
		}
		if len(c.others) == cap(c.others) {
			c.others = slices.Grow(c.others, min(count-i, 4*len(c.others)))
		}
		c.terms = c.terms[:i+1]
		c.places = append(c.places, rowPlace{at: uint32(len(c.others))})
		c.others = c.others[:len(c.others)+1]
		row := &c.others[len(c.others)-1]
		general.Take(at - start - general.offset())
		general.read(row)
		if general.Failed() {
			break
		}
		at = start + general.offset()
		c.terms[i] = row.Whole()
		named = named && row.named(net)
		switch {
		case row.Signatures == nil:
		case row.OneSided():
			if halves == nil {
				halves = make([]Signatures, min(count-i, 1+signatures.Len()/(len(Signatures{})/2)))
			}
			if signature := signatures.Take(len(Signatures{}) / 2); signature != nil {
				row.Signatures = &halves[0]
				halves = halves[1:]
				copy(row.Signatures.of(row.Side.From), signature)
			}
		default:
			if both := signatures.Take(len(Signatures{})); both != nil {
				row.Signatures = (*Signatures)(both)
			}
		}
	}
	c.pageOffsets = append(c.pageOffsets, uint32(at))
	signatures.Require(at == end && (general.Reader == nil || !general.Failed()))
	return named
}

// plainReach is how far takePlain may look past a row's timing before it knows the size of the trade id. A bundle is longer, and follows the rows.
const plainReach = 5*8 + 1

// timingAt returns the number among the plain timings of the one that begins some bytes, or 0 if it cannot be one.
func (c *columns) timingAt(data []byte) uint8 {
	for i := 1; i < len(c.timings); i++ {
		if bytes.HasPrefix(data, c.timings[i].encoded) {
			return uint8(i)
		}
	}
	if len(c.timings) == plainTimings {
		return 0
	}
	r := wire.NewReader(data)
	timing := protocol.ReadTiming(r)
	if r.Failed() || !timing.PlainOn(c.usualDate) {
		return 0
	}
	c.timings = append(c.timings, plainTiming{Timing: timing, encoded: data[:len(data)-r.Len()]})
	return uint8(len(c.timings) - 1)
}

// takePlain adds the row at an offset if it is plain and ends by another, and returns where it ends. Otherwise it returns zero.
func (c *columns) takePlain(net *protocol.Network, at, end int) (next int) {
	data := c.data
	if at+2 > end || data[at]&^flagTiming != flagBundled|flagVenue {
		return 0
	}
	venue, timed := data[at+1], data[at]&flagTiming != 0
	var timing uint8
	if timed {
		timing = c.timingAt(data[at+2 : end])
	}
	at += 2 + len(c.timings[timing].encoded)
	if timed && timing == 0 || at+plainReach > len(data) {
		return 0
	}
	buyer, at := shortNumber(data, at)
	seller, at := shortNumber(data, at)
	security, at := shortNumber(data, at)
	quantity, at := shortNumber(data, at)
	cash, at := shortNumber(data, at)
	idSize := data[at]
	next = at + 1 + int(idSize)
	// One less than zero, or than notShort, is beyond every limit.
	if uint(venue)-1 >= uint(len(net.Venues)) || max(buyer, seller) >= uint64(len(net.Members)) || buyer == seller || security-1 >= uint64(len(net.Securities)) ||
		max(quantity-1, cash-1) >= 1<<56 || idSize-1 >= protocol.MaxName || next > end {
		return 0
	}
	for _, char := range data[at+1 : next] {
		if char-' ' > '~'-' ' {
			return 0
		}
	}
	c.terms = append(c.terms, netting.Obligation{
		Buyer: protocol.Member(buyer), Seller: protocol.Member(seller), Security: protocol.Asset(security), Quantity: int64(quantity), Cash: int64(cash),
	})
	c.places = append(c.places, rowPlace{at: uint32(at + 1), idSize: idSize, venue: venue, timing: timing})
	return next
}

// notShort is what shortNumber gives for a number of over eight bytes, or one that is not in its shortest form.
const notShort = 1 << 63

// shortNumber reads a varint from the eight bytes at an offset, and says where it ends. It has no branch on
// the number's length, which no processor could guess.
func shortNumber(data []byte, at int) (number uint64, next int) {
	word := binary.LittleEndian.Uint64(data[at:])
	ends := ^word & 0x8080_8080_8080_8080
	last := bits.TrailingZeros64(ends|1<<63) &^ 7 // where the last byte begins
	word &= ends ^ (ends - 1)
	next = at + 1 + last/8
	if ends == 0 || (word|1)>>last == 0 {
		return notShort, next
	}
	word = word&0x007f_007f_007f_007f | word&0x7f00_7f00_7f00_7f00>>1
	word = word&0x0000_3fff_0000_3fff | word&0x3fff_0000_3fff_0000>>2
	return word&0x0fff_ffff | word>>32<<28, next
}

// spell spells out so many of the rows, whose numbers it asks for. The network must have their names.
func (c *columns) spell(net *protocol.Network, spelling *protocol.Spelling, count int, number func(i int) int) {
	const namesSize = 48 // is about how much longer a row is with its names and its date
	spelling.Grow(count, count*(len(c.data)/c.Len()+namesSize))
	var o protocol.Obligation
	var heads [plainTimings]protocol.PlainHead
	var venues [plainTimings]uint8 // of those heads
	for i := range count {
		row := number(i)
		place, t := c.places[row], &c.terms[row]
		if !c.plain(row) {
			c.others[place.at].spellSigned(net, &o)
			spelling.Add(&o)
			continue
		}
		head := &heads[place.timing]
		if place.venue != venues[place.timing] {
			venues[place.timing] = place.venue
			*head = net.PlainHead(protocol.Venue(place.venue), c.usualDate, c.timings[place.timing].Timing)
		}
		spelling.AddPlain(head, t.Buyer, t.Seller, c.plainID(row), t.Security, uint64(t.Quantity), uint64(t.Cash))
	}
}

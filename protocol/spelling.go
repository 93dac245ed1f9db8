package protocol

import (
	"encoding/binary"
	"slices"

	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/protocol/hashes"
)

// A Spelling has rows as they are signed and answered: the bytes of [Obligation.Append], without any salt, end to end.
// A row's identity, its leaf in a bundle and the leaf of its answer are all hashed from those bytes, so it is spelt out only once.
// Nothing in it has a pointer for each row. The zero value is empty.
type Spelling struct {
	text []byte
	rows []spelt
	// parsed is a copy of the text from which the strings of rows are cut, if it was parsed.
	parsed string
}

// A spelt row lies from start to end in the text. Its identity is a part of that.
type spelt struct {
	start, end int
	// These count from the start. A row is far shorter than 4 GB, since a call is.
	identity, afterIdentity uint32
	form                    rowForm
}

// A rowForm is what the leaf of an answer must know of its row, beside the row's bytes.
type rowForm struct{ fromVenue, oneSided, laterTerms bool }

// UsualSpelling is a little more than the bytes that a venue's trade usually takes.
const UsualSpelling = 72

func formOf(o *Obligation) rowForm {
	return rowForm{fromVenue: o.FromVenue(), oneSided: o.OneSided(), laterTerms: o.HasLaterTerms()}
}

// Grow makes room for so many more rows, which take so many bytes together.
func (s *Spelling) Grow(rows, bytes int) {
	s.rows = slices.Grow(s.rows, rows)
	s.text = slices.Grow(s.text, bytes)
}

// Reset empties the spelling, and keeps its memory for other rows.
func (s *Spelling) Reset() { *s = Spelling{text: s.text[:0], rows: s.rows[:0]} }

// Len returns the number of rows.
func (s *Spelling) Len() int { return len(s.rows) }

// Add appends a row of any kind.
func (s *Spelling) Add(o *Obligation) {
	row := spelt{start: len(s.text), form: formOf(o)}
	b := s.text
	if o.Cancel {
		b = append(b, cancelMark)
	}
	b = o.appendMarked(b)
	row.identity = uint32(len(b) - row.start)
	b = o.Identity.Append(b)
	row.afterIdentity = uint32(len(b) - row.start)
	s.text = o.appendSignatures(o.appendTerms(b))
	row.end = len(s.text)
	s.rows = append(s.rows, row)
}

// AddFrom appends a row of another spelling.
func (s *Spelling) AddFrom(other *Spelling, row int) {
	copied := other.rows[row]
	copied.start = len(s.text)
	s.text = append(s.text, other.text[other.rows[row].start:copied.end]...)
	copied.end = len(s.text)
	s.rows = append(s.rows, copied)
}

// Size returns how many bytes a row takes.
func (s *Spelling) Size(row int) int { return s.rows[row].end - s.rows[row].start }

// Bytes returns the rows end to end, for [ParseSpelling]. The caller must not change them.
func (s *Spelling) Bytes() []byte {
	size := 0
	for row := range s.rows {
		size += s.Size(row)
	}
	if size == len(s.text) {
		return s.text
	}
	text := make([]byte, 0, size)
	for _, row := range s.rows {
		text = append(text, s.text[row.start:row.end]...)
	}
	return text
}

// ParseSpelling undoes Bytes for at most so many rows, and shows each to visit. It shares memory with the text. Beside an error it returns the rows that it has read.
func ParseSpelling(text []byte, most int, visit func(*Obligation)) (*Spelling, error) {
	s := &Spelling{text: text, rows: make([]spelt, 0, min(most, 1+2*len(text)/UsualSpelling))}
	s.parsed = string(text)
	r := wire.NewCopiedReader(text, s.parsed)
	var o Obligation
	for r.Len() > 0 && len(s.rows) < most {
		left := r.Len()
		atIdentity, afterIdentity := o.readUnsalted(r)
		if r.Failed() {
			break
		}
		s.rows = append(s.rows, spelt{
			start: len(text) - left, end: len(text) - r.Len(), identity: uint32(left - atIdentity), afterIdentity: uint32(left - afterIdentity), form: formOf(&o),
		})
		visit(&o)
	}
	if len(text) > len(s.rows)*4*UsualSpelling {
		s.parsed = "" // A few long rows must not take twice their memory while their call waits.
	}
	return s, r.Done()
}

// Read makes o a row that [Obligation.ReadsBack], without its salt. It returns o. Whoever keeps one of its strings for long must copy it.
func (s *Spelling) Read(row int, o *Obligation) *Obligation {
	start, end := s.rows[row].start, s.rows[row].end
	if s.parsed == "" {
		o.readUnsalted(wire.NewTextReader(s.text[start:end]))
	} else {
		o.readUnsalted(wire.NewCopiedReader(s.text[start:end], s.parsed[start:end]))
	}
	return o
}

// ReadsBack reports whether the row can be read from its spelling. One that cannot is wrong in itself.
func (o *Obligation) ReadsBack() bool {
	return o.TradeDate > lastMark && (!o.OneSided() || o.Side.readsBack())
}

func (s *Side) readsBack() bool {
	r := wire.NewReader(s.AppendSide(make([]byte, 0, 128)))
	return ReadSide(r) == *s && r.Done() == nil
}

// FromVenues lists the rows that are FromVenue.
func (s *Spelling) FromVenues() (rows []int) {
	for i := range s.rows {
		if s.rows[i].form.fromVenue {
			rows = append(slices.Grow(rows, len(s.rows)-i), i)
		}
	}
	return rows
}

// ShardsOfSpelt returns the [Network.Shard] of each row. It asks for those identities whose trade ids may be pairs'.
func (n *Network) ShardsOfSpelt(s *Spelling, identity func(row int) *Identity) []int {
	shards := make([]int, s.Len())
	if n.Shards == 1 {
		return shards
	}
	var sums [256]Hash
	for first := 0; first < len(shards); first += len(sums) {
		some := s.Slice(first, min(first+len(sums), len(shards)))
		some.IdentityHashes(sums[:some.Len()])
		for i, row := range some.rows {
			shards[first+i] = n.ShardOf(sums[i])
			if int(row.afterIdentity-row.identity) > PairIDSize {
				shards[first+i] = n.Shard(identity(first + i))
			}
		}
	}
	return shards
}

// PlainOn reports whether a venue's trade of a valid date may have this timing, whatever its other terms and the network's version are. It is false if there is no timing.
func (t Timing) PlainOn(tradeDate Date) bool {
	return t != Timing{} && !t.HasLaterTerms() && t.check(tradeDate) == OK
}

// A PlainHead is how the rows of one venue, trade date and timing begin.
type PlainHead struct {
	text     []byte
	identity uint32 // where that begins
	net      *Network
	names    *shortNames
}

// PlainHead returns the head for a listed venue, and for a timing that is zero or [Timing.PlainOn] the date.
func (n *Network) PlainHead(venue Venue, date Date, timing Timing) PlainHead {
	o := Obligation{Identity: Identity{TradeDate: date, Venue: n.VenueName(venue)}, Terms: Terms{Timing: timing}}
	marked := o.appendMarked(make([]byte, 0, 48))
	return PlainHead{text: o.appendHead(marked), identity: uint32(len(marked)), net: n, names: n.shortNames()}
}

// AddPlain is Add for a venue's trade that has no shape. The head's network must have its names, and its trade id may be no longer than [MaxName].
func (s *Spelling) AddPlain(head *PlainHead, buyer, seller Member, tradeID []byte, security Asset, quantity, cash uint64) {
	start := len(s.text)
	b := append(s.text, head.text...)
	b = head.appendMember(head.appendMember(b, buyer), seller)
	b = append(append(b, byte(len(tradeID))), tradeID...)
	afterIdentity := uint32(len(b) - start)
	b = head.appendAsset(b, security)
	s.text = binary.AppendUvarint(binary.AppendUvarint(b, quantity), cash)
	s.rows = append(s.rows, spelt{start: start, end: len(s.text), identity: head.identity, afterIdentity: afterIdentity, form: rowForm{fromVenue: true}})
}

// Slice returns the rows from one up to another. They share the text, so nothing may be added to them.
func (s *Spelling) Slice(from, to int) *Spelling {
	return &Spelling{text: s.text, rows: s.rows[from:to]}
}

// Pick is Slice for any of the rows, which must rise.
func (s *Spelling) Pick(rows []int) *Spelling {
	if len(rows) == len(s.rows) {
		return s
	}
	picked := &Spelling{text: s.text, rows: make([]spelt, len(rows))}
	for i, row := range rows {
		picked.rows[i] = s.rows[row]
	}
	return picked
}

// IdentityHashes sets each of sums to the [Identity.Hash] of its row.
func (s *Spelling) IdentityHashes(sums []Hash) {
	hashes.Build(sums, nil, func(b []byte, i int) []byte {
		return append(b, s.text[s.rows[i].start:][s.rows[i].identity:s.rows[i].afterIdentity]...)
	})
}

// Seals returns the [Obligation.Seal] of each row, none of which may be FromVenue. It overwrites as many hashes of room.
func (s *Spelling) Seals(room []Hash) []Seal {
	hashes.Sum(room[:s.Len()], nil, func(i int) []byte { return s.text[s.rows[i].start:s.rows[i].end] })
	seals := make([]Seal, s.Len())
	for i := range seals {
		seals[i] = Seal(room[i][:])
	}
	return seals
}

// BundleLeaves sets each of leaves to the [Bundle.Leaf] of its row, under a seed. The rows must be FromVenue.
func (s *Spelling) BundleLeaves(leaves []Hash, seed [32]byte) {
	prefix := [1 + len(seed)]byte{} // The first byte is zero, as in every leaf.
	copy(prefix[1:], seed[:])
	hashes.Build(leaves, prefix[:], func(b []byte, i int) []byte { return append(b, s.text[s.rows[i].start:s.rows[i].end]...) })
}

// AnswerLeaves sets each of leaves to the [Leaf] of what [AppendAnswer] gives for its row. Answered is called in order, and returns a row's
// answer, which must not change during the call, and its salt, which counts only if the row is FromVenue.
func (s *Spelling) AnswerLeaves(leaves []Hash, answered func(row int) (*Answer, *Salt)) {
	var last *Answer
	var lastForm rowForm
	var spelling []byte // of the last answer, which most rows share
	hashes.Build(leaves, []byte{0}, func(b []byte, i int) []byte {
		row := &s.rows[i]
		answer, salt := answered(i)
		if answer != last || row.form != lastForm {
			last = answer
			lastForm = row.form
			spelling = answer.append(spelling[:0], row.form)
		}
		b = append(b, s.text[row.start:row.end]...)
		if row.form.fromVenue {
			b = append(b, salt[:]...)
		}
		return append(b, spelling...)
	})
}

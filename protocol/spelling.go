package protocol

import (
	"encoding/binary"
	"slices"

	"korvane.example/korvane/protocol/hashes"
)

// A Spelling has rows as they are signed and answered: the bytes of [Obligation.Append], without any salt, end to end.
// A row's identity, its leaf in a bundle and the leaf of its answer are all hashed from those bytes, so it is spelt out only once.
// Nothing in it has a pointer for each row. The zero value is empty.
type Spelling struct {
	text []byte
	rows []spelt
}

// A spelt row lies from start to end in the text. Its identity is a part of that.
type spelt struct {
	start, identity, afterIdentity, end uint32
	form                                rowForm
}

// A rowForm is what the leaf of an answer must know of its row, beside the row's bytes.
type rowForm struct{ fromVenue, oneSided, laterTerms bool }

func formOf(o *Obligation) rowForm {
	return rowForm{fromVenue: o.FromVenue(), oneSided: o.OneSided(), laterTerms: o.HasLaterTerms()}
}

// Grow makes room for so many more rows, which take so many bytes together.
func (s *Spelling) Grow(rows, bytes int) {
	s.rows = slices.Grow(s.rows, rows)
	s.text = slices.Grow(s.text, bytes)
}

// Len returns the number of rows.
func (s *Spelling) Len() int { return len(s.rows) }

// Add appends a row of any kind.
func (s *Spelling) Add(o *Obligation) {
	row := spelt{start: uint32(len(s.text)), form: formOf(o)}
	b := s.text
	if o.Cancel {
		b = append(b, cancelMark)
	}
	b = o.appendMarked(b)
	row.identity = uint32(len(b))
	b = o.Identity.Append(b)
	row.afterIdentity = uint32(len(b))
	s.text = o.appendSignatures(o.appendTerms(b))
	row.end = uint32(len(s.text))
	s.rows = append(s.rows, row)
}

// A PlainHead is how the identities of one venue and trade date begin.
type PlainHead []byte

// PlainHead returns the head for a listed venue.
func (n *Network) PlainHead(venue Venue, date Date) PlainHead {
	return (&Identity{TradeDate: date, Venue: n.VenueName(venue)}).appendHead(nil)
}

// AddPlain is Add for a venue's trade that has no optional term. None of its texts may be longer than [MaxName].
func (s *Spelling) AddPlain(head PlainHead, buyer, seller string, tradeID []byte, isin string, quantity, cash uint64) {
	start := uint32(len(s.text))
	b := append(s.text, head...)
	b = append(append(b, byte(len(buyer))), buyer...)
	b = append(append(b, byte(len(seller))), seller...)
	b = append(append(b, byte(len(tradeID))), tradeID...)
	afterIdentity := uint32(len(b))
	b = append(append(b, byte(len(isin))), isin...)
	s.text = binary.AppendUvarint(binary.AppendUvarint(b, quantity), cash)
	s.rows = append(s.rows, spelt{start: start, identity: start, afterIdentity: afterIdentity, end: uint32(len(s.text)), form: rowForm{fromVenue: true}})
}

// Slice returns the rows from one up to another. They share the text, so nothing may be added to them.
func (s *Spelling) Slice(from, to int) *Spelling {
	return &Spelling{text: s.text, rows: s.rows[from:to]}
}

// Pick is Slice for any of the rows.
func (s *Spelling) Pick(rows []int) *Spelling {
	picked := &Spelling{text: s.text, rows: make([]spelt, len(rows))}
	for i, row := range rows {
		picked.rows[i] = s.rows[row]
	}
	return picked
}

// IdentityHashes sets each of sums to the [Identity.Hash] of its row.
func (s *Spelling) IdentityHashes(sums []Hash) {
	hashes.Build(sums, nil, func(b []byte, i int) []byte { return append(b, s.text[s.rows[i].identity:s.rows[i].afterIdentity]...) })
}

// BundleLeaves sets each of leaves to the [Bundle.Leaf] of its row, under a seed. The rows must be FromVenue.
func (s *Spelling) BundleLeaves(leaves []Hash, seed [32]byte) {
	prefix := [1 + len(seed)]byte{} // The first byte is zero, as in every leaf.
	copy(prefix[1:], seed[:])
	hashes.Build(leaves, prefix[:], func(b []byte, i int) []byte { return append(b, s.text[s.rows[i].start:s.rows[i].end]...) })
}

// AnswerLeaves sets each of leaves to the [Leaf] of what [AppendAnswer] gives for its row. Answered returns a row's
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

package drafts

import "math"

// Marks tells a tally where its drafts are. It does not change.
type Marks struct {
	list []Mark
	// open says that more may come, after this height.
	open   bool
	height uint64
	// abandons says that the cut has come before five authorities had the last mark's draft.
	abandons bool
}

// Marks returns the marks as of the block with a height.
func (s *State) Marks(in Setting, height uint64) Marks {
	return Marks{list: s.marks, open: in.Open, height: height, abandons: in.Mends && !in.Open && s.unconfirmed()}
}

// Abandons reports whether a tally that is fitting the last mark's draft may have to stop.
func (m Marks) Abandons() bool { return m.abandons }

// Height returns that of the council's last block, or zero.
func (m Marks) Height() uint64 { return m.height }

// Len returns how many marks there are.
func (m Marks) Len() int { return len(m.list) }

// At returns one of them, counted from 0.
func (m Marks) At(index int) Mark { return m.list[index] }

// Horizon returns the last height whose obligations a tally may take, once it has passed so many marks.
func (m Marks) Horizon(passed int) uint64 {
	if passed < len(m.list) {
		return m.list[passed].Height
	}
	if m.open {
		return m.height
	}
	return math.MaxUint64
}

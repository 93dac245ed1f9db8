package netting

import (
	"slices"

	"korvane.example/korvane/internal/base/wire"
)

// A contested book of millions may take a minute or two to fit, and any member can make a cycle need three attempts.
// So from version 3, a cycle that has had one costly fit pays for no other. Each later attempt is a refit: it goes on from the last
// choice, whose search and exchanges are then not made again, unless new funds have made a fresh start the better one.

const (
	// A cycle has been costly once it has taken so many steps for each of Limits.Contested.
	costlyShare = 16
	// A refit has one part in thriftDivisor of the steps that accounts share, and of the search's steps and obligations.
	thriftDivisor = 16
)

// Costly reports whether a cycle that has taken so many steps goes on by refits.
func (b Book) Costly(steps uint64) bool {
	return b.small == nil && steps > costlyShare*uint64(b.tally.limits.Contested)
}

// A Choice has the positions that a fit has left out, in a bit for each obligation of its book. The zero value stands for none at all.
type Choice struct{ out bitmap }

// ChoiceOf returns that of one of the book's fits.
func (b Book) ChoiceOf(fit *Fit) Choice {
	out := newBitmap(b.tally.length)
	for _, short := range fit.Excluded {
		out.add(uint32(short.Index))
	}
	return Choice{out: out}
}

// Append appends the choice's encoding.
func (c Choice) Append(b []byte) []byte {
	return wire.AppendList(b, c.out, func(word uint64, b []byte) []byte { return wire.AppendUint(b, word) })
}

// ReadChoice undoes Append.
func ReadChoice(r *wire.Reader) Choice { return Choice{out: wire.List(r, 1, (*wire.Reader).Uint)} }

func (r *Request) refits() bool { return len(r.Last.out) > 0 }

// thrifty returns what a request has of some shared steps.
func (r *Request) thrifty(steps int64) int64 {
	if r.refits() {
		return steps / thriftDivisor
	}
	return steps
}

// peelForRefit is the peel of a refit. If that opens more than can be searched, it goes on from the last choice instead, unless that loses more.
func (f *fitting) peelForRefit(short []shortAccount) {
	last := *f
	last.standings = slices.Clone(f.standings)
	last.out = slices.Clone(f.out)
	last.aside = slices.Clone(f.aside)

	newPeeler(f).peel(short)
	if f.out.ranks(f.aside)[f.out.stripes()] <= f.mostSearched() {
		return
	}
	last.steps = f.steps + int64(f.size)
	last.mendLast()
	f.steps = last.steps
	if !f.valueOut().Less(last.valueOut()) {
		*f = last
	}
}

// mendLast leaves out what the last choice did, and peels the accounts that are short even so.
func (f *fitting) mendLast() {
	for word := range min(len(f.out), len(f.Last.out)) {
		f.out[word] |= f.Last.out[word]
	}
	newWaitingRoom(f).eachOut(func(*Obligation) bool { return true }, f.leaveOut)
	var short []shortAccount
	for section := range len(f.sections) - 1 {
		f.inOrder(section, nil, func(v *visit) {
			if f.standings[v.number].level.Negative() {
				short = append(short, shortAccount{name: v.name, number: v.number})
			}
		})
	}
	p := newPeeler(f)
	p.firm = link(f.length)
	p.peel(short)
}

// valueOut returns the cash of what is out, but not struck.
func (f *fitting) valueOut() (value Sum) {
	var parts [countingParts]struct {
		Sum
		_ [48]byte // Each has a line of the cache.
	}
	all := *f
	all.aside = f.struck
	all.eachOpened(func(part int, _ uint32, o *Obligation) { parts[part].Sum = parts[part].Plus(o.Cash) })
	for _, part := range &parts {
		value = value.Add(part.Sum)
	}
	return value
}

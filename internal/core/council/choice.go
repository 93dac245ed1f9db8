package council

import (
	"math"
	"slices"

	"korvane.example/korvane/internal/base/parallel"
	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/core/netting"
	"korvane.example/korvane/internal/core/netting/search"
	"korvane.example/korvane/protocol"
)

// A Chooser says what an attempt excludes from a book. A node searches for that. An audit takes it from the
// history and checks it, so it needs no search but that of version 1, whose history has no choices.
type Chooser interface {
	Choose(netting.Book, netting.Request) netting.Fit
}

// choose searches, unless the cycle's choices are recorded and there is a chooser.
func (c *Council) choose(chooser Chooser, book netting.Book, request netting.Request) (fit netting.Fit) {
	if !c.rules.RecordsChoices() {
		return book.Fit(request)
	}
	if chooser != nil {
		fit = chooser.Choose(book, request)
	} else {
		fit = book.Fit(request)
	}
	c.chosen = append(c.chosen, fit)
	return fit
}

// Choice implements machine.Choosing. An attempt that tries every obligation, for want of a balance check, chooses nothing.
// One that sweeps may choose several times, and its choices then follow each other.
func (c *Council) Choice() []byte {
	if c.chosen == nil {
		return c.draftRecord
	}
	appendChoice := AppendChoice
	if c.rules.RecordsBriefChoices() && c.rules.Exclusion != protocol.ExcludeMember {
		appendChoice = AppendBriefChoice
	}
	var b []byte
	for i := range c.chosen {
		b = appendChoice(b, &c.chosen[i])
	}
	return b
}

// AppendChoice appends all of a fit on which the council acts, except its legs and the value that it loses, which follow from the rest.
func AppendChoice(b []byte, fit *netting.Fit) []byte {
	// The ledgers' receipts wait while it is recorded, so it is encoded in parts, side by side.
	return finishChoice(wire.AppendUint(b, len(fit.Excluded)), fit, encodeInParts(len(fit.Excluded), func(b []byte, index int) []byte {
		short := &fit.Excluded[index]
		b = wire.AppendUint(wire.AppendUint(b, gapBefore(fit.Excluded, index)), short.Account.Member())
		return wire.AppendInt(wire.AppendUint(b, short.Account.Asset()), short.ShortfallAmount)
	}))
}

// briefMark begins a brief choice, in place of a count that no book can have.
const briefMark = 1 << 32

// AppendBriefChoice is AppendChoice for the rule that excludes single obligations. It has a [Blame] in place of each account and amount.
func AppendBriefChoice(b []byte, fit *netting.Fit) []byte {
	const partLength, usualSize = 1 << 16, 3
	parts := make([][]byte, len(fit.Excluded)/partLength+1)
	parallel.Stretches(len(fit.Excluded), partLength, func(start, end int) {
		part := make([]byte, 0, usualSize*(end-start))
		for i := start; i < end; i++ {
			blame := BlameOf(&fit.Excluded[i])
			part = append(wire.AppendUint(part, uint64(gapBefore(fit.Excluded, i))<<partyBits|uint64(blame.Party)), blame.Check)
		}
		parts[start/partLength] = part
	})
	return finishChoice(wire.AppendUint(wire.AppendUint(b, uint64(briefMark)), len(fit.Excluded)), fit, parts)
}

func gapBefore(shortfalls []netting.Shortfall, index int) int {
	if index == 0 {
		return shortfalls[0].Index
	}
	return shortfalls[index].Index - shortfalls[index-1].Index - 1
}

func finishChoice(head []byte, fit *netting.Fit, exclusions [][]byte) []byte {
	b := protocol.AppendAccounts(nil, fit.Wanting)
	b = wire.AppendList(b, fit.Spenders, func(m protocol.Member, b []byte) []byte { return wire.AppendUint(b, m) })
	b = fit.LeastLost.Append(wire.AppendInt(b, fit.Steps))
	b = wire.AppendBool(wire.AppendBool(wire.AppendBool(b, fit.Reordered), fit.Unsearched), fit.Mended)
	return parallel.Concat(slices.Concat([][]byte{head}, exclusions, [][]byte{b}))
}

// A Blame says which party to an excluded obligation was short, or is zero. What it lacked follows from
// the funds and the other exclusions. Check lets whoever works that out see that the nodes found the same.
type Blame struct {
	Party protocol.Party
	Check byte
}

const (
	partyBits    = 2
	checkModulus = 251
)

// BlameOf returns the blame for a shortfall of the rule that excludes single obligations.
func BlameOf(short *netting.Shortfall) Blame {
	b := Blame{Party: protocol.SellerParty, Check: byte((uint64(short.Account) + uint64(short.ShortfallAmount)) % checkModulus)}
	if short.ShortfallAmount == 0 {
		b.Party = 0
	} else if short.Account.Asset() == protocol.Cash {
		b.Party = protocol.BuyerParty
	}
	return b
}

// A RecordedFit is a choice as the history has it. If that is brief, each exclusion has only its Index, and one of the Blames.
type RecordedFit struct {
	netting.Fit
	Blames []Blame
}

// ReadChoice undoes AppendChoice and AppendBriefChoice.
func ReadChoice(r *wire.Reader) (fit RecordedFit) {
	next := 0
	if ahead := *r; ahead.Uint() == briefMark {
		*r = ahead
		fit.Excluded = wire.List(r, 2, func(r *wire.Reader) netting.Shortfall {
			step := r.UpTo(math.MaxUint32 << partyBits)
			fit.Blames = append(fit.Blames, Blame{Party: protocol.Party(step % (1 << partyBits)), Check: r.Byte()})
			next += int(step>>partyBits) + 1
			return netting.Shortfall{Index: next - 1}
		})
	} else {
		fit.Excluded = wire.List(r, 4, func(r *wire.Reader) (short netting.Shortfall) {
			short.Index = next + int(r.Uint32())
			next = short.Index + 1
			member := protocol.Member(r.Uint32())
			short.Account = protocol.AccountOf(member, protocol.Asset(r.Uint32()))
			short.ShortfallAmount = r.Int()
			return short
		})
	}
	fit.Wanting = protocol.ReadAccounts(r)
	fit.Spenders = wire.List(r, 1, func(r *wire.Reader) protocol.Member { return protocol.Member(r.Uint32()) })
	fit.Steps = r.Int()
	fit.LeastLost = search.ReadSum(r)
	fit.Reordered = r.Bool()
	fit.Unsearched = r.Bool()
	fit.Mended = r.Bool()
	return fit
}

package council

import (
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
		return c.drafts.record
	}
	var b []byte
	for i := range c.chosen {
		b = AppendChoice(b, &c.chosen[i])
	}
	return b
}

// AppendChoice appends all of a fit on which the council acts, except its legs and the value that it loses, which follow from the rest.
func AppendChoice(b []byte, fit *netting.Fit) []byte {
	// The ledgers' receipts wait while it is recorded, so it is encoded in parts, side by side.
	parts := append([][]byte{wire.AppendUint(b, len(fit.Excluded))}, encodeInParts(len(fit.Excluded), func(b []byte, index int) []byte {
		short, next := &fit.Excluded[index], 0
		if index > 0 {
			next = fit.Excluded[index-1].Index + 1
		}
		b = wire.AppendUint(wire.AppendUint(b, short.Index-next), short.Account.Member())
		return wire.AppendInt(wire.AppendUint(b, short.Account.Asset()), short.ShortfallAmount)
	})...)
	b = protocol.AppendAccounts(nil, fit.Wanting)
	b = wire.AppendList(b, fit.Spenders, func(m protocol.Member, b []byte) []byte { return wire.AppendUint(b, m) })
	b = fit.LeastLost.Append(wire.AppendInt(b, fit.Steps))
	b = wire.AppendBool(wire.AppendBool(wire.AppendBool(b, fit.Reordered), fit.Unsearched), fit.Mended)
	return parallel.Concat(append(parts, b))
}

// ReadChoice undoes AppendChoice.
func ReadChoice(r *wire.Reader) (fit netting.Fit) {
	next := 0
	fit.Excluded = wire.List(r, 4, func(r *wire.Reader) (short netting.Shortfall) {
		short.Index = next + int(r.Uint32())
		next = short.Index + 1
		member := protocol.Member(r.Uint32())
		short.Account = protocol.AccountOf(member, protocol.Asset(r.Uint32()))
		short.ShortfallAmount = r.Int()
		return short
	})
	fit.Wanting = protocol.ReadAccounts(r)
	fit.Spenders = wire.List(r, 1, func(r *wire.Reader) protocol.Member { return protocol.Member(r.Uint32()) })
	fit.Steps = r.Int()
	fit.LeastLost = search.ReadSum(r)
	fit.Reordered = r.Bool()
	fit.Unsearched = r.Bool()
	fit.Mended = r.Bool()
	return fit
}

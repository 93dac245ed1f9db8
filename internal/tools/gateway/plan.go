package gateway

import (
	"context"
	"math/bits"
	"strings"
	"unicode"

	gw "korvane.example/korvane/api/korvane/gateway/v1"
	"korvane.example/korvane/internal/tools/gateway/store"
	"korvane.example/korvane/protocol"
)

// A plan is all that differs between the kinds of instruction. References, daily sums, approvals, retries and the log are common to them.
type plan struct {
	// worth counts against the daily sums. With approval, a second person must approve it whatever it is worth.
	worth    store.Sums
	approval bool
	// These become the entry's.
	hold, markable bool
	// basis, unless it is nil, is asked once, before the instruction is recorded. Every try then finds the answer in its entry.
	basis func(context.Context) (uint64, error)
	// amend, unless it is nil, changes the instruction that amends names, if that has not been sent.
	amends string
	amend  func(*store.Entry)
	// sets names what a change makes of which trade, and undoneBy the opposite.
	sets, undoneBy string

	// It is carried out either by signing and submitting the row, together with others, or by calling send, which must be safe to repeat.
	row  *protocol.Obligation
	send sender
	// bar is needed by every kind that can await approval or be withheld.
	bar barrier
}

type sender func(context.Context, *store.Entry) *gw.Result

// A barrier has the network keep a stopped instruction from ever taking effect, and then returns nil. If it cannot, it returns the instruction's result.
type barrier func(context.Context, *store.Entry) (*gw.Result, error)

// plan reads an instruction. It asks nobody, and changes nothing.
func (g *Gateway) plan(in *gw.Instruction) (p plan, _ error) {
	f, reference := g.form(), in.Reference
	f.require(reference != "" && len(reference) <= protocol.MaxName && reference == strings.TrimSpace(reference) && !strings.ContainsFunc(reference, misleads),
		"reference", "must be 1 to 64 bytes of plain text, with no space at either end")
	f.require(in.GetTrade() != nil || !g.isVenue(), "A venue's instruction", "must be a trade")
	switch kind := in.Kind.(type) {
	case *gw.Instruction_Side:
		p = g.planSide(f, reference, kind.Side)
	case *gw.Instruction_Trade:
		p = g.planTrade(f, reference, kind.Trade)
	case *gw.Instruction_Hold:
		p = g.planHold(f, kind.Hold, true)
	case *gw.Instruction_Release:
		p = g.planHold(f, kind.Release, false)
	case *gw.Instruction_Urgent:
		p = g.planChange(g.target(f, kind.Urgent), urgentMark, true)
	case *gw.Instruction_NotUrgent:
		p = g.planChange(g.target(f, kind.NotUrgent), urgentMark, false)
	case *gw.Instruction_Cancel:
		p = g.planCancel(f, kind.Cancel)
	case *gw.Instruction_CancelClose:
		p = g.planCancelClose(f, kind.CancelClose)
	case *gw.Instruction_Mandate:
		p = g.planMandate(f, kind.Mandate)
	case *gw.Instruction_RevokeMandate:
		p = g.planRevocation(f, kind.RevokeMandate)
	case *gw.Instruction_Transfer:
		p = g.planTransfer(f, reference, kind.Transfer)
	case *gw.Instruction_Margin:
		p = g.planReservation(f, reference, protocol.Margin, kind.Margin)
	case *gw.Instruction_Guarantee:
		p = g.planReservation(f, reference, protocol.Guarantee, kind.Guarantee)
	case *gw.Instruction_Draw:
		p = g.planReservation(f, reference, protocol.Draw, kind.Draw)
	case *gw.Instruction_ReleaseReservation:
		p = g.planReservation(f, reference, protocol.Release, kind.ReleaseReservation)
	default:
		f.require(false, "An instruction", "must have a kind, such as side")
	}
	return p, f.err
}

// misleads includes the characters that would have an approver read the amount after them backwards.
func misleads(r rune) bool { return unicode.IsControl(r) || unicode.Is(unicode.Bidi_Control, r) }

// worth returns what an amount of an asset counts for.
func (f *form) worth(asset string, amount uint64) store.Sums {
	if asset == protocol.CashName {
		return store.Sums{Cash: amount}
	}
	over, face := bits.Mul64(amount, f.FaceValue(asset))
	if over != 0 {
		face = protocol.NoLimit
	}
	return store.Sums{Face: face}
}

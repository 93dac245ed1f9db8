package gateway

import (
	"cmp"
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
	// atLedger says that the recovery of a ledger can lose it, as well as that of the council.
	atLedger bool

	// It has a row, which is signed and submitted together with others,
	row *protocol.Obligation
	// or a target, which it cancels or whose mark it turns on or off,
	target  *target
	cancels bool
	mark    mark
	on      bool
	// or it is carried out by send, which must be safe to repeat.
	send sender
	// resend, unless it is nil, takes the place of send in every call but the one that has recorded the instruction.
	resend sender
	// mandate has the terms of a mandate or a revocation.
	mandate *protocol.Mandate

	// read, unless it is nil, signs nothing. It returns the result that the network has for the instruction, or nil.
	// The sweep after a recovery needs it of every kind that has send and no mandate.
	read sender
	// bar returns the result of one that is stopped, and has no row. It is needed by every kind that can await approval.
	bar sender
}

type sender func(context.Context, *store.Entry) *gw.Result

// plan reads an instruction. It asks nobody, and changes nothing.
func (g *Gateway) plan(in *gw.Instruction) (p plan, _ error) {
	f, reference := g.form(), in.Reference
	f.require(reference != "" && len(reference) <= protocol.MaxName && reference == strings.TrimSpace(reference) && !strings.ContainsFunc(reference, misleads),
		"reference", "must be 1 to 64 bytes of plain text, with no space at either end")
	if _, member := f.Member(g.firm.Name()); !member && !g.isVenue() {
		f.check(protocol.UnknownMember) // The firm's own admission is yet to be learnt of.
	}
	f.require(in.GetTrade() != nil || cmp.Or(in.GetCancel(), in.GetHold(), in.GetRelease()) != nil || !g.isVenue(),
		"A venue's instruction", "must be a trade, or cancel, hold or release one that is not saved")
	switch kind := in.Kind.(type) {
	case *gw.Instruction_Side:
		p = g.planSide(f, reference, kind.Side)
	case *gw.Instruction_Trade:
		p = g.planTrade(f, reference, kind.Trade)
	case *gw.Instruction_Hold:
		p = g.planChange(f, kind.Hold, holdMark, true)
	case *gw.Instruction_Release:
		p = g.planChange(f, kind.Release, holdMark, false)
	case *gw.Instruction_Urgent:
		p = g.planChange(f, kind.Urgent, urgentMark, true)
	case *gw.Instruction_NotUrgent:
		p = g.planChange(f, kind.NotUrgent, urgentMark, false)
	case *gw.Instruction_Cancel:
		p = g.planCancel(f, kind.Cancel)
	case *gw.Instruction_GiveUpClose:
		p = g.planGivingUp(f, kind.GiveUpClose)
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
	if _, listed := f.Asset(asset); over != 0 || !listed {
		face = protocol.NoLimit
	}
	return store.Sums{Face: face}
}

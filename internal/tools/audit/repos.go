package audit

import (
	"errors"
	"slices"

	"korvane.example/korvane/internal/core/council/outcome"
	"korvane.example/korvane/internal/core/intake"
	"korvane.example/korvane/protocol"
)

// legsOf returns the two obligations of a repo, by the audit's own reading of its terms.
func legsOf(open trade, signed *protocol.Terms) []trade {
	open.quantity = int64(signed.Quantity)
	open.cash = int64(signed.Cash)
	open.timing = protocol.Timing{SettlementDate: signed.SettlementDate, LastDay: signed.LastDay, MayHold: open.timing.MayHold, Kind: protocol.RepoOpen}
	return []trade{open, {
		buyer: open.seller, seller: open.buyer, security: open.security, quantity: open.quantity, cash: int64(signed.CloseCash),
		timing: protocol.Timing{SettlementDate: signed.CloseDate, LastDay: signed.CloseLastDay, CloseTime: signed.CloseTime, Kind: protocol.RepoClose},
	}}
}

// struckParts returns how many of a trade's obligations, from the first, a cancellation names. Only that of a close names both legs of a repo.
func struckParts(cancellation *protocol.Obligation) int {
	if cancellation.Kind == protocol.RepoClose {
		return 2
	}
	return max(1, int(cancellation.Shape))
}

func (d *due) closes() bool { return d.timing.Kind == protocol.RepoClose }

// A repoBook holds one cycle's closes to their opens. It is shown every open obligation, in the order of their Refs.
type repoBook struct {
	latest, rules *protocol.Network
	cycle         uint64
	// close is the position after the last open, which the cycle has left with this status.
	close intake.Ref
	open  outcome.Status
}

// followsCancellation reports whether an obligation is the close of an open that the cycle has rejected as cancelled.
func (b *repoBook) followsCancellation(d *due) bool {
	return d.ref == b.close && b.open.Reason == protocol.Cancelled
}

// take checks how an obligation stands after the cycle. An error completes a sentence about it.
func (b *repoBook) take(d *due, status outcome.Status) error {
	isOpen := d.timing.Kind == protocol.RepoOpen
	if isOpen {
		b.close = intake.PartRef(d.ref, 1)
		b.open = status
	}
	switch {
	case status.Reason == protocol.RepoEnded && (!isOpen && !d.closes() || !b.named(d)):
		return errors.New("is ended by a motion that does not name it")
	case d.closes():
		return b.takeClose(d, status)
	case status.Paused() && status.Reason != protocol.NotASettlementDay, status.Reason == protocol.OpenRejected:
		return errors.New("is treated as the close of a repo, and is none")
	}
	return nil
}

func (b *repoBook) takeClose(d *due, status outcome.Status) error {
	awaits := d.ref == b.close
	unopened := awaits && b.open.State == outcome.Rejected
	failed := status.Reason == protocol.Shortfall || status.Reason == protocol.NettingBudget
	tried := !d.deferred && (failed || status.State == outcome.Settled || status.State == outcome.Carried && !status.Paused())
	barred := b.rules.Bars(d.buyer, d.seller, d.security) != protocol.OK
	switch reason := status.Reason; {
	case unopened && status.State != outcome.Rejected:
		return errors.New("stays due, though its open is rejected")
	case awaits && (tried || status.Final() && !unopened):
		return errors.New("is tried or ended before its open has settled")
	case barred && tried:
		return errors.New("is tried during a suspension or a delisting")
	case status.State == outcome.Rejected && !failed && !unopened && reason != protocol.Cancelled && reason != protocol.RepoEnded:
		return errors.New("is rejected untried, though its open has settled")
	case !status.Paused() || d.deferred || awaits || reason == protocol.NotASettlementDay:
	case reason == protocol.AwaitsOpen || !barred && b.latest.Since <= b.cycle:
		return errors.New("is not tried, though its open has settled and nothing bars it")
	}
	return nil
}

// named reports whether a motion that came after the cycle's cut ends a repo.
func (b *repoBook) named(d *due) bool {
	net := b.latest
	return slices.ContainsFunc(net.Amendments()[b.rules.ConfigVersion:], func(a protocol.Amendment) bool {
		return slices.ContainsFunc(a.Motion.Changes, func(change protocol.Change) bool {
			c, ends := change.(protocol.EndRepos)
			return ends && c.Names(net.MemberName(d.buyer), net.MemberName(d.seller), net.AssetName(d.security), uint64(d.quantity), d.ref.Cycle)
		})
	})
}

package recovery

import (
	"context"
	"fmt"
	"slices"
	"time"

	"korvane.example/korvane/internal/storage/auditlog"
	"korvane.example/korvane/protocol"
)

// Check works a recovery out again from a history, and fails unless that gives this very plan. Whoever signs must do so,
// since no node can: a planner could otherwise hide a gap, break a lock, or have a commit decided again as an abort.
// A plan that begins at closing states passes only if this audit, or one of the signer's own earlier ones, has checked them.
func (p *Plan) Check(ctx context.Context, net *protocol.Network, history string, signed []protocol.Mark, confirm Confirm, results ...Results) error {
	r := p.Recovery()
	q := Request{Network: net, History: history, Seats: p.Transition.Seats(), Signed: signed, Confirm: confirm, Lapses: time.UnixMilli(p.Lapses), admitted: r.Signed, from: &r.From}
	for _, own := range results {
		q.Results = own
	}
	var again *Plan
	var err error
	if p.OfLedger() && answered(p.exchanges) == r.Taken[r.Group] && !hasAllParts(net, history) {
		again, err = draftAlone(ctx, q, p.exchanges)
	} else {
		again, err = Draft(ctx, q)
	}
	if err != nil {
		return err
	}
	if p.OfLedger() {
		again.Recovery().Earlier = r.Earlier // The nodes check that.
	}
	again.Recovery().Consent = r.Consent
	if net.DecreeDigest(again.Decree) != net.DecreeDigest(p.Decree) {
		return fmt.Errorf("the plan does not follow from %s: do not sign it, and plan again", history)
	}
	return nil
}

func hasAllParts(net *protocol.Network, history string) bool {
	return !slices.ContainsFunc(protocol.Groups[:], func(g protocol.Group) bool {
		_, err := source{dir: history}.log(auditlog.Names(net, g)[0])
		return err != nil
	})
}

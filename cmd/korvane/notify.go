package main

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"korvane.example/korvane/client"
	"korvane.example/korvane/protocol"
)

// noticePatience bounds the wait for a ledger where the exit code does not depend on it.
const noticePatience = 5 * time.Second

// completesRevocation reports whether the next cut revokes an issuer's key, of which its ledger must then be told.
func completesRevocation(d client.MotionStatus) bool {
	return len(d.Approvers) >= protocol.Council.Quorum() && slices.ContainsFunc(protocol.Ledgers[:], func(g protocol.Group) bool { return revokes(d.Motion, g) })
}

func revokes(m protocol.Motion, ledger protocol.Group) bool {
	return slices.Contains(m.Changes, protocol.Change(protocol.RevokeIssuerKey{Ledger: ledger}))
}

// notify brings an enacted motion to the ledgers that it restricts, since they may not hear the council.
func (v *voter) notify(m protocol.Motion) (unheard error) {
	for _, ledger := range protocol.Ledgers {
		if !v.connections.Network().TakesNotices() || !m.Restricts(ledger) {
			continue
		}
		patience := v.timeout
		if !revokes(m, ledger) {
			patience = min(patience, noticePatience)
		}
		ctx, cancel := context.WithTimeout(v.cmd.Context(), patience)
		err := v.connections.Refresh(ctx)
		for err == nil && !v.connections.Network().Enacted(v.connections.Network().MotionDigest(m)) { // Its seal takes a moment more.
			time.Sleep(20 * time.Millisecond)
			err = cmp.Or(v.connections.Refresh(ctx), ctx.Err())
		}
		if err == nil {
			err = v.connections.Notify(ctx, ledger)
		}
		cancel()
		if err == nil {
			continue
		}
		// The cause is only text, or it would choose the exit code.
		err = fmt.Errorf("%s may not have heard of the motion, and goes on as before until it has: stop its replicas if they run, or repeat 'korvane motion show' (%v)", ledger, err)
		if revokes(m, ledger) {
			unheard = exitError{error: err, code: exitNoAnswer}
		} else {
			v.cmd.PrintErrf("%s: %v\n", v.cmd.CommandPath(), err)
		}
	}
	return unheard
}

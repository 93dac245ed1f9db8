package heads

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"korvane.example/korvane/protocol"
)

// A council that has started on backups cannot tell that from a restart, until a ledger gives it the heads that it left there.
// So an authority confirms nothing to members until a quorum of one ledger has answered it in this run, or enough peers say that
// they have been answered. It then goes on without the ledgers for as long as it runs.
//
// A ledger does not wait like this. Its only keeper is the council, and it must be able to serve beside a lost one and dismiss it.

// ErrUnchecked means that the council has started, and has yet to hear from a ledger.
var ErrUnchecked = errors.New("the council has not heard from a ledger since it started")

// startCheck is the guard's state for that.
type startCheck struct {
	passed chan struct{} // closed once this node may confirm
	// These say which peers have asked whether it may, and which have said in this run that they may.
	askedBy, passedAt [protocol.Authorities]atomic.Bool
	waitLogged        bool
}

// StartChecked reports whether this node knows that its group has not started on old disks. It is always true of a ledger's replica.
func (g *Guard) StartChecked() bool {
	select {
	case <-g.passed:
		return true
	default:
		return g.group.IsLedger()
	}
}

// awaitStartCheck waits only for the moments that a start takes when the ledgers are there.
func (g *Guard) awaitStartCheck(ctx context.Context) error {
	if g.StartChecked() {
		return nil
	}
	select {
	case <-g.passed:
		return nil
	case <-time.After(coverPatience):
		return ErrUnchecked
	case <-ctx.Done():
		return ctx.Err()
	}
}

// checkStart follows a review. One of the peers that it believes is honest, so a council that has all started again cannot pass itself.
func (g *Guard) checkStart() {
	undecided := slices.ContainsFunc(g.wants, func(w *want) bool { return w.binding && w.Kind == Block })
	if g.StartChecked() || undecided || g.lack.Load() != nil {
		return
	}
	peers := 0
	for i := range g.passedAt {
		if g.passedAt[i].Load() {
			peers++
		}
	}
	if peers > g.group.Faults() || g.anyQuorum(hasAnswered) {
		close(g.passed)
		if g.waitLogged {
			g.Log.Info("this authority confirms members' writes again")
		}
	} else if !g.waitLogged && !g.awaited.IsZero() && time.Since(g.awaited) >= answerPatience {
		g.waitLogged = true
		g.Log.Warn("this authority confirms nothing to members until three replicas of one ledger have answered it, since it may have started on an old disk")
	}
}

// shareStartCheck asks the peers whether they have passed, or tells those that have asked.
func (g *Guard) shareStartCheck() {
	if g.group.IsLedger() {
		return
	}
	for i := range protocol.Authorities {
		switch peer := g.group.Node(i); {
		case peer == g.Self:
		case !g.StartChecked():
			if !g.passedAt[i].Load() && g.Links.Alive(int(peer)) {
				g.send(peer, msgAskStart, nil)
			}
		case !g.awaited.IsZero() && g.lack.Load() == nil && g.askedBy[i].Swap(false): // It has caught up with its group by then.
			g.send(peer, msgStartChecked, nil)
		}
	}
}

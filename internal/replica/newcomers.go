package replica

import (
	"context"
	"slices"
	"sync/atomic"

	"korvane.example/korvane/internal/base/idle"
	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/protocol"
)

// A newcomer begins on an empty disk, so its group's next handover waits until it has caught up. An authority
// remembers having seen that, or a newcomer that was merely down would hold up a handover months later.

// arrivalsFile has the arrivals.
const arrivalsFile = "arrivals"

// arrivals has, by group, the last epoch whose newcomer this authority has seen caught up.
type arrivals [len(protocol.Groups)]atomic.Uint32

// newcomer returns the seat of a group that last changed hands, and when, unless its holder has been seen caught up. A recovery's nodes begin with the history.
func (r *Registrar) newcomer(g protocol.Group) (seat protocol.NodeID, since uint32, due bool) {
	roster := r.Net().Roster()
	for i := range g.Size() {
		if id := g.Node(i); roster.Since(id) > since {
			seat = id
			since = roster.Since(id)
		}
	}
	return seat, since, since > max(roster.Recovered(g), r.arrivals[g].Load())
}

// awaitsNewcomer reports whether a group's next handover must wait. A newcomer that never comes can hold up neither a recovery, nor
// any handover once its own replacement is enacted, since those come in order.
func (r *Registrar) awaitsNewcomer(ctx context.Context, g protocol.Group) bool {
	seat, since, due := r.newcomer(g)
	if !due || r.givenUp(seat) || r.Lost != nil && slices.ContainsFunc(protocol.Groups[:], r.Lost) {
		return false
	}
	if seat == r.ID {
		return !r.Ready()
	}
	posted, _ := r.announcements.askBriefly(ctx, seat) // watchNewcomers has the patience for a distant one.
	return posted.deciding < since
}

// givenUp reports whether the last amendment that names a seat gives it to other keys than it has.
func (r *Registrar) givenUp(seat protocol.NodeID) (replaced bool) {
	seated := false
	for _, a := range r.Net().Amendments() {
		for _, change := range a.Motion.Changes {
			if c, ok := change.(protocol.ReplaceNode); ok && c.Node == seat {
				replaced = seated
				seated = seated || c.Info.VoteKey == r.Net().Node(seat).VoteKey
			}
		}
	}
	return replaced
}

// watchNewcomers has an authority note each newcomer that has caught up.
func (r *Registrar) watchNewcomers(ctx context.Context) error {
	if r.Group != protocol.Council || r.consensusLog == nil {
		return nil
	}
	saved, err := r.Folder.Load(arrivalsFile)
	for g, kept := 0, wire.NewReader(saved); g < len(r.arrivals); g++ {
		r.arrivals[g].Store(kept.Uint32())
	}
	for err == nil && idle.Beat(ctx, idle.RestPeriod) == nil {
		var encoded []byte
		changed := false
		for _, g := range protocol.Groups {
			if seat, since, due := r.newcomer(g); due && seat != r.ID && r.Links.Alive(int(seat)) && r.announcements.ask(ctx, seat).deciding >= since {
				r.arrivals[g].Store(since)
				changed = true
			}
			encoded = wire.AppendUint(encoded, r.arrivals[g].Load())
		}
		if changed {
			err = r.Folder.Save(arrivalsFile, encoded)
		}
	}
	return err
}

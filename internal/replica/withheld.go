package replica

import (
	"sync"
	"time"

	"korvane.example/korvane/protocol"
)

// A peer withholds its signatures if its link has been up for so many of this node's instructions or receipts, and so long, with no share from it.
const (
	withheldSlots = 6
	withheldTime  = 20 * time.Second
)

// shareWatch sees which peers sign what their group announces. It follows one stream, since every cycle is in each.
type shareWatch struct {
	mu     sync.Mutex
	own    protocol.Slot // the latest
	bySeat [protocol.Nodes]struct {
		// last is verified only when somebody asks, since a quorum usually needs no more.
		last protocol.Attestation
		// Its link has been up at each announcement since this one.
		linkedFrom uint64
		linkedAt   time.Time
		heardAt    time.Time
	}
}

func (w *shareWatch) heard(from protocol.NodeID, share protocol.Attestation) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if streamOf(share.Claim.Slot) == streamOf(w.own) && w.recent(share.Claim.Number) {
		w.bySeat[from].last = share
		w.bySeat[from].heardAt = time.Now()
	}
}

func (w *shareWatch) recent(number uint64) bool {
	return number <= w.own.Number+window && number+withheldSlots > w.own.Number
}

func (w *shareWatch) announced(slot protocol.Slot, linked func(protocol.NodeID) bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.own != (protocol.Slot{}) && streamOf(slot) != streamOf(w.own) {
		return
	}
	w.own = slot
	for id := range w.bySeat {
		if seat := &w.bySeat[id]; seat.linkedAt.IsZero() || !linked(protocol.NodeID(id)) {
			seat.linkedFrom = slot.Number
			seat.linkedAt = time.Now()
		}
	}
}

func (w *shareWatch) withholders(good func(protocol.Attestation) bool) (seats []protocol.NodeID) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for id := range w.bySeat {
		seat := &w.bySeat[id]
		if w.recent(seat.linkedFrom) || time.Since(seat.linkedAt) < withheldTime {
			continue
		}
		lately := w.recent(seat.last.Claim.Number) || time.Since(seat.heardAt) < withheldTime
		if !lately || len(seat.last.Shares) == 0 || !good(seat.last) {
			seat.last = protocol.Attestation{} // A bad one is not verified twice.
			seats = append(seats, protocol.NodeID(id))
		}
	}
	return seats
}

func (at *Attester) linkedPeer(id protocol.NodeID) bool {
	return id.Group() == at.Group && id != at.ID && at.Ready() && at.Links.Alive(int(id))
}

func (at *Attester) goodShare(share protocol.Attestation) bool {
	return at.Net().VerifyShares(share) == nil
}

// Withholders lists the peers that are linked to this node, and have long sent it no signature.
func (at *Attester) Withholders() []protocol.NodeID { return at.shares.withholders(at.goodShare) }

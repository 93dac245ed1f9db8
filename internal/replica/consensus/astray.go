package consensus

import (
	"bytes"
	"time"
)

// A peer that has shown a block of another history, or has signed one, is astray, and is not heeded. But it may have got its disk
// back since it signed, and a node that is left on the fork shows that signature for ever. So it is asked for a block to compare.

// allegiance is what is known of a peer's history, since the peer last started.
type allegiance struct {
	astrayAt   uint64 // Unless zero, a height at which its block may differ from this node's.
	agrees     bool   // It has cleared itself, so only what it shows counts against it, and not what it once signed.
	comparison *fetch // The open call for its block.
	comparedAt time.Time
	ancestry   *inquiry    // See ancestry.go.
	print      fingerprint // The answer to that.
}

func (a *allegiance) astray() bool { return a.astrayAt != 0 }

// suspect reports whether the peer was heeded until now.
func (a *allegiance) suspect(height uint64) bool {
	if a.astray() {
		return false
	}
	a.astrayAt = height
	a.agrees = false
	return true
}

// forgive heeds a peer again, but not what it sent while it was astray.
func (p *peer) forgive(agrees bool) {
	if p.astray() {
		p.held = nil
		p.heldWeight = 0
	}
	if p.comparison != nil {
		p.comparison.cancel()
	}
	p.allegiance = allegiance{agrees: agrees, comparedAt: p.comparedAt}
}

// compareHistories asks each peer that is astray, now and then, for the last block that both should have.
func (d *driver) compareHistories() {
	for i := range d.known {
		p := &d.known[i]
		if !p.astray() || p.comparison != nil || time.Since(p.comparedAt) < distrustFor || !d.heard(i) {
			continue
		}
		if height := min(d.top(), p.status.Height); height >= max(p.astrayAt, p.status.Base) {
			p.comparedAt = time.Now()
			p.comparison = d.call(i, kindRequest, height)
		}
	}
}

// onComparison reports whether the answer was to such a call.
func (d *driver) onComparison(a answer) bool {
	p := &d.known[a.Peer]
	if p.comparison != a.fetch {
		return false
	}
	p.comparison = nil
	if own, err := d.Hash(a.from); err == nil && len(a.blocks) > 0 && bytes.Equal(own[:], a.blocks[0].commit.BlockID.Hash) {
		p.forgive(true)
	}
	return true
}

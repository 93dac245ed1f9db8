package heads

import (
	"slices"

	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/protocol"
)

// keepOwn has the latest heads saved beside the other groups' deposits, so that this disk alone shows how much of it a quorum signed.
func (g *Guard) keepOwn() {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.deposits[g.Self] = g.bundle
	signal(g.unsaved)
}

// Held returns the heads of a group that this node holds. They are not verified.
func (g *Guard) Held(of protocol.Group) (held []protocol.KeptHead) {
	g.mu.Lock()
	defer g.mu.Unlock()
	for i := range of.Size() {
		if p, err := wire.Parse(g.deposits[of.Node(i)], readParcel); err == nil {
			held = slices.Concat(held, p.heads)
		}
	}
	return held
}

package heads

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/protocol"
)

// A head stops any node that lacks it, so a group that may be a fork signs none. It still stamps counterfoils. One of those stops
// only a node that stamped it, and whose disk is from before that. So members and keepers can be given them at any time.

// A parcel is what a deposit or a peer's reply holds. Without counterfoils it is in the format of version 2.
type parcel struct {
	heads []head
	foils []protocol.Counterfoil
}

func (p parcel) encode() []byte {
	if len(p.foils) == 0 {
		return appendHeads(nil, p.heads)
	}
	return wire.AppendList(appendHeads(nil, p.heads), p.foils, protocol.Counterfoil.Append)
}

func readParcel(r *wire.Reader) parcel {
	p := parcel{heads: readHeads(r)}
	if r.Len() > 0 {
		for range r.UpTo(uint64(kinds)) {
			p.foils = append(p.foils, protocol.ReadCounterfoil(r))
		}
	}
	return p
}

// stamper is the guard's state for making counterfoils.
type stamper struct {
	drafts []*draft
	// stamped has the highest block that this node has stamped at each node's wish, with that one stamp.
	stamped [protocol.Authorities]protocol.Counterfoil
}

// A draft gathers the stamps for one block.
type draft struct {
	protocol.Counterfoil
	heard [protocol.Authorities]bool // Each peer has one try.
}

// Counterfoil returns the latest that this node has gathered. Its height is 0 if there is none.
func (g *Guard) Counterfoil() protocol.Counterfoil { return *g.foil.Load() }

// stamp returns a block with this node's stamp alone. A peer cannot have it signed again, nor have a lower one signed.
func (g *Guard) stamp(m Mark, peer int) (foils []protocol.Counterfoil) {
	if m.Kind != Block || m.Height < g.stamped[peer].Height && peer != g.Self.Index() || !g.Net().CoversConfirmations() {
		return nil
	}
	c := protocol.Counterfoil{Height: m.Height, Hash: m.Hash}
	if i := slices.IndexFunc(g.stamped[:], func(made protocol.Counterfoil) bool { return made.Mark() == m }); i >= 0 {
		c = g.stamped[i]
	} else {
		starts := g.Starts()
		starts = starts[max(0, len(starts)-protocol.StartsInStamp):]
		a, ok := g.Sign(c.Claim(g.group, starts))
		if !ok {
			return nil
		}
		c.Stamps = []protocol.Stamp{{Epoch: a.Epoch, SignatureShare: a.Shares[0], Starts: starts}}
	}
	g.stamped[peer] = c
	return []protocol.Counterfoil{c}
}

func (g *Guard) beginDraft(own protocol.Counterfoil) {
	if g.draftOf(own.Mark()) == nil {
		g.drafts = append(g.drafts[max(0, len(g.drafts)+1-maxRounds):], &draft{Counterfoil: own})
	}
}

func (g *Guard) draftOf(m Mark) *draft {
	if i := slices.IndexFunc(g.drafts, func(d *draft) bool { return d.Mark() == m }); i >= 0 {
		return g.drafts[i]
	}
	return nil
}

func (g *Guard) countStamp(peer int, c protocol.Counterfoil) {
	d := g.draftOf(c.Mark())
	if d == nil || d.heard[peer] || len(c.Stamps) != 1 || int(c.Stamps[0].Signer) != peer {
		return
	}
	err := g.Net().VerifyShares(c.Attestation(g.group, c.Stamps[0]))
	d.heard[peer] = !errors.Is(err, protocol.ErrUnknownEpoch)
	if err != nil {
		return
	}
	d.Stamps = slices.Concat(d.Stamps, c.Stamps)
	if len(d.Stamps) == g.group.Quorum() {
		slices.SortFunc(d.Stamps, func(a, b protocol.Stamp) int { return cmp.Compare(a.Signer, b.Signer) })
		g.foil.Store(&d.Counterfoil)
		g.drafts = slices.DeleteFunc(g.drafts, func(other *draft) bool { return other.Height <= d.Height })
		g.pack()
	}
}

// binds reports whether this node stamped a genuine counterfoil in a history that went on from its disk. It must then have that block.
// Its own stamp shows that the block was decided, so it does not matter how many of the other signers have been replaced.
func (g *Guard) binds(c protocol.Counterfoil, ranUntil ...int64) bool {
	net := g.Net()
	if !slices.ContainsFunc(c.Stamps, func(s protocol.Stamp) bool {
		return int(s.Signer) == g.Self.Index() && s.Epoch >= net.Roster().Since(g.Self) && s.Extends(g.Starts(), ranUntil...)
	}) {
		return false
	}
	err := net.VerifyCounterfoil(g.group, c)
	return err == nil || errors.Is(err, protocol.ErrRetiredSigners)
}

// Confront is for a counterfoil whose block this node lacks. If that shows its disk to be old, the node is stopped until it has the block.
// Unlike a keeper, a member may have one from a drill: see [protocol.Stamp.Extends].
func (g *Guard) Confront(ctx context.Context, c protocol.Counterfoil, ranUntil ...int64) (stops bool) {
	if !g.binds(c, ranUntil...) {
		return false
	}
	select {
	case g.shown <- c.Mark():
	case <-ctx.Done():
	}
	return true
}

// heedShown wants a counterfoil's block. Members may have any number of them, so only the highest is kept, and any that has shown a fork.
func (g *Guard) heedShown(m Mark) {
	shown := func(w *want) bool { return w.from == g.Self && w.stamped() }
	if !slices.ContainsFunc(g.wants, func(w *want) bool { return shown(w) && (w.forked || w.Height >= m.Height) }) {
		g.wants = append(slices.DeleteFunc(g.wants, shown), &want{head: head{Mark: m}, from: g.Self, binding: true})
	}
}

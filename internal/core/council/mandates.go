package council

import (
	"slices"
	"sort"

	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/core/council/allowance"
	"korvane.example/korvane/internal/core/governance"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/protocol"
)

// A tally judges each of a venue's obligations by the mandates and the open obligations at its place in the log. But
// it is made after the previous cycle's commit, or after a restart, when the council is already past many of those
// places. So the council remembers what has happened to mandates since the oldest cycle without a commit opened.

// A mandateHistory is that memory. Its lists are only appended to or replaced, so a tally can share them.
type mandateHistory struct {
	changes    []limitChange // oldest first, up to the latest that the log has taken
	releases   []release     // oldest first
	outages    outages       // of version 2
	patience   patience
	counts     queueCounts
	later      laterCount
	allowances allowance.Book
}

// A limitChange is one mandate that the log has taken, with the cycle that was open.
type limitChange struct {
	governance.LimitChange
	cycle uint64
}

// A release is the room that one commit gave back to the mandates, by settling or rejecting obligations.
type release struct {
	// height is the commit's block, and cycle was open at its end. To an obligation saved up to that block, these were still open.
	height, cycle uint64
	// mandates is how many the log had taken by the end of that block. It is zero under the first protocol version.
	mandates uint64
	amounts  []mandateAmount
	// lent is the room that its cycle had lent, which was taken only from the commit before on.
	lent []mandateAmount
}

// A mandateAmount is the sums of some of a member's trades from one venue.
type mandateAmount struct {
	venue  protocol.Venue
	member protocol.Member
	exposure
}

// takeMandates hands an entry of mandates to the governance state machine.
func (c *Council) takeMandates(height uint64, e machine.Entry) {
	for _, change := range c.governance.ApplyMandates(height, e) {
		c.mandates.changes = append(c.mandates.changes, limitChange{LimitChange: change, cycle: c.closed + 1})
	}
}

// commit forgets what only the cycles up to one that has just settled needed, and adds that cycle's release.
func (h *mandateHistory) commit(settled uint64, released, lent []mandateAmount, net *latestConfig) {
	h.outages.commit(settled)
	for len(h.changes) > 0 && h.changes[0].cycle <= settled {
		h.changes = h.changes[1:]
	}
	h.releases = slices.DeleteFunc(slices.Clone(h.releases), func(r release) bool { return r.cycle <= settled })
	if len(released) > 0 || len(h.releases) > 0 && net.ShardsCountDated() || len(net.Venues) > 0 && net.KeepsOutages() { // An empty one marks the end of a wait.
		h.releases = append(h.releases, release{amounts: released, lent: lent})
	}
}

// endBlock gives its place to the release that the present block has added, if there is one. No tally shares that yet.
func (h *mandateHistory) endBlock(height uint64, g *governance.StateMachine) {
	if last := len(h.releases) - 1; last >= 0 && h.releases[last].cycle == 0 {
		h.releases[last].height = height
		h.releases[last].cycle = g.Closed() + 1
		if g.Network().HoldsTheMarket() {
			h.releases[last].mandates = g.Mandates().Changes()
		}
	}
}

// A MandateLog is the mandates that the log has taken since the oldest cycle without a commit opened.
// It does not change, so it may be handed to another goroutine.
type MandateLog struct {
	changes []limitChange
	taken   uint64
	// queues says that an outage may let that cycle keep what is over a mandate, and cut that it is closed.
	queues, cut bool
}

// MandateLog returns the mandates that a tally needs, as far as the council has come.
func (c *Council) MandateLog() MandateLog {
	cycle := c.settled + 1
	return MandateLog{changes: c.mandates.changes, taken: c.governance.Mandates().Changes(), queues: c.rules.GrantsAllowances() || c.mandates.outages.before(cycle).lingers(cycle), cut: c.closed >= cycle}
}

// Taken returns how many mandates the log had taken in all.
func (l MandateLog) Taken() uint64 { return l.taken }

// takenIn returns how many it had taken by the cut of that cycle.
func (l MandateLog) takenIn(cycle uint64) uint64 {
	later := sort.Search(len(l.changes), func(i int) bool { return l.changes[i].cycle > cycle })
	return l.taken - uint64(len(l.changes)-later)
}

// change returns the mandate that was taken after so many others.
func (l MandateLog) change(earlier uint64) *limitChange {
	return &l.changes[uint64(len(l.changes))-(l.taken-earlier)]
}

func (h *mandateHistory) append(b []byte) []byte {
	b = wire.AppendList(b, h.changes, func(c limitChange, b []byte) []byte {
		b = wire.AppendUint(wire.AppendUint(wire.AppendUint(b, c.cycle), c.Venue), c.Member)
		return c.After.Append(c.Before.Append(b))
	})
	return wire.AppendList(b, h.releases, func(r release, b []byte) []byte {
		return appendAmounts(wire.AppendUint(wire.AppendUint(b, r.height), r.cycle), r.amounts)
	})
}

func appendAmounts(b []byte, amounts []mandateAmount) []byte {
	return wire.AppendList(b, amounts, func(a mandateAmount, b []byte) []byte {
		return a.face.append(a.cash.append(wire.AppendUint(wire.AppendUint(b, a.venue), a.member)))
	})
}

func readAmounts(r *wire.Reader) []mandateAmount { return wire.List(r, 6, readMandateAmount) }

func readMandateHistory(r *wire.Reader) (h mandateHistory) {
	h.changes = wire.List(r, 7, func(r *wire.Reader) (c limitChange) {
		c.cycle = r.Uint()
		c.Venue = readVenue(r)
		c.Member = protocol.Member(r.Uint32())
		c.Before = protocol.ReadLimits(r)
		c.After = protocol.ReadLimits(r)
		return c
	})
	h.releases = wire.List(r, 3, func(r *wire.Reader) release {
		return release{
			height:  r.Uint(),
			cycle:   r.Uint(),
			amounts: readAmounts(r),
		}
	})
	return h
}

func readMandateAmount(r *wire.Reader) (a mandateAmount) {
	a.venue = readVenue(r)
	a.member = protocol.Member(r.Uint32())
	a.cash = readTotal(r)
	a.face = readTotal(r)
	return a
}

func readVenue(r *wire.Reader) protocol.Venue { return protocol.Venue(r.UpTo(protocol.MaxVenues)) }

func (t total) append(b []byte) []byte { return wire.AppendUint(wire.AppendUint(b, t.high), t.low) }

func readTotal(r *wire.Reader) total {
	return total{
		high: r.Uint(),
		low:  r.Uint(),
	}
}

package queues

import (
	"slices"

	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/core/council/exposure"
	"korvane.example/korvane/internal/core/governance"
	"korvane.example/korvane/internal/core/intake"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/protocol"
)

// A History is what these rules keep between cycles. Its lists are only appended to or replaced, so a judge can share them.
// Each version has added to its encoding in another part of the council's snapshot.
type History struct {
	releases []release // oldest first
	outages  outages   // of version 2
	patience patience
	later    laterCount
	// count is what the council has to tell the shards of the queues, and ordered is the cycle of the last count that the log has.
	count   intake.QueueCount
	ordered uint64
}

// A release is the room that one commit gave back to the mandates, by settling or rejecting obligations.
type release struct {
	// height is the commit's block, and cycle was open at its end. To an obligation saved up to that block, these were still open.
	height, cycle uint64
	// mandates is how many the log had taken by the end of that block. It is zero under the first protocol version.
	mandates uint64
	amounts  []exposure.Amount
	// lent is the room that its cycle had lent, which was taken only from the commit before on.
	lent []exposure.Amount
}

// Cut is called as the log closes some cycles, under the configuration version before that.
func (h *History) Cut(first, last uint64, net *protocol.Network, anyMandate bool) {
	if net.QueuesForMandates() && !net.MeasuresOutages() && anyMandate {
		h.outages.cut(first, last, net.CycleMS)
	}
}

// News returns what an attempt at the oldest cycle without a commit goes by.
func (h *History) News(rules *protocol.Network, cycle uint64, log exposure.Log, disturbed bool, ended exposure.Ended) News {
	return News{Log: log, outage: h.outages.before(cycle), disturbed: disturbed, patience: h.patience.next(rules, cycle, log, disturbed), ended: ended}
}

// MayQueue reports whether an outage of version 2 lets a cycle queue what is over a mandate.
func (h *History) MayQueue(cycle uint64) bool { return h.outages.before(cycle).lingers(cycle) }

// AnyQueued reports whether the last commit has left a trade queued. It knows only from version 3.
func (h *History) AnyQueued() bool { return h.count.All > 0 }

// A Commit is what the oldest cycle without a commit leaves.
type Commit struct {
	// Net is the latest configuration version, and Rules is the cycle's.
	Net, Rules *protocol.Network
	Cycle      uint64
	Log        exposure.Log
	// AnyNew says that a venue has saved a trade for it.
	Disturbed, AnyNew bool
	// Queued counts what stays queued, for each venue from the first.
	Queued  func() []int64
	Release Release
	Scan    Scan
}

// Commit forgets what only the cycles up to this one needed, and adds its release.
func (h *History) Commit(c Commit) {
	measures := len(c.Net.Venues) > 0 && c.Net.MeasuresOutages()
	if measures {
		h.keepPatience(&c)
	}
	h.outages.commit(c.Cycle)
	h.releases = slices.DeleteFunc(slices.Clone(h.releases), func(r release) bool { return r.cycle <= c.Cycle })
	if len(c.Release.amounts) > 0 || len(h.releases) > 0 && c.Net.HoldsTheMarket() || measures { // An empty one marks the end of a wait.
		h.releases = append(h.releases, release{amounts: c.Release.amounts, lent: c.Release.lent})
	}
	h.later = c.Scan.count.after(c.Cycle + 1)
}

func (h *History) keepPatience(c *Commit) {
	h.patience = h.patience.next(c.Rules, c.Cycle, c.Log, c.Disturbed)
	if !c.Rules.MeasuresOutages() {
		h.patience = h.outages.before(c.Cycle).patienceAfter(c.Cycle)
	}
	count, drains := intake.CountQueues(c.Net, c.Cycle, c.Queued()), c.Rules.GrantsAllowances()
	if (drains || h.patience.grace == 0) && count.All == 0 {
		h.patience = patience{}
	}
	if c.AnyNew && !drains || count.All != h.count.All {
		h.count = count
	}
}

// EndBlock gives its place to the release that the present block has added, if there is one. No judge shares that yet.
func (h *History) EndBlock(height uint64, g *governance.StateMachine) {
	if last := len(h.releases) - 1; last >= 0 && h.releases[last].cycle == 0 {
		h.releases[last].height = height
		h.releases[last].cycle = g.Closed() + 1
		if g.Network().HoldsTheMarket() {
			h.releases[last].mandates = g.Mandates().Changes()
		}
	}
}

// Count returns the latest count of the queues, and the cycle of the last that the log has.
func (h *History) Count() (latest protocol.Claim, ordered uint64) { return h.count.Claim(), h.ordered }

// TakeCount takes five authorities' signatures on one.
func (h *History) TakeCount(e machine.Entry) {
	if h.ordered < e.Claim.Number && e.Claim.Number <= h.count.Cycle {
		h.ordered = e.Claim.Number
	} else {
		e.Ignore()
	}
}

// AppendReleases appends what version 1 keeps.
func (h *History) AppendReleases(b []byte) []byte {
	return wire.AppendList(b, h.releases, func(r release, b []byte) []byte {
		return appendAmounts(wire.AppendUint(wire.AppendUint(b, r.height), r.cycle), r.amounts)
	})
}

// ReadReleases undoes [History.AppendReleases].
func (h *History) ReadReleases(r *wire.Reader) {
	h.releases = wire.List(r, 3, func(r *wire.Reader) release {
		return release{
			height:  r.Uint(),
			cycle:   r.Uint(),
			amounts: readAmounts(r),
		}
	})
}

// AppendWaits appends where each wait for a release ended, which version 2 keeps.
func (h *History) AppendWaits(b []byte) []byte {
	for _, r := range h.releases {
		b = wire.AppendUint(b, r.mandates)
	}
	return b
}

// ReadWaits undoes [History.AppendWaits], given how many mandates the log has taken.
func (h *History) ReadWaits(r *wire.Reader, taken uint64) {
	for i := range h.releases {
		h.releases[i].mandates = r.UpTo(taken)
	}
}

// AppendOutages appends those of version 2.
func (h *History) AppendOutages(b []byte) []byte { return h.outages.append(b) }

// ReadOutages undoes [History.AppendOutages].
func (h *History) ReadOutages(r *wire.Reader) { h.outages = readOutages(r) }

// AppendPatience appends that of version 3.
func (h *History) AppendPatience(b []byte) []byte { return h.patience.append(b) }

// ReadPatience undoes [History.AppendPatience].
func (h *History) ReadPatience(r *wire.Reader) { h.patience = readPatience(r) }

// AppendCount appends version 3's count of the queues.
func (h *History) AppendCount(b []byte) []byte { return wire.AppendUint(h.count.Append(b), h.ordered) }

// ReadCount undoes [History.AppendCount].
func (h *History) ReadCount(r *wire.Reader) {
	h.count = intake.ReadQueueCount(r)
	h.ordered = r.UpTo(h.count.Cycle)
}

func appendAmounts(b []byte, amounts []exposure.Amount) []byte {
	return wire.AppendList(b, amounts, func(a exposure.Amount, b []byte) []byte { return a.Sums.Append(a.ID.Append(b)) })
}

func readAmounts(r *wire.Reader) []exposure.Amount {
	return wire.List(r, 6, func(r *wire.Reader) exposure.Amount {
		return exposure.Amount{
			ID:   exposure.ReadID(r),
			Sums: exposure.ReadSums(r),
		}
	})
}

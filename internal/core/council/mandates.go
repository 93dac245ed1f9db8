package council

import (
	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/core/council/allowance"
	"korvane.example/korvane/internal/core/council/exposure"
	"korvane.example/korvane/internal/core/council/queues"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/protocol"
)

// A tally judges each of a venue's obligations by the mandates and the open obligations at its place in the log. But
// it is made after the previous cycle's commit, or after a restart, when the council is already past many of those
// places. So the council remembers what has happened to mandates since the oldest cycle without a commit opened.

// A mandateHistory is that memory. Its lists are only appended to or replaced, so a tally can share them.
type mandateHistory struct {
	changes    []exposure.Change // oldest first, up to the latest that the log has taken
	allowances allowance.Book
	queues     queues.History
}

// takeMandates hands an entry of mandates to the governance state machine.
func (c *Council) takeMandates(height uint64, e machine.Entry) {
	for _, change := range c.governance.ApplyMandates(height, e) {
		c.mandates.changes = append(c.mandates.changes, exposure.Change{LimitChange: change, Cycle: c.closed + 1})
	}
}

// commitMandates is called first as the oldest cycle without a commit is committed. It forgets what only that needed.
func (c *Council) commitMandates() {
	c.keepAllowances()
	c.keepQueues()
	for h := &c.mandates; len(h.changes) > 0 && h.changes[0].Cycle <= c.settled+1; {
		h.changes = h.changes[1:]
	}
}

// A MandateLog is the mandates that the log has taken since the oldest cycle without a commit opened.
// It does not change, so it may be handed to another goroutine.
type MandateLog struct {
	log exposure.Log
	// keepsOver says that an outage may let that cycle keep what is over a mandate, and cut that it is closed.
	keepsOver, cut bool
}

// MandateLog returns the mandates that a tally needs, as far as the council has come.
func (c *Council) MandateLog() MandateLog {
	cycle := c.settled + 1
	return MandateLog{log: c.mandateLog(), keepsOver: c.rules.GrantsAllowances() || c.mandates.queues.MayQueue(cycle), cut: c.closed >= cycle}
}

func (c *Council) mandateLog() exposure.Log {
	return exposure.Log{Changes: c.mandates.changes, Taken: c.governance.Mandates().Changes()}
}

// Taken returns how many mandates the log had taken in all.
func (l MandateLog) Taken() uint64 { return l.log.Taken }

// endedMandates returns those that had ended when the log had taken so many, and had come to a configuration version.
func (c *Council) endedMandates(taken uint64, configVersion uint32) exposure.Ended {
	return c.mandateLog().Ended(taken, c.net.network(), configVersion)
}

// mayHaveEndedMandates reports whether the log has taken a revocation or an amendment since such a place.
func (c *Council) mayHaveEndedMandates(taken uint64, configVersion uint32) bool {
	return configVersion != c.net.ConfigVersion || c.mandateLog().RevokesAfter(taken)
}

func (h *mandateHistory) append(b []byte) []byte {
	return h.queues.AppendReleases(wire.AppendList(b, h.changes, func(c exposure.Change, b []byte) []byte {
		return c.After.Append(c.Before.Append(c.ID().Append(wire.AppendUint(b, c.Cycle))))
	}))
}

func readMandateHistory(r *wire.Reader) (h mandateHistory) {
	h.changes = wire.List(r, 7, func(r *wire.Reader) (c exposure.Change) {
		c.Cycle = r.Uint()
		c.Venue = readVenue(r)
		c.Member = protocol.Member(r.Uint32())
		c.Before = protocol.ReadLimits(r)
		c.After = protocol.ReadLimits(r)
		return c
	})
	h.queues.ReadReleases(r)
	return h
}

func readVenue(r *wire.Reader) protocol.Venue { return protocol.Venue(r.UpTo(protocol.MaxVenues)) }

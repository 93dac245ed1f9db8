package exposure

import (
	"slices"
	"sort"

	"korvane.example/korvane/internal/core/governance"
	"korvane.example/korvane/internal/core/netting"
	"korvane.example/korvane/protocol"
)

// A Change is one mandate that the log has taken, with the cycle that was open.
type Change struct {
	governance.LimitChange
	Cycle uint64
}

// ID names the mandate that it changes.
func (c *Change) ID() ID { return ID{Venue: c.Venue, Member: c.Member} }

func (c Change) revokes() bool { return c.After == protocol.Limits{} }

// A Log is the mandates that the council's log has taken since the oldest cycle without a commit opened.
// It does not change, so it may be handed to another goroutine.
type Log struct {
	// Changes is oldest first, and ends with the last of all that have been Taken.
	Changes []Change
	Taken   uint64
}

// Before returns how many mandates had been taken as that cycle opened.
func (l Log) Before() uint64 { return l.Taken - uint64(len(l.Changes)) }

// TakenIn returns how many had been taken by the cut of a cycle.
func (l Log) TakenIn(cycle uint64) uint64 {
	return l.Before() + uint64(sort.Search(len(l.Changes), func(i int) bool { return l.Changes[i].Cycle > cycle }))
}

// After returns the mandate that was taken after so many others.
func (l Log) After(earlier uint64) *Change { return &l.Changes[earlier-l.Before()] }

// RevokesAfter reports whether a revocation has been taken after so many mandates.
func (l Log) RevokesAfter(earlier uint64) bool {
	return slices.ContainsFunc(l.Changes[max(earlier, l.Before())-l.Before():], Change.revokes)
}

// Ended knows which mandates had been revoked, or had lost their keys, by some place in the log.
type Ended struct {
	net           *protocol.Network
	configVersion uint32
	// revoked has how many mandates the log had taken with each one's last revocation.
	revoked map[ID]uint64
}

// Ended returns the mandates that had ended when so many had been taken, and the log had come to a configuration version.
func (l Log) Ended(taken uint64, net *protocol.Network, configVersion uint32) Ended {
	e := Ended{net: net, configVersion: configVersion, revoked: map[ID]uint64{}}
	for earlier := l.Before(); earlier < taken; earlier++ {
		if change := l.After(earlier); change.revokes() {
			e.revoked[change.ID()] = earlier + 1
		}
	}
	return e
}

// A Trade is an obligation from a venue.
type Trade struct {
	Terms netting.Obligation
	Venue protocol.Venue
	// Cycle is its first, and Mandates is how many the log had taken when it was saved. For one that is carried, any lower number will do.
	Cycle, Mandates uint64
}

// Stops reports whether a mandate under which a trade was saved has ended since, even if there is a new one.
func (e Ended) Stops(t *Trade) bool {
	savedIn := e.net.ConfigVersionOf(t.Cycle)
	ended := func(member protocol.Member) bool {
		return e.revoked[ID{Venue: t.Venue, Member: member}] > t.Mandates || e.net.KeyReplacedBetween(member, savedIn, e.configVersion)
	}
	return ended(t.Terms.Buyer) || ended(t.Terms.Seller)
}

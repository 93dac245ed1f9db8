package heads

import (
	"errors"

	"korvane.example/korvane/protocol"
)

// A group that is thought lost may come back while its recovery is planned, and that would leave out whatever it confirmed.
// Its keepers know, and say so whenever they have saved a head for a confirmation.

// ErrDisowned means that the group is dismissed or shut out.
var ErrDisowned = errors.New("another group has given this one up")

// Disown has this keeper give up a group, until that has been recovered in some epoch or later. Zero undoes it.
func (g *Guard) Disown(owners protocol.Group, until uint32) { g.disownedUntil[owners].Store(until) }

// Disowns reports whether that is in force.
func (g *Guard) Disowns(owners protocol.Group) bool {
	return g.Net().Roster().Recovered(owners) < g.disownedUntil[owners].Load()
}

// standing fails if so many keepers in reach have disowned this group that one of them is honest.
func (g *Guard) standing() error {
	var count [len(protocol.Groups)]int
	for id := range protocol.NodeID(protocol.Nodes) {
		if keepers := id.Group(); g.disownedBy[id].Load() && (g.Links.Alive(int(id)) || g.Links.Connected(int(id))) {
			count[keepers]++
			if count[keepers] > keepers.Faults() {
				return ErrDisowned
			}
		}
	}
	return nil
}

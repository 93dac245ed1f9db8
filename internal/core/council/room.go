package council

import (
	"math"

	"korvane.example/korvane/internal/core/lots"
	"korvane.example/korvane/protocol"
)

// RoomOf returns how many of the dated obligations that earlier cycles left open a cycle tries, by its rules. In version 1 it tries them all.
//
// Half of the total is kept in members' portions, for what they sign. A quarter is divided equally among the venues, and each venue's part
// among the members. So neither a venue nor a league can take anybody else's places, and at least a quarter is left for the excess.
func RoomOf(rules *protocol.Network) lots.Room {
	if !rules.TakesTurns() {
		return lots.Room{Total: math.MaxInt64}
	}
	room := lots.Room{Total: rules.BookLimit(), Rules: rules, Signed: make([]int64, len(rules.Members)), FromVenue: make([]int64, len(rules.Members))}
	portions, venues := rules.Portions(room.Total, 1), int64(len(rules.Venues))
	var kept int64
	for member := range rules.Members {
		if firm := rules.Firm(protocol.Member(member)); int(firm) != member {
			continue
		}
		room.Signed[member] = portions.Of(protocol.Member(member))
		room.FromVenue[member] = room.Signed[member] / 2 / max(1, venues)
		kept += room.Signed[member] + venues*room.FromVenue[member]
	}
	room.Total = max(room.Total, kept+1) // No member's portion is empty, however small the total.
	return room
}

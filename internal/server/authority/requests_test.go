package authority

import (
	"testing"

	pb "korvane.example/korvane/api/korvane/v1"
	"korvane.example/korvane/internal/lab/sim/story"
	"korvane.example/korvane/protocol"
)

func TestOneLedgersBacklogDoesNotCountAgainstTheOther(t *testing.T) {
	const limit = 2
	for _, assets := range [][2]string{{protocol.CashName, "GILT"}, {"GILT", protocol.CashName}} {
		w := story.New(t)
		for range limit + 1 {
			w.Reserve("ada", "bob", assets[0], 1)
		}
		w.Reserve("ada", "bob", assets[1], 1)
		busy, quiet := &pb.ReservationRequest{Asset: assets[0]}, &pb.ReservationRequest{Asset: assets[1]}
		byAda := []protocol.Request{{Action: protocol.Margin, Member: "ada", Beneficiary: "bob"}}
		refused := func(requests ...*pb.ReservationRequest) bool {
			return ledgersOf(requests).backlogged(w.Council, byAda, limit)
		}
		story.Want(t, "a call to the busy ledger is refused", refused(busy), true)
		story.Want(t, "a call to both is refused", refused(quiet, busy), true)
		story.Want(t, "a call to the other is refused", refused(quiet), false)
		w.Run()
		story.Want(t, "a call is refused once the ledger has answered", refused(busy), false)
	}
}

func TestABacklogKeepsOutOnlyThoseWithMoreThanAnEqualPart(t *testing.T) {
	w := story.New(t)
	limit := len(w.Council.Network().Members) // An equal part is one request.
	refused := func(members ...string) bool {
		var requests []protocol.Request
		for _, member := range members {
			requests = append(requests, protocol.Request{Action: protocol.Margin, Member: member})
		}
		return ledgerSet{reserve: true}.backlogged(w.Council, requests, limit)
	}
	pileUp := func(member, beneficiary string) {
		for range limit + 1 {
			w.Reserve(member, beneficiary, protocol.CashName, 1)
		}
	}
	pileUp("ada", "bob")
	w.Reserve("bob", "ada", protocol.CashName, 1)
	story.Want(t, "the member that made the backlog is refused", refused("ada"), true)
	story.Want(t, "its rows are refused among another's", refused("bob", "ada"), true)
	story.Want(t, "a member with an equal part is refused", refused("bob"), false)

	w.Run()
	pileUp("bob", "ada")
	story.Want(t, "a member whose requests have been answered is refused", refused("ada"), false)
	story.Want(t, "the member that made the next backlog is refused", refused("bob"), true)
}

// A network's first member can call while the council still nets a cycle from before its admission.
func TestACouncilWithoutMembersHasNoBacklog(t *testing.T) {
	w := story.New(t, func(g *protocol.Genesis) { g.Members = nil })
	requests := []protocol.Request{{Action: protocol.Margin, Member: "ada"}}
	story.Want(t, "the call is refused", ledgerSet{reserve: true}.backlogged(w.Council, requests, maxOpenRequests), false)
}

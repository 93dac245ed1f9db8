package recovery

import (
	"testing"

	"korvane.example/korvane/internal/lab/sim/story"
	"korvane.example/korvane/protocol"
)

func TestAReplacementAtTheCutOfTheSwitchIsCountersigned(t *testing.T) {
	s := scene{World: story.New(t, func(g *protocol.Genesis) { g.Version = protocol.FirstVersion }), t: t}
	s.Approve(s.Motion(s.Successor(protocol.Council.Node(0))), 0, 1, 2, 3, 4)
	s.Enact(protocol.SetVersion{Version: 2})
	s.Cut()
	s.Run()
	s.Council.Network().InForce()
	unmarked := s.offered().Transition
	unmarked.Countersigned = false
	wantError(t, s.Net.Learn(s.Offer(unmarked)), protocol.ErrNotCountersigned.Error())
}

func TestNoLedgerCountersignsAReplacementThatHasLapsed(t *testing.T) {
	s := newScene(t)
	lapsed := s.replacing(protocol.Council.Node(0)).Change
	s.Order(s.witnessed(s.planCouncil()))
	for _, g := range protocol.Ledgers {
		_, signs := s.offerTo(g, s.Offer(s.Council.Transition(lapsed)))
		story.Want(t, "a ledger countersigns it", signs, false)
	}
}

package recovery

import (
	"fmt"
	"testing"

	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/core/ledger"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/internal/lab/sim/story"
	"korvane.example/korvane/protocol"
)

func (s scene) offer(t protocol.Transition) protocol.Handover {
	return protocol.Handover{Attestation: s.Attest(t.Claim(s.Net.Epoch() + 1)), Transition: t}
}

// replacing returns the handover of a seat, as the council has signed it.
func (s scene) replacing(seat protocol.NodeID) protocol.Handover {
	s.Enact(s.Successor(seat))
	s.Run()
	transition, _ := s.Council.Handover()
	return s.offer(transition)
}

// countersigns has a ledger order an offer, and reports whether its replicas would then sign, even after a restart.
func (s scene) countersigns(g protocol.Group, offer protocol.Handover) bool {
	s.Block(g, machine.OfferEntry(offer).Encode())
	restarted := ledger.New(s.Net, g, machine.Memory{})
	must(s.t, restarted.Restore(s.Ledgers[g].Snapshot()))
	_, signs := restarted.Countersigns(s.Net.Epoch())
	return signs
}

// believed reports whether a node that is up to date would begin an epoch on some news.
func (s scene) believed(news protocol.News) bool {
	node := s.Council.Network().WithoutHandovers()
	must(s.t, node.Learn(s.Net.HandoversAfter(0)...))
	heard, err := wire.Parse(news.Append(nil), protocol.ReadNews)
	must(s.t, err)
	node.Hear(heard, node.StandsAlone)
	return node.Epoch() > s.Net.Epoch()
}

func bare(h protocol.Handover) protocol.News { return protocol.News{Handovers: []protocol.Handover{h}} }

func TestADismissedCouncilCannotRivalItsRecovery(t *testing.T) {
	s := newScene(t)
	rival := s.replacing(protocol.Council.Node(0))
	recovery := s.witnessed(s.planCouncil())
	story.Want(t, "a node believes the rival", s.believed(bare(rival)), false)
	story.Want(t, "a ledger countersigns it", s.countersigns(bonds, rival) || s.countersigns(cash, rival), false)
	story.Want(t, "a node believes the recovery", s.believed(bare(recovery)), true)
	s.Order(recovery)
	story.Want(t, "a ledger countersigns the lapsed change later", s.countersigns(cash, s.offer(s.Council.Transition(rival.Change))), false)
	s.wantSeatsAtRest()
}

// Each ledger hears of the council's handover before the dismissal, before the recovery, or after both.
func TestAnEpochEndsInExactlyOneWay(t *testing.T) {
	for order := range 9 {
		when := map[protocol.Group]int{bonds: order / 3, cash: order % 3}
		t.Run(fmt.Sprint(when), func(t *testing.T) {
			s := newScene(t)
			offer, made := s.replacing(protocol.Council.Node(0)), false
			offerAt := func(step int) {
				for _, g := range protocol.Ledgers {
					if when[g] == step && s.countersigns(g, offer) {
						made = s.believed(s.Countersigned(offer, g))
					}
				}
			}
			offerAt(0)
			d := s.approved(s.planCouncil().Decree, 5)
			offerAt(1)
			for _, g := range protocol.Ledgers {
				s.Block(g, machine.DecreeEntry(d).Encode())
				if taken, _ := s.Ledgers[g].JudgeDecree(0, d); taken {
					for i := range g.Quorum() {
						d.Witnesses = append(d.Witnesses, s.Witness(g.Node(i), d.Claim()))
					}
				}
			}
			offerAt(2)
			recovery := protocol.Handover{Attestation: protocol.Attestation{Claim: d.Claim(), Shares: d.Witnesses}, Transition: *d.Transition}
			story.Want(t, "the council's handover is made", made, when[bonds] == 0 || when[cash] == 0)
			story.Want(t, "the recovery is made", s.believed(bare(recovery)), !made)
			if made {
				s.Order(offer)
				s.export(bonds, cash) // The council's history still ends before its handover.
				plan, err := s.draft(protocol.Council)
				must(t, err)
				recovery = s.witnessed(plan)
			}
			s.Order(recovery)
			s.wantSeatsAtRest()
		})
	}
}

func TestFromTheSwitchOnFiveStolenKeysMoveNoSeat(t *testing.T) {
	s := newScene(t, func(g *protocol.Genesis) { g.Version = 2 })
	earlier := s.replacing(protocol.Council.Node(0))
	story.Want(t, "a ledger of version 2 countersigns", s.countersigns(cash, earlier), false)
	story.Want(t, "a node of version 2 believes the council alone", s.believed(bare(earlier)), true)
	s.Order(earlier)
	s.Enact(protocol.SetVersion{Version: 3})
	s.Run()
	story.Want(t, "the earlier handover still stands", s.Council.Network().StandsAlone(earlier), true)

	coup := s.offer(s.Council.Transition(s.Successor(protocol.Council.Node(1))))
	story.Want(t, "a ledger countersigns what was never enacted", s.countersigns(cash, coup), false)
	story.Want(t, "a node believes it", s.believed(bare(coup)), false)
	for what, a := range map[string]protocol.Attestation{
		"two replicas' countersignature":      s.AttestIn(1, coup.Countersignature(cash), 0, 1),
		"the council's own":                   s.Attest(coup.Countersignature(protocol.Council)),
		"another handover's countersignature": s.Attest(earlier.Countersignature(cash)),
	} {
		story.Want(t, "a node believes it with "+what, s.believed(protocol.News{Handovers: []protocol.Handover{coup}, Countersigned: &a}), false)
	}
}

func (s scene) planCash() protocol.Recovery {
	s.export(cash)
	s.missCash()
	plan, err := s.draft(cash)
	must(s.t, err)
	return s.consented(plan)
}

func TestALedgersRecoveryThatHadNoEffectIsNotRevived(t *testing.T) {
	for _, answered := range []bool{false, true} {
		s := newScene(t)
		recovery := s.planCash()
		if answered {
			s.Run()
		}
		s.Enact(recovery)
		if answered {
			s.Settle()
			s.Settle()
		}
		s.Instruct(bonds)
		story.Want(t, "the other ledger countersigns", s.countersigns(bonds, s.offer(s.Council.Transition(recovery))), !answered)
	}
}

func TestALedgerThatHasDismissedTheCouncilLetsTheOtherBeRecovered(t *testing.T) {
	s := newScene(t)
	s.dismiss()
	recovery := s.planCash()
	s.Enact(recovery)
	story.Want(t, "it countersigns", s.countersigns(bonds, s.offer(s.Council.Transition(recovery))), true)
}

func TestAClientThatIsShownARivalHandoverStillLearnsTheRecovery(t *testing.T) {
	s := newScene(t)
	rival := s.replacing(protocol.Council.Node(0))
	recovery := s.witnessed(s.planCouncil())
	must(t, s.Net.Follow(rival))
	misled := s.Net.Roster()
	wantError(t, s.Net.Learn(recovery), "another is known already")
	must(t, s.Net.Follow(recovery))
	story.Want(t, "the rival's heir keeps its seat", s.Net.Roster().Keeps(misled, rival.Change.Node), false)
	wantError(t, s.Net.Follow(rival), "another is known already")
}

func TestRetiredReplicasCannotUndoTheirHandoversByARecovery(t *testing.T) {
	s, thieves := newScene(t), newScene(t)
	forged := thieves.witnessed(thieves.planCouncil())
	for i := range 2 {
		s.Enact(s.Successor(cash.Node(i)))
		s.Run()
		s.HandOver()
	}
	wantError(t, s.Net.Follow(forged), "another is known already")
}

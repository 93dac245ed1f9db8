package recovery

import (
	"fmt"
	"slices"
	"testing"

	"korvane.example/korvane/internal/core/ledger"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/internal/lab/sim/story"
	"korvane.example/korvane/protocol"
)

// offered returns the handover that is due, as the council has signed it.
func (s scene) offered() protocol.Handover {
	transition, due := s.Council.Handover()
	story.Want(s.t, "a handover is due", due, true)
	return s.Offer(transition)
}

func (s scene) replacing(seat protocol.NodeID) protocol.Handover {
	s.Enact(s.Successor(seat))
	s.Run()
	return s.offered()
}

// offerTo has a ledger order an offer. It returns the handover that its replicas would then complete, even after a restart.
func (s scene) offerTo(g protocol.Group, offer protocol.Handover) (protocol.Handover, bool) {
	s.Block(g, machine.OfferEntry(offer).Encode())
	restarted := ledger.New(s.Net, g, machine.Memory{})
	must(s.t, restarted.Restore(s.Ledgers[g].Snapshot()))
	h, ok := restarted.Countersigns(s.Net.Epoch())
	return h.With(s.Attest(h.Countersignature(g))), ok
}

func TestADismissedCouncilCannotRivalItsRecovery(t *testing.T) {
	s := newScene(t)
	rival := s.replacing(protocol.Council.Node(0))
	recovery := s.witnessed(s.planCouncil())
	wantError(t, s.Net.Learn(rival), protocol.ErrNotCountersigned.Error())
	for _, g := range protocol.Ledgers {
		_, signs := s.offerTo(g, rival)
		story.Want(t, "a ledger countersigns it", signs, false)
	}
	s.Order(recovery)
	s.wantSeatsAtRest()
}

// Each ledger hears of the council's handover before the dismissal, before the recovery, or after both.
func TestAnEpochEndsInExactlyOneWay(t *testing.T) {
	for order := range 9 {
		when := map[protocol.Group]int{bonds: order / 3, cash: order % 3}
		t.Run(fmt.Sprint(when), func(t *testing.T) {
			s := newScene(t)
			offer := s.replacing(protocol.Council.Node(0))
			var completed []protocol.Handover
			offerAt := func(step int) {
				for _, g := range protocol.Ledgers {
					if when[g] != step {
						continue
					}
					if h, ok := s.offerTo(g, offer); ok {
						completed = append(completed, h)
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
			story.Want(t, "the council's handover is made", len(completed) > 0, when[bonds] == 0 || when[cash] == 0)
			story.Want(t, "the recovery holds", s.Net.CheckHandover(recovery) == nil, len(completed) == 0)
			if len(completed) > 0 {
				must(t, s.Net.Learn(completed...))
				s.Order(completed[0])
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

func TestFiveStolenKeysMoveNoSeat(t *testing.T) {
	for _, founded := range []int{protocol.FirstVersion, 2} {
		s := scene{World: story.New(t, func(g *protocol.Genesis) { g.Version = founded }), t: t}
		s.replacing(protocol.Council.Node(0))
		s.HandOver()
		unaware := s.Net.WithoutHandovers()
		if founded == protocol.FirstVersion {
			s.Enact(protocol.SetVersion{Version: 2})
			s.Run()
			s.Council.Network().InForce()
		}
		for _, reader := range []*protocol.Network{unaware, s.Net.WithoutHandovers()} {
			must(t, reader.Learn(s.Net.HandoversAfter(0)...))
		}

		coup := s.Council.Transition(s.Successor(protocol.Council.Node(1)))
		for _, g := range protocol.Ledgers {
			_, signs := s.offerTo(g, s.Offer(coup))
			story.Want(t, "a ledger countersigns what was never enacted", signs, false)
		}
		for _, coup.Countersigned = range []bool{true, false} {
			wantError(t, s.Net.Learn(s.Offer(coup)), protocol.ErrNotCountersigned.Error())
		}

		// A reader who has missed the switch refuses a true offer too, and from the next handover on any of the old form.
		offer := s.replacing(protocol.Council.Node(2))
		wantError(t, unaware.Learn(offer), protocol.ErrNotCountersigned.Error())
		h, _ := s.offerTo(cash, offer)
		s.Order(h)
		must(t, unaware.Learn(h))
		coup.Previous = h.Attestation.Claim.Root
		wantError(t, unaware.Learn(s.Offer(coup)), protocol.ErrNotCountersigned.Error())
	}
}

func TestOnlyAQuorumOfOneLedgerCountersigns(t *testing.T) {
	s := newScene(t)
	offer := s.replacing(protocol.Council.Node(0))
	by := func(g protocol.Group, replicas ...int) protocol.Attestation {
		return s.AttestIn(0, offer.Countersignature(g), replicas...)
	}
	four, other := offer, offer
	four.Attestation.Shares = slices.Clone(offer.Attestation.Shares[:4])
	other.Attestation.Claim.Root[0]++
	for name, h := range map[string]protocol.Handover{
		"two replicas":         offer.With(by(cash, 0, 1)),
		"two of each ledger":   offer.With(by(bonds, 0, 1)).With(by(cash, 2, 3)),
		"one replica twice":    offer.With(by(cash, 0, 1)).With(by(cash, 1)),
		"four authorities":     four.With(by(cash, 0, 1, 2, 3)),
		"for another handover": offer.With(s.Attest(other.Countersignature(cash))),
	} {
		if s.Net.CheckHandover(h) == nil {
			t.Errorf("%s: it holds", name)
		}
	}
}

func TestAHandoverThatWaitsWhenALedgerIsLostIsMadeBeforeItsRecovery(t *testing.T) {
	s := newScene(t)
	waiting := s.replacing(cash.Node(0))
	s.export(cash)
	byTheLost, _ := s.offerTo(cash, waiting)
	s.missCash()
	plan, err := s.draft(cash)
	must(t, err)
	s.Enact(s.consented(plan))
	s.Instruct(bonds)
	for range 2 {
		h, signs := s.offerTo(bonds, s.offered())
		story.Want(t, "the other ledger countersigns", signs, true)
		s.Order(h)
	}
	story.Want(t, "the epoch of the recovery", s.Net.Roster().Recovered(cash), 2)
	must(t, s.Net.Learn(byTheLost))
}

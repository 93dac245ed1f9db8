//go:build long

package faults

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	"korvane.example/korvane/client"
	"korvane.example/korvane/internal/lab/localnet"
	"korvane.example/korvane/protocol"
	"korvane.example/korvane/test/clockshift"
	"korvane.example/korvane/test/harness"
)

// separate cuts the council and ReserveLedger off from each other, and mends every other link.
func (s *story) separate() {
	s.cut(authorities, reserve)
	s.cut(reserve, authorities)
	s.Local.Mend(authorities, authorities)
	s.Local.Mend(reserve, reserve)
}

// deliver lets one group hear another until a cycle has come so far. The speaker can order nothing meanwhile.
func (s *story) deliver(speaker, hearer nodes, cycle uint64, attempt uint32, cash reach) {
	s.cut(speaker, speaker)
	s.Local.Mend(speaker, hearer)
	s.Local.Mend(hearer, speaker)
	s.await(fmt.Sprintf("attempt %d to have its cash %s", attempt, cash), func() bool {
		p := s.step(cycle)
		return p.attempt == attempt && p.cash == cash
	})
	s.separate()
}

// leaders returns the node that is to propose the next block in each group.
func (s *story) leaders() (leaders nodes) {
	for _, g := range protocol.Groups {
		furthest := slices.MaxFunc(s.infos(members(g)), func(a, b client.Info) int { return cmp.Compare(a.Height, b.Height) })
		id, err := protocol.ParseNodeID(furthest.Proposer)
		s.must(err)
		leaders = append(leaders, id)
	}
	return leaders
}

// Ledgers tell their closing balances, so withdrawals that race a cut-off seldom cost a cycle an attempt. Here one
// falls before each of the first two locks. The leaders die before the second attempt, and all 15 nodes while its cover is held.
func TestAThirdAttemptCommitsThoughNodesAreKilledOnTheWay(t *testing.T) {
	t.Parallel()
	t.Run("on a last try in version 2", func(t *testing.T) { thirdAttempt(t, 2, 0, client.Rejected) })
	t.Run("on a last try in version 3", func(t *testing.T) { thirdAttempt(t, 3, 0, client.Rejected) })
	t.Run("on a first try", func(t *testing.T) { thirdAttempt(t, protocol.Version, 1, client.Carried) })
}

func thirdAttempt(t *testing.T, version, carryCycles int, short client.State) {
	t.Parallel()
	const cycle, price = 1, 100
	g := protocol.DefaultGenesis("attempts")
	g.Version = version
	g.RaiseLimits(1_000_000)
	g.CycleMS = day.Milliseconds()
	g.CarryCycles = carryCycles
	noDeadline(&g, nil)
	tellQuietlyWith(t, g, localnet.Options{Binary: harness.Build(t, clockshift.Program), Relays: true}, 0, func(s *story) {
		buyer, seller := outsider(1), outsider(2)
		transact := func(ledger protocol.Group, kind protocol.TransactionKind, id, member string, amount uint64) protocol.Reason {
			postings := []protocol.Posting{{Member: member, Asset: s.assetOf(ledger), Amount: amount}}
			return s.issue(protocol.Transaction{Ledger: ledger, Kind: kind, ID: id, Postings: postings}).Reason
		}
		withdraw := func(id string) {
			if reason := transact(protocol.ReserveLedger, protocol.Burn, id, buyer, price); reason != protocol.OK {
				s.failf("the %s withdrawal got %s", id, reason)
			}
		}
		awaitCash := func(member string, available, locked uint64) {
			s.await(fmt.Sprintf("%s to have %d available and %d locked at every replica", member, available, locked), func() bool {
				return !slices.ContainsFunc(reserve, func(id protocol.NodeID) bool {
					held, err := s.as(member).UnconfirmedPositions(s.ctx, id, client.Query{})
					p := held.Of(protocol.CashName)
					return err != nil || p.Available != available || p.Locked != locked
				})
			})
		}
		crash := func() {
			s.kill(everyone...)
			s.start(everyone...)
		}
		awaitProposal := func(attempt uint32) {
			s.await(fmt.Sprint("TitleNet's receipt for attempt ", attempt), func() bool {
				p := s.step(cycle)
				return p.attempt == attempt && p.bonds == reported
			})
		}

		transact(protocol.ReserveLedger, protocol.Mint, "cash", buyer, 3*price)
		transact(protocol.TitleNet, protocol.Mint, "bonds", seller, 3)
		var identities []protocol.Identity
		for _, id := range []string{"a", "b", "c"} {
			o := s.trade(id, protocol.DateOf(time.Now()), price)
			s.wantAnswer(o, protocol.Answer{Cycle: cycle}, client.Pending)
			identities = append(identities, o.Identity)
		}

		s.separate()
		withdraw("first")
		s.passTime(day)
		awaitProposal(1)
		s.deliver(authorities, reserve, cycle, 1, locked)
		withdraw("second")
		leaders := s.leaders()
		s.kill(leaders...)
		s.deliver(reserve, authorities, cycle, 2, unsent)
		awaitProposal(2)
		s.deliver(authorities, reserve, cycle, 2, locked)
		s.start(leaders...)
		awaitCash(buyer, 0, price)

		// The council must fit the third attempt to a cover of which it has yet to hear, and the ledger must still hold it.
		crash()
		awaitCash(buyer, 0, price)
		s.deliver(reserve, authorities, cycle, 3, unsent)
		awaitProposal(3)
		crash()
		awaitCash(buyer, 0, price)

		s.Local.Heal()
		s.awaitCycle(cycle)
		awaitCash(buyer, 0, 0)
		awaitCash(seller, price, 0)
		states := map[client.State]int{}
		s.await("every trade to end", func() bool {
			statuses, err := s.as(buyer).Status(s.ctx, identities...)
			s.must(err)
			clear(states)
			for _, status := range statuses {
				states[status.State]++
			}
			return states[client.Pending] == 0
		})
		// From version 3 both ledgers lock the third, but a last try then waits for the time that the crashes took. The count begins again.
		attempts := uint32(3)
		if version > 2 && short == client.Rejected {
			attempts = 5
			ended, err := s.as(buyer).Cycle(s.ctx, cycle)
			s.must(err)
			if ended.Attempts[2].Cause != "outage" {
				s.failf("the attempts are %+v", ended.Attempts)
			}
		}
		if p := s.step(cycle); p.attempt != attempts || states[client.Settled] != 1 || states[short] != 2 {
			s.failf("the cycle ended at %v, and its trades are %v", p, states)
		}
		s.audited()
	})
}

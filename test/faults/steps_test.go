//go:build long

package faults

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/internal/lab/generate"
	"korvane.example/korvane/internal/lab/localnet"
	"korvane.example/korvane/protocol"
)

// A reach says how far an attempt has come with one ledger.
type reach string

const (
	unsent   reach = "unsent"   // The ledger's log lacks the lock.
	locked   reach = "locked"   // The ledger's log has it.
	reported reach = "reported" // The council's log has the receipt.
	applied  reach = "applied"  // The ledger's log has the commit.
)

// A step is where a cycle stands, as the three logs on disk tell it.
type step struct {
	cut         bool
	attempt     uint32 // The latest that either ledger has heard of.
	bonds, cash reach
}

func (p step) String() string {
	if !p.cut {
		return "not cut"
	}
	return fmt.Sprintf("attempt %d, bonds %s, cash %s", max(p.attempt, 1), p.bonds, p.cash)
}

func (s *story) step(cycle uint64) (p step) {
	council := s.entries(protocol.Council)
	has := func(slot protocol.Slot) bool {
		return slices.ContainsFunc(council, func(e machine.Entry) bool { return e.Claim.Slot == slot })
	}
	p.cut = slices.ContainsFunc(council, func(e machine.Entry) bool {
		return e.Claim.Kind == protocol.Cut && e.Claim.Number >= cycle
	})
	follow := func(ledger protocol.Group) (attempt uint32, r reach) {
		var digest protocol.Hash
		for _, e := range s.entries(ledger) {
			if e.Claim.Kind != protocol.Instruction {
				continue
			}
			for _, item := range e.Items {
				switch step, _ := wire.Parse(item, protocol.ReadStep); step := step.(type) {
				case protocol.Lock:
					if step.Proposal.Cycle == cycle && step.Proposal.Attempt > attempt {
						attempt, digest, r = step.Proposal.Attempt, s.Network.ProposalDigest(&step.Proposal), locked
						if has(protocol.Slot{Kind: protocol.Receipt, Stream: uint16(ledger), Number: e.Claim.Number}) {
							r = reported
						}
					}
				case protocol.Certificate:
					if step == (protocol.Certificate{Digest: digest, Verdict: protocol.Commit}) {
						r = applied
					}
				}
			}
		}
		return attempt, r
	}
	bondsAttempt, bonds := follow(protocol.TitleNet)
	cashAttempt, cash := follow(protocol.ReserveLedger)
	p.attempt, p.bonds, p.cash = max(bondsAttempt, cashAttempt), unsent, unsent
	if bondsAttempt > 0 && bondsAttempt == p.attempt {
		p.bonds = bonds
	}
	if cashAttempt > 0 && cashAttempt == p.attempt {
		p.cash = cash
	}
	return p
}

func noDeadline(g *protocol.Genesis, _ *localnet.Options) { g.DeadlineMS = time.Hour.Milliseconds() }

// isolate cuts the council off from both ledgers, and lets each group talk within itself.
func (s *story) isolate() {
	s.must(s.Local.Partition(authorities...))
	for _, g := range protocol.Groups {
		s.Local.Mend(members(g), members(g))
	}
}

// TestCrashAtEveryStep walks one cycle from its cut-off to its commit, and kills all 15 nodes after every step.
// A group cannot order anything while the links inside it are cut, so it is clear who takes the next one.
func TestCrashAtEveryStep(t *testing.T) {
	t.Parallel()
	tell(t, cycles(t, generate.Margin, 8), noDeadline, func(s *story) {
		// Slow clocks hold the cut-off back until the cycles before it are over, however long they take.
		s.awaitCycle(s.CyclesBefore + 1)
		s.setClocks(-30*time.Minute, authorities[:3]...)
		var cycle uint64
		s.await("a cycle that is due and not cut, with none before it", func() bool {
			cycle = s.closed() + 1
			s.awaitCycle(cycle - 1)
			s.sleep(max(time.Until(s.Network.Cutoff(cycle)), 200*time.Millisecond))
			return !s.step(cycle).cut
		})
		for _, id := range authorities {
			s.Local.Configure(id, localnet.NodeOptions{})
		}

		var crashes []step
		crashIfMoved := func() {
			for len(crashes) == 0 || s.step(cycle) != crashes[len(crashes)-1] {
				s.kill(everyone...)
				crashes = append(crashes, s.step(cycle))
				s.t.Log("killed everything at:", crashes[len(crashes)-1])
				s.isolate()
				s.start(everyone...)
			}
		}
		crashIfMoved()
		s.await("the cut", func() bool { return s.closed() >= cycle })
		crashIfMoved()

		turns := [][2]nodes{{titleNet, authorities}, {authorities, titleNet}, {reserve, authorities}, {authorities, reserve}}
		for turn, idle := 0, 0; !crashes[len(crashes)-1].done(); turn++ {
			if turn == 100 {
				s.failf("cycle %d is stuck at: %v", cycle, s.step(cycle))
			}
			hearer, speaker := turns[turn%len(turns)][0], turns[turn%len(turns)][1]
			s.cut(speaker, speaker)
			s.Local.Mend(hearer, speaker)
			s.Local.Mend(speaker, hearer)
			// Some turns have no step to take. If a whole round has none, the host needs longer ones, up to the
			// three seconds in which settlement is meant to resume.
			if idle++; s.within(time.Duration(min(1+idle/len(turns), 3))*time.Second, func() bool { return s.step(cycle) != crashes[len(crashes)-1] }) {
				idle = 0
			}
			crashIfMoved()
			s.isolate()
			crashIfMoved()
		}
		for _, want := range [][2]reach{
			{unsent, unsent}, {locked, unsent}, {reported, unsent}, {reported, locked}, {reported, reported}, {applied, reported}, {applied, applied},
		} {
			if !slices.ContainsFunc(crashes, func(p step) bool {
				return p.cut && ([2]reach{p.bonds, p.cash} == want || [2]reach{p.cash, p.bonds} == want)
			}) {
				s.failf("no crash fell where one ledger was %s and the other %s", want[0], want[1])
			}
		}
		s.Local.Heal()
	})
}

func (p step) done() bool { return p.bonds == applied && p.cash == applied }

// TestCrashesSweepTheCycle kills everything ever later after a cut-off. Unlike
// TestCrashAtEveryStep it lands in the middle of votes and writes, wherever that may be.
func TestCrashesSweepTheCycle(t *testing.T) {
	t.Parallel()
	tell(t, cycles(t, generate.Margin, 20), nil, func(s *story) {
		for offset := time.Duration(0); offset <= 140*time.Millisecond; offset += 14 * time.Millisecond {
			s.awaitCycle(s.next() - 1)
			cycle := s.next()
			s.sleep(time.Until(s.Network.Cutoff(cycle).Add(offset)))
			s.kill(everyone...)
			s.t.Logf("killed everything %v after the cut-off, at: %v", offset, s.step(cycle))
			s.start(everyone...)
		}
	})
}

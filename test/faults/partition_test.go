//go:build long

package faults

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"korvane.example/korvane/client"
	"korvane.example/korvane/internal/lab/generate"
	"korvane.example/korvane/internal/lab/localnet"
	"korvane.example/korvane/internal/lab/workload"
	"korvane.example/korvane/protocol"
	"korvane.example/korvane/test/harness"
)

// deadline is short, so that a test can outlast it several times.
const deadline = time.Second

func shortDeadline(g *protocol.Genesis, _ *localnet.Options) { g.DeadlineMS = deadline.Milliseconds() }

func (s *story) dropMessages(what string, ids ...protocol.NodeID) {
	s.must(harness.Drop(s.Local, what, ids...))
}

// droppingAt adjusts as another function does, and has some nodes run harness.DroppingProgram.
func droppingAt(t *testing.T, ids nodes, adjust func(*protocol.Genesis, *localnet.Options)) func(*protocol.Genesis, *localnet.Options) {
	program := harness.Build(t, harness.DroppingProgram)
	return func(g *protocol.Genesis, o *localnet.Options) {
		adjust(g, o)
		for _, id := range ids {
			o.Nodes[id] = localnet.NodeOptions{Binary: program}
		}
	}
}

func (s *story) beforeALock(ledger nodes, fault func(cycle uint64) error) (cycle uint64) {
	ctx, cancel := context.WithTimeout(s.ctx, hung)
	defer cancel()
	cycle, err := harness.BeforeALock(ctx, s.Local, ledger, fault)
	s.must(err)
	return cycle
}

// lockedAt adds up what the workload's members have locked at one replica.
func (s *story) lockedAt(id protocol.NodeID) (sum uint64) {
	for m := range s.w.Members {
		held, err := s.Member(workload.Member(m)).UnconfirmedPositions(s.ctx, id, client.Query{})
		s.must(err)
		for _, p := range held.Positions {
			sum += p.Locked
		}
	}
	return sum
}

// holdLocked keeps a cycle from its verdict once TitleNet has its lock, by keeping ReserveLedger's receipts from the council.
func (s *story) holdLocked() (cycle uint64) {
	cycle = s.beforeALock(reserve, func(cycle uint64) error {
		// The replicas must ask for the lock again, which they cannot once the link is cut. None may have it until all are mute.
		s.dropMessages(fmt.Sprint("mute ", cycle), reserve...)
		s.dropMessages("mute", reserve...)
		s.await("ReserveLedger to have the lock", func() bool { return s.step(cycle).cash == locked })
		return s.Local.Cut(reserve, authorities)
	})
	s.await("a cycle to be held up", func() bool {
		return s.closed() > cycle && s.step(cycle).bonds == reported && s.step(cycle).cash == locked
	})
	return cycle
}

func TestCutOffsPassWhileACycleIsLocked(t *testing.T) {
	t.Parallel()
	tell(t, cycles(t, generate.Margin, 9), droppingAt(t, reserve, noDeadline), func(s *story) {
		s.awaitCycle(s.CyclesBefore + 1)
		cycle := s.holdLocked()
		s.await("four more cut-offs", func() bool { return s.closed() >= cycle+4 })
		if got := s.settled(everyone...); got >= cycle {
			s.failf("cycle %d settled without ReserveLedger's receipt", got)
		}
		s.Local.Heal()
	})
}

func TestFourAuthoritiesAreOutOfReachPastTheDeadline(t *testing.T) {
	t.Parallel()
	// The workload has no reservations, so all that is locked is the cycle's.
	w := cycles(t, generate.Gridlock, 30)
	w.Events = nil
	program := harness.Build(t, harness.DroppingProgram)
	tell(t, w, func(g *protocol.Genesis, o *localnet.Options) {
		shortDeadline(g, o)
		// The first cycle that locks any cash stays locked, however late the partition falls.
		o.Binary = program
		for _, id := range authorities {
			o.Nodes[id] = localnet.NodeOptions{Env: []string{"KORVANE_DROP=patient"}}
		}
		for _, id := range reserve {
			o.Nodes[id] = localnet.NodeOptions{Env: []string{"KORVANE_DROP=holding"}}
		}
	}, func(s *story) {
		var holder int
		s.await("a cycle to be locked", func() bool {
			holder = slices.IndexFunc(reserve, func(id protocol.NodeID) bool { return s.logged(id, "holding receipts back") > 0 })
			return holder >= 0
		})
		cycle, before := s.settled(authorities...)+1, s.lockedAt(reserve[holder])
		if before == 0 {
			s.failf("cycle %d has locked no cash", cycle)
		}
		s.must(s.Local.Partition(authorities[:4]...))
		s.dropMessages("", everyone...)
		s.sleep(3 * deadline)
		if after := s.lockedAt(reserve[holder]); after != before || s.settled(everyone...) >= cycle {
			s.failf("without a quorum, locked cash went from %d to %d, and cycle %d became %d", before, after, cycle, s.settled(everyone...)+1)
		}
		s.Local.Heal()
	})
}

func TestALedgerIsOutOfReachPastTheDeadline(t *testing.T) {
	t.Parallel()
	for _, away := range []nodes{titleNet, reserve} {
		t.Run(away[0].Group().String(), func(t *testing.T) {
			t.Parallel()
			tell(t, cycles(t, generate.Margin, 7), droppingAt(t, away, shortDeadline), func(s *story) {
				s.awaitCycle(s.CyclesBefore + 1)
				s.beforeALock(away, func(uint64) error { return s.Local.Partition(away...) })
				var cycle client.Cycle
				s.await("an abort for the deadline", func() bool {
					cycle = s.cycle(s.settled(authorities...) + 1)
					n := len(cycle.Attempts)
					return n > 0 && cycle.Attempts[n-1].Cause == "deadline" && s.closed() > cycle.Number+2
				})
				s.sleep(2 * deadline)
				if later := s.cycle(cycle.Number); len(later.Attempts) > len(cycle.Attempts) {
					s.failf("cycle %d was tried again before both ledgers had its abort", cycle.Number)
				}
				s.Local.Heal()
			})
		})
	}
}

// The ledger applies the first cycle's commit, and is cut off before the council has its receipt.
func TestALedgerIsOutOfReachBetweenACommitAndItsReceipt(t *testing.T) {
	t.Parallel()
	// The workload has no reservations, so every commit is a cycle's.
	w := cycles(t, generate.Margin, 7)
	w.Events = nil
	program := harness.Build(t, harness.DroppingProgram)
	tell(t, w, func(g *protocol.Genesis, o *localnet.Options) {
		shortDeadline(g, o)
		for _, id := range reserve {
			o.Nodes[id] = localnet.NodeOptions{Binary: program, Env: []string{"KORVANE_DROP=committed"}}
		}
	}, func(s *story) {
		s.awaitCycle(1)
		s.must(s.Local.Partition(reserve...))
		s.dropMessages("", reserve...)
		last := s.next() + 2
		s.await("three more cut-offs", func() bool { return s.closed() >= last })
		if p := s.step(2); p.attempt > 0 || s.settled(everyone...) != 1 {
			s.failf("without the receipt of cycle 1's commit, cycle 2 has come to %s", p)
		}
		s.Local.Heal()
		s.settles()
	})
}

func TestPartitions(t *testing.T) {
	t.Parallel()
	four, three := authorities[:4], authorities[4:]
	tell(t, cycles(t, generate.Messy, 20), shortDeadline, func(s *story) {
		for _, c := range []struct {
			name   string
			cuts   [][2]nodes // From, to.
			goesOn bool
		}{
			{"4|3, and both sides reach the ledgers", [][2]nodes{{four, three}, {three, four}}, false},
			{"4|3, and each side has one ledger", [][2]nodes{
				{slices.Concat(four, titleNet), slices.Concat(three, reserve)}, {slices.Concat(three, reserve), slices.Concat(four, titleNet)},
			}, false},
			{"four hear three, but not the reverse", [][2]nodes{{three, four}}, false},
			{"the ledgers hear nothing", [][2]nodes{{authorities, replicas}}, false},
			{"as many as may fail are deaf", [][2]nodes{{everyone, nodes{0, 1, titleNet[0], reserve[0]}}}, true},
			{"as many as may fail are mute", [][2]nodes{{nodes{2, 3, titleNet[1], reserve[1]}, everyone}}, true},
		} {
			s.t.Log(c.name)
			s.sleep(time.Until(s.Network.Cutoff(s.next()).Add(20 * time.Millisecond)))
			for _, cut := range c.cuts {
				s.cut(cut[0], cut[1])
			}
			if cycle := s.next(); c.goesOn {
				s.awaitCycle(cycle + 1)
			} else if s.sleep(2 * deadline); s.settled(everyone...) >= cycle {
				s.failf("%s, and yet cycle %d settled", c.name, cycle)
			}
			s.Local.Heal()
			s.awaitCycle(s.next() - 1)
		}
	})
}

func TestEverythingDiesAndABareQuorumRestarts(t *testing.T) {
	t.Parallel()
	tell(t, cycles(t, generate.Messy, 10), nil, func(s *story) {
		s.awaitCycle(s.CyclesBefore + 1)
		// The second quorum includes all who missed what the first one did.
		for _, quorum := range []nodes{
			slices.Concat(authorities[:5], titleNet[:3], reserve[:3]), slices.Concat(authorities[2:], titleNet[1:], reserve[1:]),
		} {
			s.sleep(time.Until(s.Network.Cutoff(s.next()).Add(30 * time.Millisecond)))
			s.kill(everyone...)
			s.start(quorum...)
			s.settles()
		}
	})
}

func TestSkewedClocks(t *testing.T) {
	t.Parallel()
	skew := func(s *story, offsets map[protocol.NodeID]time.Duration) {
		for id, offset := range offsets {
			s.setClocks(offset, id)
		}
	}
	tell(t, cycles(t, generate.Messy, 10), nil, func(s *story) {
		// The check sees a cut-off that comes early. One that never comes ends the story.
		for _, offsets := range []map[protocol.NodeID]time.Duration{
			{0: 24 * time.Hour, 1: time.Minute, titleNet[0]: 24 * time.Hour, reserve[0]: -24 * time.Hour},
			{0: -24 * time.Hour, 1: -time.Minute},
			{0: 700 * time.Millisecond, 1: 300 * time.Millisecond, 2: 100 * time.Millisecond, 3: -200 * time.Millisecond, 4: -600 * time.Millisecond},
		} {
			skew(s, offsets)
			s.settles()
			if closed := s.closed(); closed >= s.next() {
				s.failf("cycle %d was cut before its time", closed)
			}
		}
		// A node that is a day out takes every auth token for expired or forged, and these two have yet to show their books.
		skew(s, map[protocol.NodeID]time.Duration{titleNet[0]: 0, reserve[0]: 0})
	})
}

// TestOneNodeAloneSeesADecision is the schedule that forked SmartBFT: one node decides a
// block, and the rest restart while they change rounds without it. Package consensus
// scripts it message by message. Here it is done to real processes, by their links.
//
// As many as may fail never see the block, so just a quorum votes for it. The vote of one of
// those reaches nobody. It alone can decide, and only the others' locks protect its decision.
func TestOneNodeAloneSeesADecision(t *testing.T) {
	t.Parallel()
	program := harness.Build(t, harness.DroppingProgram)
	tell(t, cycles(t, generate.Margin, 12), func(_ *protocol.Genesis, o *localnet.Options) { o.Binary = program }, func(s *story) {
		for _, group := range []nodes{authorities, reserve} {
			lone, rest := group[:1], group[1:]
			blind := rest[:group[0].Group().Faults()]
			s.awaitCycle(s.closed() + 1)

			// The dropping goes on while the group is down, for a height at which nobody can have voted.
			s.kill(group...)
			var height uint64
			for _, id := range group {
				if blocks := s.blocks(id); len(blocks) > 0 {
					height = max(height, blocks[len(blocks)-1].Height+3)
				}
			}
			s.dropMessages(fmt.Sprint("lone ", height), lone...)
			s.dropMessages(fmt.Sprint("blind ", height), blind...)
			s.start(group...)
			s.await("one node to decide", func() bool { return s.height(lone...) == height })
			s.must(s.Local.Partition(lone...))

			changingRounds := func() {
				proposers := map[string]bool{}
				s.await("the rest to change rounds", func() bool {
					if info := s.infos(rest[len(blind):])[0]; info.Signing && info.Height == height-1 {
						proposers[info.Proposer] = true
					}
					return len(proposers) > 2
				})
				if got := s.height(rest...); got >= height {
					s.failf("the rest are at height %d, so %s did not decide block %d alone", got, lone[0], height)
				}
			}
			// The first restart is sure to fall between rounds that fail. After it they are free to decide.
			changingRounds()
			s.kill(rest...)
			s.start(rest...)
			changingRounds()
			for _, lasts := range []time.Duration{0, 50 * time.Millisecond, 300 * time.Millisecond} {
				s.sleep(lasts)
				s.kill(rest...)
				s.dropMessages("", blind...)
				s.start(rest...)
			}
			for _, id := range rest {
				s.await("the rest to go on", func() bool { return s.height(id) >= height })
				if a, b := s.block(lone[0], height), s.block(id, height); !slices.EqualFunc(a.Entries, b.Entries, bytes.Equal) {
					s.failf("%s and %s decided different blocks at height %d", lone[0], id, height)
				}
			}
			s.dropMessages("", lone...)
			s.Local.Heal()
			s.leanOn(lone, nil)
		}
	})
}

//go:build long

package faults

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"korvane.example/korvane/client"
	"korvane.example/korvane/internal/lab/generate"
	"korvane.example/korvane/internal/lab/localnet"
	"korvane.example/korvane/protocol"
	"korvane.example/korvane/test/clockshift"
	"korvane.example/korvane/test/harness"
)

// command runs the shipped program against the story's network, and returns its output and its exit code.
func (s *story) command(program string, args ...string) (string, int) {
	cmd := exec.CommandContext(s.ctx, program, append(args, "--genesis", s.Local.GenesisPath(), "--timeout", hung.String())...)
	out, _ := cmd.CombinedOutput() // The exit code says what the error would.
	return string(out), cmd.ProcessState.ExitCode()
}

// awaitStatus waits until korvane status prints a phrase, and exits with a code that is accepted.
func (s *story) awaitStatus(program, phrase string, accept func(code int) bool) {
	var out string
	var code int
	if !s.within(hung, func() bool {
		out, code = s.command(program, "status")
		return accept(code) && strings.Contains(out, phrase)
	}) {
		s.failf("korvane status exits with %d, and does not say %q:\n%s", code, phrase, out)
	}
}

// voteRound returns the round of clock votes that an authority has reached, or zero if it does not say.
func (s *story) voteRound(id protocol.NodeID) (round float64) {
	response, err := http.Get("http://" + s.Local.DebugAddress(id) + "/metrics")
	if err != nil {
		return 0
	}
	defer response.Body.Close()
	metrics, _ := io.ReadAll(response.Body)
	_, value, _ := strings.Cut(string(metrics), "\nkorvane_vote_round ")
	_, _ = fmt.Sscan(value, &round)
	return round
}

// TestFiveClocksJumpAndNoCycleClosesEarly moves five hosts' clocks by eight days under load, first ahead and then back.
func TestFiveClocksJumpAndNoCycleClosesEarly(t *testing.T) {
	t.Parallel()
	program, shiftable, clocks := harness.Korvane(t), harness.Build(t, clockshift.Program), clockshift.Clocks(t.TempDir())
	tell(t, cycles(t, generate.Messy, 14), func(_ *protocol.Genesis, o *localnet.Options) {
		o.Binary = shiftable
		o.Env = append(o.Env, clocks.Env())
	}, func(s *story) {
		hosts := slices.Concat(authorities[:5], titleNet[:3], reserve[:3])
		for _, jump := range []struct{ by, lasts time.Duration }{{by: 8 * day, lasts: 10 * time.Second}, {by: -8 * day, lasts: 2 * time.Second}} {
			s.must(clocks.Set(jump.by, 0, hosts...))
			if s.within(jump.lasts, func() bool { return s.closed() >= s.next() }) {
				s.failf("cycle %d was cut before its time", s.closed())
			}
			s.settles()
			s.cycle(1) // The nodes still take auth tokens.
			s.awaitStatus(program, fmt.Sprintf("authority/4 (%+dh0m0s)", jump.by/time.Hour), func(code int) bool { return code != 0 })
			s.must(clocks.Set(0, 0, hosts...))
		}
		s.settles()
	})
}

// TestWrongClocksAtDifferentMomentsDoNotAddUp has five authorities vote for early cuts, one after another. The other
// two never stop. Like a Byzantine authority they keep every signature, and order any cut for which they have five.
func TestWrongClocksAtDifferentMomentsDoNotAddUp(t *testing.T) {
	t.Parallel()
	t.Run("in version 2", func(t *testing.T) { wrongClocksInTurn(t, 2, nil) })
	// From version 3 they vote only if a ledger's clocks are as wrong.
	t.Run("with a witness", func(t *testing.T) { wrongClocksInTurn(t, protocol.Version, reserve) })
}

func wrongClocksInTurn(t *testing.T, version int, witnesses nodes) {
	t.Parallel()
	g := protocol.DefaultGenesis("clocks")
	g.Version = version
	g.CycleMS = time.Hour.Milliseconds()
	tellQuietly(t, g, 0, 0, func(s *story) {
		s.setClocks(28*time.Hour, witnesses...)
		collector := authorities[6]
		for _, id := range authorities[:5] {
			s.setClocks(28*time.Hour, id)
			s.sleep(time.Second)
			s.kill(id)
			round := s.voteRound(collector)
			s.Local.Configure(id, localnet.NodeOptions{})
			s.start(id)
			s.await("the votes of that round to expire", func() bool { return s.voteRound(collector) > round })
		}
		if closed := s.closed(); closed != 0 {
			s.failf("%d cycles were cut before their time", closed)
		}
		s.setClocks(0, witnesses...)
		s.passTime(time.Hour)
		s.awaitCycle(1)
	})
}

// TestFiveWrongClocksAtARestartCutNothingEarly has the ledgers' clocks hold the council to the true time, and then let a true outage end.
func TestFiveWrongClocksAtARestartCutNothingEarly(t *testing.T) {
	t.Parallel()
	g := protocol.DefaultGenesis("witness")
	g.CycleMS = time.Hour.Milliseconds()
	tellQuietly(t, g, 0, 0, func(s *story) {
		wrong, watcher := authorities[:5], authorities[6]
		s.kill(wrong...)
		round := s.voteRound(watcher)
		s.must(s.clocks.Set(49*time.Hour, 0, wrong...))
		s.start(wrong...)
		// An authority asks for a new round only when it finds no cut due.
		s.await("the wrong clocks to vote", func() bool { return s.voteRound(watcher) > round || s.infos(nodes{watcher})[0].ClosedCycle > 0 })
		if closed := s.infos(nodes{watcher})[0].ClosedCycle; closed != 0 {
			s.failf("%d cycles were cut before their time", closed)
		}
		s.kill(everyone...)
		s.passTime(49 * time.Hour)
		s.start(everyone...)
		s.awaitCycle(49)
	})
}

// TestOperatorsRepairTheScheduleAfterARestartWithAWrongTime follows "Wrong clocks" in the runbook.
func TestOperatorsRepairTheScheduleAfterARestartWithAWrongTime(t *testing.T) {
	t.Parallel()
	const early = 8 * 6 // cycles
	g, program := protocol.DefaultGenesis("repair"), harness.Korvane(t)
	g.CycleMS, g.Shards = (4 * time.Hour).Milliseconds(), 2
	tellQuietly(t, g, 1, 0, func(s *story) {
		s.issue(protocol.Transaction{Ledger: protocol.TitleNet, Kind: protocol.Mint, ID: "bonds", Postings: []protocol.Posting{{Member: outsider(2), Asset: "GILT", Amount: 9}}})
		s.issue(protocol.Transaction{Ledger: protocol.ReserveLedger, Kind: protocol.Mint, ID: "cash", Postings: []protocol.Posting{{Member: outsider(1), Asset: protocol.CashName, Amount: 90}}})
		today := s.Network.Day(1)
		before, after := s.trade("before", today, 10), s.trade("after", today, 10)
		s.wantAnswer(before, protocol.Answer{Cycle: 1}, client.Pending)

		wrong := slices.Concat(authorities[:5], titleNet)
		restartAt := func(offset time.Duration) {
			s.kill(wrong...)
			s.must(s.clocks.Set(offset, 0, wrong...))
			s.start(wrong...)
		}
		restartAt(8 * day)
		s.awaitCycle(early)
		s.awaitStatus(program, "The time differs from this computer's at authority/0", func(code int) bool { return code == 3 })
		restartAt(0)
		s.awaitStatus(program, "AHEAD: Cycles have been cut too early", func(code int) bool { return code == 3 })
		s.wantAnswer(before, protocol.Answer{Cycle: 1}, client.Settled) // Its date is not forgotten.
		s.wantAnswer(after, protocol.Answer{Reason: protocol.StaleTradeDate}, client.Unknown)

		if out, code := s.command(program, "motion", "propose", "--authority", "0", "repair-schedule", "halt"); code != 2 {
			s.failf("a repair with another change exits with %d: %s", code, out)
		}
		var motion struct{ Motion, State string }
		vote := func(args ...string) {
			out, code := s.command(program, slices.Concat([]string{"motion"}, args, []string{"--json"})...)
			if strings.HasPrefix(out, "korvane motion propose: to repeat this safely") {
				_, out, _ = strings.Cut(out, "\n") // That line is on standard error.
			}
			if code != 0 || json.Unmarshal([]byte(out), &motion) != nil {
				s.failf("korvane motion %v exits with %d: %s", args, code, out)
			}
		}
		vote("propose", "--authority", "0", "repair-schedule")
		for _, authority := range []string{"1", "2", "5", "6", "6"} {
			vote("approve", "--authority", authority, motion.Motion)
		}
		if motion.State != "enacted" || s.closed() != early {
			s.failf("with five approvals the motion is %s, and cycle %d is cut", motion.State, s.closed())
		}
		s.awaitStatus(program, "SETTLING", func(code int) bool { return code == 0 })
		if out, code := s.command(program, "motion", "propose", "--authority", "0", "repair-schedule"); code != 3 {
			s.failf("a second repair exits with %d: %s", code, out)
		}

		s.wantAnswer(after, protocol.Answer{Cycle: early + 1}, client.Pending)
		s.wantAnswer(before, protocol.Answer{Cycle: 1}, client.Settled)
		s.kill(everyone...)
		s.start(everyone...)
		s.passTime(4 * time.Hour)
		s.awaitCycle(early + 1)

		// A feed that starts from the genesis does not wait eight days for the cycles that were cut early.
		ctx, cancel := context.WithTimeout(s.ctx, hung)
		defer cancel()
		var outcomes []string
		for page, err := range s.as(before.Buyer).Outcomes(ctx, client.Cursor{}, early+1) {
			s.must(err)
			for _, o := range page.Outcomes {
				outcomes = append(outcomes, fmt.Sprint(o.TradeID, " ", o.State, " ", o.Cycle))
			}
		}
		if want := []string{"before settled 1", fmt.Sprint("after settled ", early+1)}; !slices.Equal(outcomes, want) {
			s.failf("the outcomes are %q", outcomes)
		}
		if f := s.audited(); f.Saved != 2 || f.Settled != 2 || f.Cycles != early+1 {
			s.failf("the audit found %+v", f)
		}
	})
}

// TestARunningFeedFollowsAShorterCycle gives a feed so many short cycles that it would hang if it kept to the old schedule.
func TestARunningFeedFollowsAShorterCycle(t *testing.T) {
	t.Parallel()
	g := protocol.DefaultGenesis("feed")
	g.CycleMS = 6000
	tellQuietly(t, g, 0, 0, func(s *story) {
		operators := client.New(s.Network)
		defer operators.Close()
		ctx, cancel := context.WithTimeout(s.ctx, hung)
		defer cancel()
		last := uint64(client.Forever)
		for page, err := range s.as(outsider(1)).Outcomes(ctx, client.Cursor{}, client.Forever) {
			s.must(err)
			if last == client.Forever {
				s.must(s.Local.Enact(ctx, operators, protocol.SetCycle{MS: 200}))
				last = operators.Network().Since + 30
			}
			if page.Next.Cycle > last {
				break
			}
		}
		if s.client.Network().CycleMS != 200 {
			s.failf("the feed's client has not learnt of the amendment")
		}
	})
}

//go:build long

package faults

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"korvane.example/korvane/client"
	"korvane.example/korvane/internal/lab/localnet"
	"korvane.example/korvane/protocol"
	"korvane.example/korvane/test/harness"
)

// councilProcessHas reports whether an obligation is among the blobs of an authority's own process.
func (s *story) councilProcessHas(id protocol.NodeID, o protocol.Obligation) bool {
	segments, err := filepath.Glob(filepath.Join(s.processes(id)[0].DataDir(), "blobs", "segments", "*"))
	s.must(err)
	return slices.ContainsFunc(segments, func(path string) bool {
		stored, err := os.ReadFile(path)
		s.must(err)
		return bytes.Contains(stored, o.BuyerSignature[:])
	})
}

// Trades are saved while two authorities are down, and the logs are pruned. Afterwards the workers that stored those trades
// crash. Their council processes have stood by, so all seven authorities can then be up, and each has a holder.
func TestACycleSettlesThoughItsBatchWasOrderedOnWorkersThatHaveStoppedSince(t *testing.T) {
	t.Parallel()
	g := protocol.DefaultGenesis("stopped workers")
	g.Shards = 1
	tellOverDays(t, g, 0, 0, func(s *story) {
		storers, latecomers, date := authorities[:5], authorities[5:], s.Network.Day(1)
		for _, id := range storers {
			_, err := s.Local.AddWorker(id, 0)
			s.must(err)
			s.must(s.processes(id)[1].Start())
		}
		for _, id := range storers {
			s.awaitHolders(id, 1)
		}
		s.kill(latecomers...)
		early, late := s.trade("before the pruning", date, 100), s.trade("after the pruning", date, 100)
		s.wantAnswer(early, protocol.Answer{Cycle: 1}, client.Pending)
		s.pruneLogs(protocol.Council)
		s.wantAnswer(late, protocol.Answer{Cycle: 1}, client.Pending)
		for _, id := range storers {
			s.await("the standby to have the last batch", func() bool { return s.councilProcessHas(id, late) })
		}

		for _, id := range storers {
			s.must(s.processes(id)[1].Kill())
		}
		s.start(latecomers...)
		s.passTime(day)
		s.await("the cycle to settle without the workers that had stored its batches", func() bool {
			return !slices.ContainsFunc(s.infos(authorities), func(info client.Info) bool { return info.SettledCycle == 0 })
		})
		for _, trade := range []protocol.Obligation{early, late} {
			answers, err := s.as(trade.Buyer).Submit(s.ctx, trade)
			s.must(err)
			if answers[0].Answer != (protocol.Answer{Cycle: 1}) {
				s.failf("a retry of the trade %s got %+v", trade.TradeID, answers[0])
			}
		}
		for _, id := range storers {
			s.must(s.processes(id)[1].Start())
		}
	})
}

// The five workers that have stored a batch crash before any other process has fetched it, as these standbys never do.
func TestCyclesSettleWhileEveryHolderOfABatchIsStopped(t *testing.T) {
	t.Parallel()
	g := protocol.DefaultGenesis("workers that stop at once")
	g.CycleMS, g.Shards = day.Milliseconds(), 1
	starved := harness.Build(t, "korvane.example/korvane/test/faults/starved")
	tellQuietlyWith(t, g, localnet.Options{Binary: starved}, 0, func(s *story) {
		storers, absent := authorities[:5], authorities[5:]
		for _, id := range authorities {
			_, err := s.Local.AddWorker(id, 0)
			s.must(err)
			s.must(s.processes(id)[1].Start())
		}
		for _, id := range authorities {
			s.awaitHolders(id, 1)
		}
		s.kill(absent...)
		trade := s.trade("on five workers", s.Network.Day(1), 100)
		s.wantAnswer(trade, protocol.Answer{Cycle: 1}, client.Pending)

		s.kill(storers...)
		for _, id := range storers {
			s.must(s.processes(id)[0].Start())
		}
		s.passTime(day)
		s.await("the cycle to settle without the workers that had stored its batch", func() bool {
			return !slices.ContainsFunc(s.infos(storers), func(info client.Info) bool { return info.SettledCycle == 0 })
		})
		for _, id := range storers {
			s.must(s.processes(id)[1].Start())
		}
		s.start(absent...)
	})
}

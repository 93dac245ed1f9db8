//go:build long

package faults

import (
	"bytes"
	"context"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"korvane.example/korvane/api"
	pb "korvane.example/korvane/api/korvane/v1"
	rpc "korvane.example/korvane/api/korvane/v1/korvanev1connect"
	"korvane.example/korvane/internal/lab/generate"
	"korvane.example/korvane/internal/lab/localnet"
	"korvane.example/korvane/protocol"
)

// A worker vouches for a batch that is then not ordered, here for want of a quorum. If its
// authority is to go on without that worker, the council process must have the batch, until it lapses.
func TestABatchThatIsHeldBackOutlivesTheWorkerThatStoredIt(t *testing.T) {
	t.Parallel()
	tell(t, cycles(t, generate.Margin, 4), func(g *protocol.Genesis, o *localnet.Options) {
		g.Shards = 1
		o.WorkersAt = map[protocol.NodeID]int{}
		for _, id := range authorities {
			o.WorkersAt[id] = 0
		}
	}, func(s *story) {
		mover, origin, absent := authorities[0], authorities[1], authorities[4:]
		_, err := s.Local.AddWorker(mover, 0)
		s.must(err)
		councilProcess, worker := s.processes(mover)[0], s.processes(mover)[1]
		s.must(worker.Start())
		s.awaitHolders(mover, 1)
		// An origin has only a few batches awaiting a quorum, so the workload's must be through.
		s.awaitCycle(s.CyclesBefore + 4)

		// The row conflicts with a saved one, so it is in no other batch and changes nothing.
		trade := s.w.Trades[0]
		s.submit([]protocol.Obligation{s.sign(trade)})
		trade.Quantity++
		row := s.sign(trade)
		s.kill(absent...)
		request := &pb.SubmitRequest{Pass: s.authToken(row.Buyer, s.Local.MemberKeyPath(row.Buyer)), Obligations: []*pb.Obligation{api.FromObligation(&row)}}
		clearing := rpc.NewClearingServiceClient(s.listed(origin))
		hasCopy := func() bool {
			copies, err := filepath.Glob(filepath.Join(councilProcess.DataDir(), "blobs", "unordered", "*[0-9a-f]"))
			s.must(err)
			return slices.ContainsFunc(copies, func(path string) bool {
				stored, _ := os.ReadFile(path) // It may have been deleted since.
				return bytes.Contains(stored, row.BuyerSignature[:])
			})
		}
		s.await("the council process to have a copy", func() bool {
			ctx, cancel := context.WithTimeout(s.ctx, 2*time.Second)
			defer cancel()
			_, _ = clearing.Submit(ctx, request) // It can get no answer.
			return hasCopy()
		})
		s.must(worker.Kill())
		s.start(absent...)
		s.awaitHolders(mover, 0)
		s.settles()
		s.must(worker.Start())
		s.await("the copy to be deleted", func() bool { return !hasCopy() })
	})
}

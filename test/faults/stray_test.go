//go:build long

package faults

import (
	"encoding/binary"
	"errors"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"connectrpc.com/connect/v2"

	pb "korvane.example/korvane/api/korvane/v1"
	rpc "korvane.example/korvane/api/korvane/v1/korvanev1connect"
	"korvane.example/korvane/internal/core/intake"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/internal/lab/generate"
	"korvane.example/korvane/internal/lab/localnet"
	"korvane.example/korvane/internal/lab/workload"
	"korvane.example/korvane/internal/replica"
	"korvane.example/korvane/internal/replica/transport"
	"korvane.example/korvane/internal/storage/blob"
	"korvane.example/korvane/protocol"
)

// A batch is stored, its shard moves at every authority that has it, and only then is it ordered. A
// Byzantine node can arrange that, and so can workers that all fall silent for a moment.
func TestABatchIsFoundWhereItsShardUsedToBe(t *testing.T) {
	t.Parallel()
	tell(t, cycles(t, generate.Margin, 4), func(g *protocol.Genesis, o *localnet.Options) {
		g.Shards, o.WorkersAt = 1, map[protocol.NodeID]int{}
		for _, id := range authorities {
			o.WorkersAt[id] = 0
		}
	}, func(s *story) {
		mover, byzantine, target := authorities[0], authorities[3], authorities[6]
		move := func(holder int) {
			_, err := s.Local.AddWorker(mover, 0)
			s.must(err)
			s.must(s.processes(mover)[holder].Start())
			s.awaitHolders(mover, holder)
		}
		s.awaitCycle(s.CyclesBefore + 1)
		// The batch names a cycle so far ahead that it cannot lapse, however slow this host is.
		store := func(folder string, nonce uint64) protocol.Attestation {
			batch := intake.Batch{Header: intake.Header{Origin: byzantine.Index(), Nonce: nonce, Cycle: s.Network.LastCycle()}, Rows: intake.SignedRows(s.Network, s.sign(s.w.Trades[0]))}
			blobs, err := blob.Open(filepath.Join(folder, "blobs"))
			s.must(err)
			hashes, err := blobs.Put(batch.Encode())
			s.must(errors.Join(err, blobs.Close()))
			a := protocol.Attestation{Claim: intake.StoredClaim(0, batch.Cycle, hashes[0])}
			for i, id := range authorities[:5] {
				signature, err := s.keysOf(id).Attest.Sign(s.Network.ClaimDigest(a.Claim))
				s.must(err)
				a.Shares = append(a.Shares, protocol.SignatureShare{Signer: uint8(i), Signature: signature})
			}
			return a
		}

		// One is left behind in the council process, and one in a worker.
		move(1)
		s.kill(mover)
		held := []protocol.Attestation{store(s.processes(mover)[0].DataDir(), 1), store(s.processes(mover)[1].DataDir(), 2)}
		s.start(mover)
		move(2)

		s.kill(byzantine)
		links := s.impersonate(byzantine, s.keysOf(byzantine), target)
		defer links.Close()
		const kindEntries = 2
		for _, a := range held {
			entry := machine.Entry{Attestation: a}.Encode()
			s.await("the batch to be ordered", func() bool {
				links.Send(int(target), transport.Urgent, replica.TopicLog, append(binary.BigEndian.AppendUint32([]byte{kindEntries}, uint32(len(entry))), entry...))
				return slices.ContainsFunc(s.entries(protocol.Council), func(e machine.Entry) bool { return e.Claim == a.Claim })
			})
			s.settles()
		}
		s.must(links.Close())
		s.start(byzantine)
	})
}

// A worker cannot tell whether its shard was with another while it was silent.
func TestAWorkerThatWakesKnowsWhatWasAcknowledgedMeanwhile(t *testing.T) {
	t.Parallel()
	victim := authorities[5]
	tell(t, cycles(t, generate.Brief, 8), func(g *protocol.Genesis, o *localnet.Options) {
		g.Shards, o.WorkersAt = 1, map[protocol.NodeID]int{}
		for _, id := range authorities {
			o.WorkersAt[id] = 0
		}
	}, func(s *story) {
		_, err := s.Local.AddWorker(victim, 0)
		s.must(err)
		worker := s.processes(victim)[1]
		s.must(worker.Start())
		s.awaitHolders(victim, 1)
		s.must(worker.Pause())
		s.awaitHolders(victim, 0)
		s.awaitCycle(s.CyclesBefore + 1)

		// Each retry is a batch of its own, and cycles go by between them.
		retry := []protocol.Obligation{s.sign(s.w.Trades[0])}
		for range 4 {
			s.submit(retry)
			s.settles()
		}
		name := s.w.MemberName(s.w.Trades[0].Buyer)
		request := &pb.GetLastBatchRequest{Pass: s.authToken(name, s.Local.MemberKeyPath(name))}
		lastBatch := func(at *connect.Client) uint64 {
			return insist(s, func() (*pb.GetLastBatchResponse, error) {
				return rpc.NewFeedServiceClient(at).GetLastBatch(s.ctx, request)
			}).Batch
		}
		answered := lastBatch(s.listed(victim))

		// With its peers out of reach, it is slow to get those batches. One that is ordered just now may be
		// at neither process, and then it rightly gives no answer until they are back. Its first is what counts.
		s.cut(nodes{victim}, without(authorities, victim))
		s.hurt(workload.Resume, victim, 1)
		defer time.AfterFunc(10*time.Second, s.Local.Heal).Stop()
		if got := lastBatch(s.direct(victim, worker.APIAddress())); got < answered {
			s.failf("the authority had come to batch %d, and its worker answers as of batch %d", answered, got)
		}
		s.Local.Heal()
	})
}

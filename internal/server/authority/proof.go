package authority

import (
	"context"
	"fmt"

	"korvane.example/korvane/api"
	pb "korvane.example/korvane/api/korvane/v1"
	rpc "korvane.example/korvane/api/korvane/v1/korvanev1connect"
	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/core/council"
	"korvane.example/korvane/internal/core/intake"
	"korvane.example/korvane/internal/replica"
	"korvane.example/korvane/internal/server/apiserver"
	"korvane.example/korvane/protocol"
)

// proofsPerMember is how many calls for proofs one member may have under way at a process.
// Each may hold a whole batch in memory, and hash it.
const proofsPerMember = 4

// proofService builds proofs from the records. It signs nothing, but may have a certificate signed again.
type proofService struct {
	*service
	limiter *apiserver.Limiter
}

func newProofService(s *service) proofService {
	return proofService{service: s, limiter: apiserver.NewLimiter(s.node, 32*api.MaxRows).Share(proofsPerMember * api.MaxRows)}
}

// enter admits a call. A call passes a limiter once, since it holds its place until the response is sent.
func (s proofService) enter(ctx context.Context, authToken *pb.Pass) (leave func(), err error) {
	return s.limiter.Enter(ctx, authToken, api.MaxRows, api.MaxRows)
}

func (s proofService) GetRowProof(ctx context.Context, request *pb.GetRowProofRequest) (*pb.GetRowProofResponse, error) {
	leave, err := s.enter(ctx, request.Pass)
	if err != nil {
		return nil, err
	}
	defer leave()
	return s.proveRow(ctx, request)
}

// proveRow has the row proved by whichever of the authority's processes holds its shard.
func (s proofService) proveRow(ctx context.Context, request *pb.GetRowProofRequest) (*pb.GetRowProofResponse, error) {
	shard := s.node.Net().Shard(new(api.ToIdentity(request.Identity)))
	d, err := s.batcher(shard)
	if err == nil {
		return s.proveOwnRow(ctx, d, request)
	}
	worker := s.elsewhere(shard)
	if worker == nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, forwardTimeout)
	defer cancel()
	response, err := rpc.NewProofServiceClient(worker).GetRowProof(ctx, request)
	return response, fromWorker(err)
}

// proveOwnRow gives only the status unless the caller is a party, and the obligation has ended.
func (s proofService) proveOwnRow(ctx context.Context, d *batcher, request *pb.GetRowProofRequest) (*pb.GetRowProofResponse, error) {
	id := api.ToIdentity(request.Identity)
	statuses := make([]*pb.Status, 1)
	if err := s.lookUp(ctx, d, request.Pass, []protocol.Identity{id}, []int{0}, statuses); err != nil {
		return nil, fromWorker(err)
	}
	status := statuses[0]
	if status.State != pb.Status_STATE_SETTLED && status.State != pb.Status_STATE_REJECTED {
		return &pb.GetRowProofResponse{Status: status}, nil
	}

	var ref intake.Ref
	var remembered bool
	d.shard.View(func(shard *intake.Shard) { ref, remembered = shard.Find(&id) })
	if !remembered {
		return nil, api.Error(protocol.NotReady)
	}
	row, found := intake.FindRow(d.shard.History(), ref)
	if !found {
		return nil, api.Error(protocol.NotReady) // The council took the cycle from peers, ahead of this shard.
	}
	blob, err := s.node.Blob(replica.About(ctx, d.index), row.Batch)
	if err != nil {
		return nil, api.Error(protocol.NotReady)
	}
	var proof protocol.RowProof
	if ended := s.readCores.Do(ctx, request.Pass.Member, func() { proof, err = row.Prove(d.network(), blob) }); ended != nil {
		return nil, ended
	}
	if err != nil {
		s.node.Log.Warn("a row cannot be proved", "error", err)
		return nil, api.Error(protocol.NotReady)
	}
	return &pb.GetRowProofResponse{Status: status, Proof: proof.Append(nil)}, nil
}

func (s proofService) GetOutcomeProof(ctx context.Context, request *pb.GetOutcomeProofRequest) (*pb.GetOutcomeProofResponse, error) {
	leave, err := s.enter(ctx, request.Pass)
	if err != nil {
		return nil, err
	}
	defer leave()
	saved, err := s.proveRow(ctx, &pb.GetRowProofRequest{Pass: request.Pass, Identity: request.Identity})
	if err != nil {
		return nil, err
	}
	if saved.Proof == nil {
		return &pb.GetOutcomeProofResponse{Status: saved.Status}, nil
	}
	row, err := wire.Parse(saved.Proof, protocol.ReadRowProof)
	if err != nil {
		return nil, api.Error(protocol.NotReady)
	}
	ref, err := s.node.Net().Locate(&row, saved.Status.GetFirstCycle())
	if err != nil {
		return nil, api.Error(protocol.NotReady)
	}

	cycles := []uint64{ref.Cycle}
	if saved.Status.GetCycle() > ref.Cycle {
		cycles = append(cycles, saved.Status.Cycle)
	}
	var commits []protocol.CommitProof
	for _, cycle := range cycles {
		commit, err := s.proveCommit(ctx, request.Pass.Member, cycle)
		if err != nil {
			return nil, err
		}
		commits = append(commits, commit)
	}
	proof, ok := council.ProveOutcomeIn(s.council.History(), ref, cycles[len(cycles)-1])
	if !ok {
		return nil, api.Error(protocol.NotReady)
	}
	proof.Row = row
	proof.Commits = commits
	return &pb.GetOutcomeProofResponse{Status: saved.Status, Proof: proof.Encode()}, nil
}

func (s proofService) GetCommitProof(ctx context.Context, request *pb.GetCommitProofRequest) (*pb.GetCommitProofResponse, error) {
	leave, err := s.enter(ctx, request.Pass)
	if err != nil {
		return nil, err
	}
	defer leave()
	if request.Cycle == 0 {
		return nil, api.Error(protocol.Malformed)
	}
	proof, err := s.proveCommit(ctx, request.Pass.Member, request.Cycle)
	if err != nil {
		return nil, err
	}
	return &pb.GetCommitProofResponse{Proof: proof.Append(nil)}, nil
}

// proveCommit returns a path to a handover's accumulator if one includes the cycle, and otherwise the certificate.
func (s proofService) proveCommit(ctx context.Context, caller string, cycle uint64) (protocol.CommitProof, error) {
	var settled uint64
	s.council.View(func(c *council.Council) { settled = c.Settled() })
	epoch, commits, covered := s.node.Net().HandoverCovering(cycle)
	if settled < max(cycle, commits.Size) {
		return protocol.CommitProof{}, api.Error(protocol.NotReady)
	}
	records := s.council.History()
	attempts := council.CycleIn(records, cycle).Attempts
	if len(attempts) == 0 {
		panic(fmt.Sprintf("cycle %d is settled, and has no record", cycle))
	}
	committed := attempts[len(attempts)-1]
	if covered {
		path := council.CommitsIn(records).Prove(cycle-1, commits.Size).Path
		return protocol.CommitProof{Proposal: committed.Proposal, Handover: epoch, Path: path}, nil
	}
	message := s.prove(ctx, caller, committed.Instruction, protocol.Certificate{Digest: committed.Digest, Verdict: protocol.Commit})
	if message == nil {
		return protocol.CommitProof{}, api.Error(protocol.NotReady)
	}
	certificate, err := api.ToProof(message)
	return protocol.CommitProof{Proposal: committed.Proposal, Certificate: &certificate}, err
}

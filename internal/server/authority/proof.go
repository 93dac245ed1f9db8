package authority

import (
	"context"
	"fmt"

	"korvane.example/korvane/api"
	pb "korvane.example/korvane/api/korvane/v1"
	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/core/council"
	"korvane.example/korvane/internal/core/council/outcome"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/internal/replica"
	"korvane.example/korvane/internal/server/apiserver"
	"korvane.example/korvane/internal/server/shards"
	"korvane.example/korvane/protocol"
)

// GetOutcomeProof builds its proof from the records. It signs nothing, but may have a certificate signed again.
func (s *service) GetOutcomeProof(ctx context.Context, request *pb.GetOutcomeProofRequest) (*pb.GetOutcomeProofResponse, error) {
	s.AwaitPoint(ctx, request.Identity)
	leave, err := s.Proofs.Enter(ctx, request.Pass, api.MaxRows, api.MaxRows)
	if err != nil {
		return nil, err
	}
	defer leave()
	saved, err := s.ProveRow(ctx, &pb.GetRowProofRequest{Pass: request.Pass, Identity: request.Identity, Part: request.Part})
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
	var proof *protocol.OutcomeProof
	var ok bool
	if replica.Recall(ctx, replica.ArchivePatience, s.council.History(), func(records machine.Records) {
		proof, ok = outcome.ProveIn(records, ref, cycles[len(cycles)-1])
	}) != nil {
		return nil, api.ArchiveAway()
	}
	if !ok {
		return nil, api.Error(protocol.NotReady)
	}
	proof.Row = row
	proof.Commits = commits
	return &pb.GetOutcomeProofResponse{Status: saved.Status, Proof: proof.Encode()}, nil
}

func (s *service) GetCommitProof(ctx context.Context, request *pb.GetCommitProofRequest) (*pb.GetCommitProofResponse, error) {
	leave, err := s.Proofs.Enter(ctx, request.Pass, api.MaxRows, api.MaxRows)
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
	apiserver.Name(ctx, apiserver.Counts{api.CycleMark: request.Cycle})
	return &pb.GetCommitProofResponse{Proof: proof.Append(nil)}, nil
}

// proveCommit returns a path to a handover's accumulator if one includes the cycle, and otherwise the certificate.
func (s *service) proveCommit(ctx context.Context, caller string, cycle uint64) (protocol.CommitProof, error) {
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
		path := outcome.CommitsIn(records).Prove(cycle-1, commits.Size).Path
		return protocol.CommitProof{Proposal: committed.Proposal, Handover: epoch, Path: path}, nil
	}
	message := s.certifier.prove(ctx, s.node.Net().FirmNamed(caller), committed.Instruction, protocol.Certificate{Digest: committed.Digest, Verdict: protocol.Commit})
	if message == nil {
		return protocol.CommitProof{}, api.Error(protocol.NotReady)
	}
	certificate, err := api.ToProof(message)
	return protocol.CommitProof{Proposal: committed.Proposal, Certificate: &certificate}, err
}

// commitPaths is an authority's recovery service. A path has only hashes of commits, so it is given to anybody.
type commitPaths struct {
	shards.Keeper
	authority *authority
	turns     apiserver.Turns
}

func (s commitPaths) GetKeptHeads(ctx context.Context, request *pb.GetKeptHeadsRequest) (*pb.GetKeptHeadsResponse, error) {
	response, err := s.Keeper.GetKeptHeads(ctx, request)
	if g := protocol.Group(request.Group); err == nil && g.IsLedger() {
		s.authority.council.View(func(c *council.Council) { response.Taken = c.Received(g) })
	}
	return response, err
}

func (s commitPaths) GetCommitPath(ctx context.Context, request *pb.GetCommitPathRequest) (*pb.GetCommitPathResponse, error) {
	if err := s.turns.Await(ctx); err != nil {
		return nil, err
	}
	var settled uint64
	s.authority.council.View(func(c *council.Council) { settled = c.Settled() })
	_, commits, covered := s.Node.Net().HandoverCovering(request.Cycle)
	response := new(pb.GetCommitPathResponse)
	if !covered || settled < commits.Size || replica.AtHand(s.authority.council.History(), func(records machine.Records) {
		response.Path = protocol.AppendHashes(nil, outcome.CommitsIn(records).Prove(request.Cycle-1, commits.Size).Path)
	}) != nil {
		return nil, api.Error(protocol.NotReady)
	}
	return response, nil
}

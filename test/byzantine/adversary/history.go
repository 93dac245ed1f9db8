package adversary

import (
	"context"
	"crypto/sha256"

	"korvane.example/korvane/api"
	pb "korvane.example/korvane/api/korvane/v1"
	rpc "korvane.example/korvane/api/korvane/v1/korvanev1connect"
	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/internal/lab/sim/cast"
	"korvane.example/korvane/internal/storage/auditlog"
	"korvane.example/korvane/protocol"
)

// falseHistory lies to whoever exports an audit log or asks how an obligation ended.
type falseHistory struct{ *adversary }

func (s falseHistory) signed(claim protocol.Claim) []byte {
	share := protocol.SignatureShare{Signer: uint8(s.ID.Index()), Signature: must(s.Keys.Attest.Sign(s.net.ClaimDigest(claim)))}
	return protocol.Attestation{Claim: claim, Shares: []protocol.SignatureShare{share}}.Append(nil)
}

// SignTape has an authority report an audit log that is far too long, and a replica one that is empty.
func (s falseHistory) SignTape(context.Context, *pb.SignTapeRequest) (*pb.SignTapeResponse, error) {
	var head auditlog.Head
	if s.group == protocol.Council {
		head.AuditRecords = 1 << 40
	}
	return &pb.SignTapeResponse{Attestation: s.signed(head.SignedHead(s.net, s.group))}, nil
}

// ReadTape makes up an audit log of the right length, in which each frame matches its hash.
func (s falseHistory) ReadTape(_ context.Context, request *pb.ReadTapeRequest, stream rpc.HistoryServiceReadTapeServerStream) error {
	made := auditlog.New(auditlog.Names(s.net, s.group)[0].StateMachine, machine.Memory{})
	for height := range request.Frames {
		made.Record(height+1, 0, []machine.Entry{{Items: [][]byte{make([]byte, sha256.Size)}}}, nil)
	}
	return made.Copy(auditLogWriter{stream}, request.Frames, nil)
}

type auditLogWriter struct {
	stream rpc.HistoryServiceReadTapeServerStream
}

func (w auditLogWriter) Write(data []byte) (int, error) {
	return len(data), w.stream.Send(&pb.ReadTapeResponse{Data: data})
}

// GetOutcomeProof makes up a cycle in which the obligation settled. Every path is right, and only the quorum is missing.
func (s falseHistory) GetOutcomeProof(_ context.Context, request *pb.GetOutcomeProofRequest) (*pb.GetOutcomeProofResponse, error) {
	s.told("false-outcome")
	o := protocol.Obligation{Identity: api.ToIdentity(request.Identity), Terms: protocol.Terms{ISIN: s.net.Securities[0], Quantity: 1, Cash: 1}}
	proof := cast.ForgeOutcome(s.net, o, 1)
	proof.Commits[0] = s.certify(proof.Commits[0].Proposal)
	return &pb.GetOutcomeProofResponse{Proof: proof.Encode()}, nil
}

func (s falseHistory) GetRowProof(context.Context, *pb.GetRowProofRequest) (*pb.GetRowProofResponse, error) {
	return &pb.GetRowProofResponse{Proof: make([]byte, 1<<20)}, nil
}

func (s falseHistory) GetCommitProof(_ context.Context, request *pb.GetCommitProofRequest) (*pb.GetCommitProofResponse, error) {
	return &pb.GetCommitProofResponse{Proof: s.certify(protocol.Proposal{Cycle: request.Cycle, Attempt: 1}).Append(nil)}, nil
}

func (s falseHistory) certify(p protocol.Proposal) protocol.CommitProof {
	instruction := cast.Instruction(protocol.ReserveLedger, 1, protocol.Certificate{Digest: s.net.ProposalDigest(&p), Verdict: protocol.Commit})
	signed := must(wire.Parse(s.signed(instruction.Claim), protocol.ReadAttestation))
	return protocol.CommitProof{Proposal: p, Certificate: &protocol.Proof{Attestation: signed}}
}

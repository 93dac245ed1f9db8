//go:build long

package faults

import (
	"testing"

	"korvane.example/korvane/api"
	pb "korvane.example/korvane/api/korvane/v1"
	rpc "korvane.example/korvane/api/korvane/v1/korvanev1connect"
	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/lab/localnet"
	"korvane.example/korvane/protocol"
	"korvane.example/korvane/test/clockshift"
	"korvane.example/korvane/test/harness"
)

// An authority can net a cycle with its peers' terms, and sign for that in the council's audit log, while its own shard is behind.
// If it then gave that shard's length, such authorities and two liars could end the shard's export before the cycle's cut.
func TestAShardThatIsBehindItsLogGivesNoLengthForAnExport(t *testing.T) {
	t.Parallel()
	origin, victim := authorities[0], authorities[6]
	g := protocol.DefaultGenesis("lagging shard")
	g.CycleMS, g.Shards = day.Milliseconds(), 1
	starved := harness.Build(t, "korvane.example/korvane/test/faults/starved")
	tellQuietlyWith(t, g, localnet.Options{Binary: harness.Build(t, clockshift.Program)}, 0, func(s *story) {
		operator := s.authToken(protocol.OperatorName(0), s.Local.OperatorKeyPath(0))
		length := func(id protocol.NodeID) (uint64, error) {
			signed, err := rpc.NewHistoryServiceClient(s.listed(id)).SignTape(s.ctx, &pb.SignTapeRequest{Pass: operator, Shard: new(uint32)})
			if err != nil {
				return 0, err
			}
			head, err := wire.Parse(signed.Attestation, protocol.ReadAttestation)
			return head.Claim.Number, err
		}
		s.kill(victim)
		s.Local.Configure(victim, localnet.NodeOptions{Binary: starved})
		s.start(victim)
		insist(s, func() (uint64, error) { return length(victim) })

		o := s.trade("never reaches the victim", s.Network.Day(1), 100)
		submit := &pb.SubmitRequest{Pass: s.authToken(o.Buyer, s.Local.MemberKeyPath(o.Buyer)), Obligations: []*pb.Obligation{api.FromObligation(&o)}}
		insist(s, func() (*pb.SubmitResponse, error) {
			return rpc.NewClearingServiceClient(s.listed(origin)).Submit(s.ctx, submit)
		})
		whole, height := insist(s, func() (uint64, error) { return length(origin) }), s.height(origin)
		s.await("the batch to be in the victim's log", func() bool { return s.height(victim) >= height })
		if got, err := length(victim); api.ReasonOf(err) != protocol.NotReady {
			s.failf("a shard that is behind gives %d of %d audit records as its length (error: %v)", got, whole, err)
		}
	})
}

package adversary

import (
	"context"
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	pb "korvane.example/korvane/api/korvane/v1"
	rpc "korvane.example/korvane/api/korvane/v1/korvanev1connect"
	"korvane.example/korvane/internal/core/intake"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/internal/replica"
	"korvane.example/korvane/protocol"
)

// bundleForgeries each spoil the first bundle of a true batch, whose rows and bundles have been copied.
var bundleForgeries = map[string]func(net *protocol.Network, b *intake.Batch, bundle *intake.Bundle){
	"one-cent": func(_ *protocol.Network, b *intake.Batch, bundle *intake.Bundle) {
		row := &b.Rows[bundle.First]
		row.Cash = 1 + row.Cash%2
	},
	"other-venue": func(net *protocol.Network, b *intake.Batch, bundle *intake.Bundle) {
		for i := range bundle.Count {
			row := &b.Rows[bundle.First+i]
			row.Venue = 1 + row.Venue%protocol.Venue(len(net.Venues))
		}
	},
	"venue-cancels": func(_ *protocol.Network, b *intake.Batch, bundle *intake.Bundle) {
		b.Rows[bundle.First].Kind = protocol.CancellationRow
	},
	"stowaway": func(_ *protocol.Network, b *intake.Batch, bundle *intake.Bundle) {
		stowaway := b.Rows[bundle.First]
		stowaway.TradeID = fmt.Sprint(rand.Uint64())
		b.Rows = append(b.Rows[:bundle.First+bundle.Count], stowaway)
		bundle.Count++
		b.Bundles = b.Bundles[:1]
	},
	"no-bundle": func(_ *protocol.Network, b *intake.Batch, _ *intake.Bundle) { b.Bundles = b.Bundles[1:] },
}

// forgeForVenues asks the others to vouch for trades that no venue signed. It also proposes revocations that no member signed.
// The network must have one shard, so that no forgery is refused for its shard alone.
func forgeForVenues(l *adversary) {
	batches := l.trueBatches()
	var sent sync.Map
	l.every(100*time.Millisecond, func() {
		for _, genuine := range batches.pick(1) {
			if len(genuine.Bundles) == 0 {
				continue
			}
			for attack, forge := range bundleForgeries {
				if attack == "other-venue" && len(l.net.Venues) < 2 {
					continue // The batch would be a true one.
				}
				b := intake.Batch{
					Header: intake.Header{Origin: l.ID.Index(), Nonce: rand.Uint64(), Cycle: l.net.Due(time.Now()) + 1},
					Rows:   slices.Clone(genuine.Rows), Bundles: slices.Clone(genuine.Bundles),
				}
				forge(l.net, &b, &b.Bundles[0])
				data := b.Encode()
				sent.Store(sha256.Sum256(data), attack)
				l.tell(attack, replica.TopicBatch, data, protocol.Council)
			}
		}
	})
	l.hearing = append(l.hearing, func(m message) bool {
		if attack, ok := sent.Load(shareIn(m).Claim.Root); ok {
			l.breach("%s vouched for a batch: %s", m.peer, attack)
		}
		return true
	})
	l.propose("forged-revocation", everyone, func(honest [][]byte) [][]byte {
		var revocations []protocol.Mandate
		for _, venue := range l.net.Venues {
			m := protocol.Mandate{Member: l.net.MemberName(1), Venue: venue.Name, Number: 2, Revoke: true}
			m.Signature = must(l.Keys.Attest.Sign(l.net.MandateDigest(&m)))
			revocations = append(revocations, m)
		}
		return append([][]byte{machine.MandatesEntry(revocations...).Encode()}, honest...)
	})
}

type falseMandates struct {
	truth rpc.MandateServiceClient
	*adversary
}

// SubmitMandates says that every mandate is in force, and passes none on.
func (s falseMandates) SubmitMandates(_ context.Context, request *pb.SubmitMandatesRequest) (*pb.SubmitMandatesResponse, error) {
	s.told("false-mandate")
	return &pb.SubmitMandatesResponse{Results: slices.Repeat([]*pb.Result{{}}, len(request.Mandates))}, nil
}

// GetMandates gives the true terms, so that its figures count, and says that the mandates are all but used up.
func (s falseMandates) GetMandates(ctx context.Context, request *pb.GetMandatesRequest) (*pb.GetMandatesResponse, error) {
	response, err := s.truth.GetMandates(ctx, request)
	for _, m := range response.GetMandates() {
		s.told("false-exposure")
		m.OpenCash = 1 << 62
		m.OpenFace = 1 << 62
	}
	return response, err
}

// GetOverruns says that no trade can be counted on.
func (s falseMandates) GetOverruns(context.Context, *pb.GetOverrunsRequest) (*pb.GetOverrunsResponse, error) {
	return &pb.GetOverrunsResponse{AfterCycle: 1 << 62}, nil
}

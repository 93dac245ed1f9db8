package authority

import (
	"context"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"korvane.example/korvane/api"
	pb "korvane.example/korvane/api/korvane/v1"
	"korvane.example/korvane/protocol"
)

const (
	// proofTimeout is how long a read waits for five signatures on a certificate.
	proofTimeout = time.Second
	// One caller's reads can have so many old instructions signed again. Each costs every authority a signature.
	attestationsPerSecond, attestationsAtOnce = 200, 1024
)

// A certifier gets the proofs of certificates for readers.
type certifier struct {
	attester interface {
		Attested(protocol.Slot) bool
		Prove(ctx context.Context, slot protocol.Slot, item []byte) (protocol.Proof, error)
	}
	rates sync.Map // a *rate.Limiter for each caller
}

// prove returns nil while there is no verdict, or five signatures cannot be had.
func (s *certifier) prove(ctx context.Context, caller string, instruction protocol.Slot, c protocol.Certificate) *pb.Proof {
	if c.Verdict == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, proofTimeout)
	defer cancel()
	if !s.attester.Attested(instruction) && s.rate(caller).Wait(ctx) != nil {
		return nil
	}
	proof, err := s.attester.Prove(ctx, instruction, c.Append(nil))
	if err != nil {
		return nil
	}
	return api.FromProof(proof)
}

// rate limits how often one caller can have all the authorities sign an old instruction again.
func (s *certifier) rate(caller string) *rate.Limiter {
	limiter, _ := s.rates.LoadOrStore(caller, rate.NewLimiter(attestationsPerSecond, attestationsAtOnce))
	return limiter.(*rate.Limiter)
}

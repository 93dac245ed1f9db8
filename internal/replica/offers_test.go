package replica

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"korvane.example/korvane/internal/base/idle"
	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/replica/transport"
)

// distantPeers all offer one checkpoint. The first is Byzantine: it answers at once, and names another three times.
// The second never answers.
type distantPeers struct {
	transport.Network
	roundTrip time.Duration
}

var trueOffer, falseOffer = offer{height: 7, size: 1}, offer{height: 8, size: 1}

func (l distantPeers) Call(ctx context.Context, to int, _ transport.Topic, _ []byte) ([]byte, error) {
	switch to {
	case 1:
		return wire.AppendList(nil, []offer{falseOffer, falseOffer, falseOffer}, offer.append), nil
	case 2:
		<-ctx.Done()
	}
	if err := idle.For(ctx, l.roundTrip); err != nil {
		return nil, err
	}
	return wire.AppendList(nil, []offer{trueOffer}, offer.append), nil
}

func TestOffersAreHeardHoweverDistantThePeers(t *testing.T) {
	for _, roundTrip := range []time.Duration{time.Millisecond, 1100 * time.Millisecond, 10 * time.Second} {
		c := openCheckpointsIn(t, t.TempDir())
		c.self.Links = distantPeers{roundTrip: roundTrip}
		synctest.Test(t, func(t *testing.T) {
			for began := time.Now(); time.Since(began) < roundTrip+2*offersTimeout; time.Sleep(RetryInterval) {
				if o, holders := c.agreed(t.Context()); len(holders) > 0 {
					if o != trueOffer {
						t.Errorf("it believed %v", holders)
					}
					return
				}
			}
			t.Errorf("no offer was heard over a round trip of %v", roundTrip)
		})
	}
}

// Whoever has the checkpoint is asked for it, and its bytes are checked, whatever else it offers.
func TestAPeerThatAlsoOffersAnInventedCheckpointStillHoldsTheTrueOnes(t *testing.T) {
	kept := []offer{{height: 1}, {height: 2}, {height: 3}}
	var p poll
	p.ask(0, func() []offer { return append([]offer{{height: 1 << 40}}, kept...) })
	p.ask(1, func() []offer { return kept })
	if best, holders := p.latest(1); best != kept[2] || len(holders) != 2 {
		t.Errorf("it chose %v, from %v", best, holders)
	}
}

package replica

import (
	"context"
	"errors"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"korvane.example/korvane/internal/base/idle"
	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/lab/sim/cast"
	"korvane.example/korvane/internal/replica/transport"
	"korvane.example/korvane/internal/storage/archive"
	"korvane.example/korvane/protocol"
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
	roster := cast.New().Net.Roster()
	p.ask(roster, 0, func() []offer { return append([]offer{{height: 1 << 40}}, kept...) })
	p.ask(roster, 1, func() []offer { return kept })
	if best, holders := p.latest(roster, 1); best != kept[2] || len(holders) != 2 {
		t.Errorf("it chose %v, from %v", best, holders)
	}
}

// forgers are the first three peers, who all give a checkpoint of their own making. The others are out of reach.
type forgers struct {
	transport.Network
	holder *Followers
	asked  func(transport.Topic)
}

func (forgers) Alive(int) bool { return true }

func (l forgers) Call(_ context.Context, to int, topic transport.Topic, request []byte) ([]byte, error) {
	if to > protocol.Council.Faults()+1 {
		return nil, transport.ErrDown
	}
	time.Sleep(time.Millisecond) // All the calls of a poll have begun by now.
	l.asked(topic)
	switch topic {
	case TopicOffers:
		return l.holder.serveOffers(request)
	case TopicCheckpoint:
		return l.holder.serveCheckpoint(0, request)
	}
	return nil, nil
}

// An unfilledLog gets no earlier blocks from the peers.
type unfilledLog struct{ mirroredLog }

func (unfilledLog) Backfill(uint64) {}

func TestARetiredPeerHasNoSayInWhichCheckpointIsRestored(t *testing.T) {
	withHistory := archive.Contents{Today: archive.Day{Date: 1, Lasting: []protocol.Hash{{1}}}}
	for name, c := range map[string]struct {
		during   transport.Topic
		seat     protocol.NodeID
		contents archive.Contents
		want     error
	}{
		"it retires during the poll":                        {during: TopicOffers, seat: 3, want: errNoCheckpoint},
		"it retires during the download":                    {during: TopicCheckpoint, seat: 3, want: errNoCheckpoint},
		"it retires while invented history is being sought": {during: TopicBlobs, seat: 3, contents: withHistory, want: errNoCheckpoint},
		"another node retires":                              {during: TopicCheckpoint, seat: 4},
	} {
		t.Run(name, func(t *testing.T) {
			holder := holderOf(t, checkpoint{height: 9, contents: c.contents, snapshot: []byte("forged")})
			synctest.Test(t, func(t *testing.T) {
				world, f := cast.New(), behindPeers(t, 0)
				retire := sync.OnceFunc(func() { world.Succeed(c.seat) })
				f.followers.orderer = &Orderer{log: unfilledLog{}}
				f.self.Config.Network = world.Net
				f.self.Links = forgers{holder: holder, asked: func(topic transport.Topic) {
					if topic == c.during {
						retire()
					}
				}}
				ctx, stop := context.WithTimeout(t.Context(), time.Minute)
				defer stop()
				if _, err := f.obtain(ctx, 1); !errors.Is(err, c.want) || c.want != nil && len(f.offered()) > 0 {
					t.Errorf("the error is %v, and the node offers %v", err, f.offered())
				}
			})
		})
	}
}

func TestWhatAPeerOfferedBeforeItRetiredIsForgotten(t *testing.T) {
	holder, c, world := holderOf(t, checkpoint{height: 9}), openCheckpointsIn(t, t.TempDir()), cast.New()
	synctest.Test(t, func(t *testing.T) {
		c.self.Config.Network = world.Net
		c.self.Links = forgers{holder: holder, asked: func(transport.Topic) {}}
		if _, holders := c.agreed(t.Context()); len(holders) != 3 {
			t.Fatalf("at first the holders are %v", holders)
		}
		world.Succeed(3)
		c.self.Links = forgers{holder: holder, asked: func(transport.Topic) { time.Sleep(2 * offersTimeout) }}
		if _, holders := c.agreed(t.Context()); len(holders) > 0 {
			t.Errorf("before the heir had answered, it believed %v", holders)
		}
		time.Sleep(CallTimeout) // The last calls end.
	})
}

package replica

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"path/filepath"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"korvane.example/korvane/internal/base/idle"
	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/lab/sim/cast"
	"korvane.example/korvane/internal/replica/config"
	"korvane.example/korvane/internal/replica/transport"
	"korvane.example/korvane/protocol"
)

// distantEnquiry is how long an enquiry takes over a round trip of 1.1 s, of which it needs three.
const distantEnquiry = 3300 * time.Millisecond

// faraway returns an address that leads to another, once distantEnquiry has passed.
func faraway(t *testing.T, address string) string {
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	t.Cleanup(func() { listener.Close() })
	relay := func(near net.Conn) {
		defer near.Close()
		if idle.For(t.Context(), distantEnquiry) != nil {
			return
		}
		if far, err := net.Dial("tcp", address); err == nil {
			defer far.Close()
			go io.Copy(far, near)
			_, _ = io.Copy(near, far)
		}
	}
	go func() {
		for {
			near, err := listener.Accept()
			if err != nil {
				return
			}
			go relay(near)
		}
	}()
	return listener.Addr().String()
}

func TestADistantNewcomerHearsThatItHasTheSeat(t *testing.T) {
	t.Parallel()
	id, keys := protocol.Council.Node(3), must(config.EnsureNodeKeys(filepath.Join(t.TempDir(), "node.key")))
	c := cast.New()
	change := protocol.ReplaceNode{Node: id, Info: keys.Info("successor.example:7000", "successor.example:8000")}
	transition := protocol.Transition{Change: change, Previous: c.Net.Roster().HandoverRoot()}
	handover := protocol.Handover{Attestation: c.Attest(transition.Claim(1)), Transition: transition}
	address := faraway(t, posting(t, linkKey(0), c.Net.ID, c.Countersigned(handover, protocol.ReserveLedger).Append(wire.AppendUint(nil, 1))))
	conf := &config.Node{ID: id, Network: c.Net, DataDir: t.TempDir(), Keys: keys, PeerAddresses: make([]string, protocol.Nodes)}
	for i := range conf.PeerAddresses {
		conf.PeerAddresses[i] = address
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if err := AwaitSeat(ctx, conf, slog.New(slog.DiscardHandler)); err != nil {
		t.Errorf("it has not heard of its seat: %v", err)
	}
}

// distantRegistrar is that of a node whose enquiries take distantEnquiry. All of TitleNet is in epoch 1, but its first replica never answers.
func distantRegistrar(c *cast.Cast, id protocol.NodeID, keys config.Keys, fatal func(error)) *Registrar {
	conf := &config.Node{ID: id, Network: c.Net, Keys: keys, PeerAddresses: make([]string, protocol.Nodes)}
	for seat := range protocol.NodeID(protocol.Nodes) {
		conf.PeerAddresses[seat] = seat.String()
	}
	read := func(ctx context.Context, address string) (transport.Announcement, error) {
		seat, err := protocol.ParseNodeID(address)
		if err != nil || seat == protocol.TitleNet.Node(0) {
			<-ctx.Done()
			return transport.Announcement{}, ctx.Err()
		}
		if err := idle.For(ctx, distantEnquiry); err != nil {
			return transport.Announcement{}, err
		}
		return transport.Announcement{Key: c.Net.Node(seat).LinkKey, Genesis: c.Net.ID, Body: protocol.News{}.Append(wire.AppendUint(nil, 1))}, nil
	}
	return newRegistrar(&Self{Options: Options{Config: conf, Enquire: read, Links: unlinked{}, Fatal: fatal}, ID: id, Group: id.Group()}, nil, nil)
}

type unlinked struct{ transport.Network }

func (unlinked) Alive(int) bool                                           { return false }
func (unlinked) Handle(transport.Topic, func(int, []byte))                {}
func (unlinked) AfterLate(func(int, [32]byte))                            {}
func (unlinked) Serve(transport.Topic, func(int, []byte) ([]byte, error)) {}

func TestAHandoverDoesNotWaitForEverForADistantGroup(t *testing.T) {
	c := cast.New()
	synctest.Test(t, func(t *testing.T) {
		r := distantRegistrar(c, protocol.Council.Node(0), config.Keys{}, nil)
		for began := time.Now(); !r.past(t.Context(), protocol.TitleNet, 1); time.Sleep(RetryInterval) {
			if time.Since(began) > 3*distantEnquiry {
				t.Fatal("a quorum is past the epoch, and has not been heard")
			}
		}
		began := time.Now()
		if r.past(t.Context(), protocol.TitleNet, 2) {
			t.Error("the group is taken to be past an epoch that it has not reached")
		}
		if took := time.Since(began); took > enquiryTimeout {
			t.Errorf("a silent replica held a try for %v", took)
		}
		c.Succeed(protocol.TitleNet.Node(1)) // Its successor never answers.
		if r.past(t.Context(), protocol.TitleNet, 1) {
			t.Error("the word of a seat's former holder still counts")
		}
	})
}

func TestADistantNodeThatIsRetiredIsDismissed(t *testing.T) {
	const g = protocol.TitleNet
	keys := must(config.EnsureNodeKeys(filepath.Join(t.TempDir(), "node.key")))
	c := cast.New(func(genesis *protocol.Genesis) { genesis.TitleNet.Replicas[3] = keys.Info("", "") })
	c.Succeed(g.Node(3))
	synctest.Test(t, func(t *testing.T) {
		var dismissed atomic.Bool
		r := distantRegistrar(c, g.Node(3), keys, func(err error) { dismissed.Store(errors.Is(err, ErrRetired)) })
		go r.askAround(t.Context())
		if time.Sleep(time.Minute); !dismissed.Load() {
			t.Error("two peers need no more of its votes, and it has not heard them")
		}
	})
}

func TestAHandoverWaitsForTheLastNewcomer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := cast.New()
		c.Succeed(protocol.TitleNet.Node(0))
		r := distantRegistrar(c, 0, config.Keys{}, nil)
		for began := time.Now(); time.Since(began) < time.Minute; time.Sleep(time.Second) {
			if _, waits := r.unsteady(t.Context(), protocol.TitleNet); !waits {
				t.Fatal("the next handover is released, though the newcomer has never answered")
			}
		}
	})
}

func TestWhichNewcomersHoldUpNoHandover(t *testing.T) {
	const g = protocol.TitleNet
	for name, prepare := range map[string]func(*Registrar){
		"one that has caught up, and is down now": func(r *Registrar) { r.arrivals[g].Store(1) },
		"any, while a ledger awaits its recovery": func(r *Registrar) { r.Lost = func(lost protocol.Group) bool { return lost == protocol.ReserveLedger } },
	} {
		synctest.Test(t, func(t *testing.T) {
			c := cast.New()
			c.Succeed(g.Node(0))
			r := distantRegistrar(c, 0, config.Keys{}, nil)
			if prepare(r); r.awaitsNewcomer(t.Context(), g) {
				t.Errorf("it waits for %s", name)
			}
		})
	}
}

func TestANewcomerThatNeverComesIsWaitedForUntilItsReplacementIsEnacted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const g = protocol.TitleNet
		c := cast.New()
		seated := c.Succeed(g.Node(0)).Change
		r := distantRegistrar(c, 0, config.Keys{}, nil)
		for i, change := range []protocol.ReplaceNode{seated, c.Successor(g.Node(1)), c.Successor(g.Node(0))} {
			a := protocol.Amendment{ConfigVersion: uint32(i + 1), Cycle: 2, Motion: protocol.Motion{Lapses: 1, Changes: []protocol.Change{change}}}
			for authority := range protocol.Council.Quorum() {
				a.Approvals = append(a.Approvals, c.Approval(c.Net.MotionDigest(a.Motion), authority))
			}
			r.LearnConfigVersion(must(r.Net().Amend(a)))
			if waits := r.awaitsNewcomer(t.Context(), g); waits != (i < 2) {
				t.Errorf("after amendment %d, whether it waits is %v", i+1, waits)
			}
		}
	})
}

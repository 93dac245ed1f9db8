package client

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"time"

	"korvane.example/korvane/api"
	pb "korvane.example/korvane/api/korvane/v1"
	rpc "korvane.example/korvane/api/korvane/v1/korvanev1connect"
	"korvane.example/korvane/internal/base/tlspin"
	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/protocol"
)

// Handovers prove themselves, so the client takes them from anyone. What matters is that it
// hears of them, for until then a retired key is one more that could deceive it. Each response
// says what epoch its node knows, so one honest answer is enough. A client that has not
// lately heard from a quorum asks everyone before it believes a few.
const (
	// rosterLife is how long a node's word on the epoch is taken to be current.
	rosterLife = 30 * time.Second
	// A call waits so long for a probe, which may go on for longer.
	probeWait, probeTimeout = 500 * time.Millisecond, 5 * time.Second
	// probeAgain is the pause between probes while much of a group is out of reach.
	probeAgain = time.Second
)

var errRetired = errors.New("it has been replaced")

// seat returns the connection to the latest known holder of a seat.
func (c *Client) seat(id protocol.NodeID) *node {
	for {
		n := c.nodes[id].Load()
		if !n.retired() && !n.moved() {
			return n
		}
		if c.nodes[id].CompareAndSwap(n, c.connect(id)) {
			n.close()
		}
	}
}

// connect returns a new connection to the latest known holder of a seat.
func (c *Client) connect(id protocol.NodeID) *node {
	n := newNode(c.Network(), id, c.countingBreaks(id.Group()))
	n.client = c
	n.latest = c.Network
	n.onConfigVersion = func(configVersion uint32) { c.hearOfConfigVersion(id, configVersion) }
	return n
}

func (c *Client) seats(g protocol.Group) []*node {
	nodes := make([]*node, g.Size())
	for i := range nodes {
		nodes[i] = c.seat(g.Node(i))
	}
	return nodes
}

func (n *node) retired() bool { return !n.network.Roster().Keeps(n.roster, n.id) }

func (n *node) moved() bool {
	m := n.network.MoveOf(n.id)
	return m.Serial > 0 && m.APIAddress != cmp.Or(n.owner, n).address
}

// heed learns the handovers that a response tells of, before anything in it is believed.
func (n *node) heed(request *http.Request, response *http.Response) error {
	if configVersion, err := strconv.ParseUint(response.Header.Get(api.ConfigVersionHeader), 10, 32); err == nil && n.onConfigVersion != nil {
		n.onConfigVersion(uint32(configVersion))
	}
	epoch, _ := strconv.ParseUint(response.Header.Get(api.EpochHeader), 10, 32) // Without one it is 0.
	recovered, _ := strconv.ParseUint(response.Header.Get(api.RecoveredHeader), 10, 32)
	n.recovered.Store(uint32(recovered))
	if request.URL.Path == rpc.RosterServiceGetHandoversProcedure {
		return nil
	}
	if uint32(epoch) > n.network.Epoch() || n.tellsOfRecovery() {
		if err := n.learn(request.Context()); err != nil {
			return err
		}
	}
	n.hear()
	return nil
}

func (n *node) hear() { cmp.Or(n.owner, n).heard.Store(thisMoment()) }

// A moment has the readings of both the host's clocks. Neither alone tells its age:
// the wall clock may be set back, and the monotonic one stands still while the host sleeps.
type moment struct{ wall, monotonic time.Time }

func thisMoment() *moment {
	now := time.Now()
	return &moment{wall: now.Round(0), monotonic: now}
}

// within reports whether the moment is less than so old, by both clocks. Nil stands for never.
func (m *moment) within(age time.Duration) bool {
	if m == nil {
		return false
	}
	byWall := time.Since(m.wall)
	return byWall >= 0 && byWall < age && time.Since(m.monotonic) < age
}

func (n *node) tellsOfRecovery() bool {
	return n.recovered.Load() > n.network.Roster().Recovered(protocol.Council)
}

// learn takes all the handovers that the node can prove.
func (n *node) learn(ctx context.Context) error {
	err := n.learnAfter(ctx, n.network.Epoch())
	if n.tellsOfRecovery() { // The client may have taken a lost council's handover in its place.
		err = n.learnAfter(ctx, n.network.Roster().Recovered(protocol.Council))
	}
	return err
}

func (n *node) learnAfter(ctx context.Context, known uint32) error {
	for {
		response, err := n.rosters.GetHandovers(ctx, &pb.GetHandoversRequest{After: known})
		if err != nil {
			return err
		}
		for _, encoded := range response.Handovers {
			h, err := wire.Parse(encoded, protocol.ReadHandover)
			if err == nil {
				err = n.network.Follow(h)
			}
			if err != nil {
				return falsify(err)
			}
		}
		n.network.LearnMoves(response.Moves)
		known += api.MaxHandovers
		if len(response.Handovers) < api.MaxHandovers || n.network.Epoch() < known {
			n.hear()
			return nil
		}
	}
}

// LearnRoster asks one node, once, for the handovers and moves that it can prove. Calls that need a quorum do that by themselves.
// It is for one who wants to hear from every node, as with [Client.UnconfirmedInfo].
func (c *Client) LearnRoster(ctx context.Context, from protocol.NodeID) error {
	n, err := c.node(from)
	if err != nil {
		return err
	}
	return n.learn(ctx)
}

// probes is the last probe for each group.
type probes struct {
	mu    sync.Mutex
	begun [len(protocol.Groups)]*moment
	done  [len(protocol.Groups)]chan struct{}
}

// confirmRoster gives the group a moment to tell of handovers, unless a quorum has had the chance lately.
func (c *Client) confirmRoster(ctx context.Context, g protocol.Group) {
	if c.heardLately(g) {
		return
	}
	select {
	case <-c.probe(g, rosterLife):
	case <-ctx.Done():
	}
}

func (c *Client) heardLately(g protocol.Group) bool { return c.heardWithin(g, rosterLife) }

func (c *Client) heardWithin(g protocol.Group, age time.Duration) bool {
	count := 0
	for i := range g.Size() {
		if c.seat(g.Node(i)).heard.Load().within(age) {
			count++
		}
	}
	return count >= g.Quorum()
}

// probe asks a group for handovers, unless that was done lately. If much of it is out of reach, or
// was, it asks the other groups too. The channel is closed once waiting is of no more use.
func (c *Client) probe(g protocol.Group, lately time.Duration) <-chan struct{} {
	s := &c.probes
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.begun[g].within(lately) {
		return s.done[g]
	}
	done := make(chan struct{})
	s.begun[g] = thisMoment()
	s.done[g] = done
	finish := sync.OnceFunc(func() { close(done) })
	timeout := time.AfterFunc(probeWait, finish)
	go func() {
		defer timeout.Stop()
		defer finish()
		began := time.Now()
		if c.canvass(c.seats(g), g.Quorum(), finish) >= g.Quorum() {
			return
		}
		others := slices.DeleteFunc(slices.Concat(c.seats(protocol.Council), c.seats(protocol.TitleNet), c.seats(protocol.ReserveLedger)),
			func(n *node) bool { return n.id.Group() == g })
		if time.Since(began) < probeTimeout {
			c.canvass(others, protocol.Council.Quorum(), finish)
		} else {
			c.canvassSlowly(g, others)
		}
	}()
	return done
}

// canvassSlowly asks one more of these nodes each second, until a group that was silent is heard. The group or this
// host may only be overloaded, and every client's handshakes with all the others would then keep it so.
func (c *Client) canvassSlowly(silent protocol.Group, nodes []*node) {
	began := time.Now().Add(-probeTimeout)
	for i := 0; i < len(nodes) && !c.heardWithin(silent, time.Since(began)); i++ {
		go c.canvass(nodes[i:i+1], 1, func() {})
		time.Sleep(probeAgain)
	}
}

// canvass learns from all these nodes at once, and calls finish as soon as enough have answered.
func (c *Client) canvass(nodes []*node, enough int, finish func()) (answers int) {
	ctx, cancel := context.WithTimeout(context.Background(), probeTimeout)
	defer cancel()
	replies := make(chan error, len(nodes))
	for _, n := range nodes {
		go func() {
			err := n.learn(ctx)
			if errors.Is(err, tlspin.ErrWrongKey) {
				// Its successor may have kept the address, and be the only one left to ask.
				stranger := dial(n.network, n.roster, n.id, n.address, tlspin.Anyone(), n.transport.DialContext)
				defer stranger.close()
				_ = stranger.learn(ctx) // Only what it proves counts, and not that it answered.
			}
			replies <- err
		}()
	}
	for range nodes {
		if <-replies == nil {
			answers++
			if answers == enough {
				finish()
			}
		}
	}
	return answers
}

// forgetRetired drops all that has been said by nodes which have since been replaced, or have moved.
func (p *poll[V]) forgetRetired() {
	for i := range p.voters {
		if v := &p.voters[i]; v.retired() || v.moved() {
			v.ballots = nil
			v.refusal = protocol.OK
			if v.due.IsZero() {
				*v = voter[V]{node: p.client.seat(v.id)}
			} else {
				v.hangUp() // Its heir cannot be asked until this call has ended.
			}
		}
	}
}

// inOneEpoch makes a read that rests on several polls, and makes it again if a handover has become known meanwhile.
// The earlier polls may have counted the retired node. Handovers need proof, so nobody can keep it reading.
func inOneEpoch[T any](c *Client, read func() (T, error)) (T, error) {
	for {
		roster := c.Network().Roster()
		got, err := read()
		if err != nil || c.Network().Roster() == roster {
			return got, err
		}
	}
}

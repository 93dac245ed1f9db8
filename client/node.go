package client

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"math"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect/v2"
	"connectrpc.com/connect/v2/connecthttp"
	"connectrpc.com/connect/v2/connectproto"

	"korvane.example/korvane/api"
	pb "korvane.example/korvane/api/korvane/v1"
	rpc "korvane.example/korvane/api/korvane/v1/korvanev1connect"
	"korvane.example/korvane/internal/base/tlspin"
	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/protocol"
)

const (
	// A node that failed is tried by one call this often until it answers, but only once it has responded to a question.
	probeInterval = 2 * time.Second
	// A node that gave a false answer is asked last for this long, however it behaves.
	disgrace = time.Minute
)

// A node is the connection to one node, and what we think of it. Opinions only
// decide who is asked first. They never decide what is believed.
type node struct {
	id      protocol.NodeID
	address string
	network *protocol.Network
	roster  *protocol.Roster       // in which it held the seat
	heard   atomic.Pointer[moment] // when it last answered
	// recovered is the epoch of the council's last recovery, by its last response.
	recovered atomic.Uint32
	// latest returns the latest configuration version that the client knows.
	latest func() *protocol.Network
	// onConfigVersion, if it is set, is told the configuration version that each response reports.
	onConfigVersion func(configVersion uint32)
	// client, unless it is nil, keeps the counterfoils. The node last took one while their breaks were shownIn - 1.
	client  *Client
	shownIn atomic.Uint64
	// askedIn is the same for when it last said that it examines them.
	askedIn atomic.Uint64
	// owner is the authority's listed address, if this is one of its workers.
	owner      *node
	routes     routes
	rosters    rpc.RosterServiceClient
	recovery   rpc.RecoveryServiceClient
	router     rpc.RouteServiceClient
	transport  *http.Transport
	clearing   rpc.ClearingServiceClient
	mandates   rpc.MandateServiceClient
	seals      rpc.SealServiceClient
	matching   rpc.MatchingServiceClient
	ledger     rpc.LedgerServiceClient
	feed       rpc.FeedServiceClient
	funding    rpc.FundingServiceClient
	statements rpc.StatementServiceClient
	about      rpc.NodeServiceClient
	governance rpc.GovernanceServiceClient
	operator   rpc.OperatorServiceClient

	history rpc.HistoryServiceClient
	proofs  rpc.ProofServiceClient

	mu              sync.Mutex
	probeAt         time.Time // zero while it answers
	distrustedUntil time.Time
	presence
}

func newNode(network *protocol.Network, id protocol.NodeID, through dialer) *node {
	roster := network.Roster()
	return dial(network, roster, id, network.LocatedIn(roster, id).APIAddress, tlspin.Client(roster.Node(id).LinkKey), through)
}

// worker returns a connection to another process of the same authority.
func (n *node) worker(address string) *node {
	w := dial(n.network, n.roster, n.id, address, tlspin.Client(n.roster.Node(n.id).LinkKey), n.transport.DialContext)
	w.owner = n
	w.client = n.client
	w.latest = n.latest
	w.onConfigVersion = n.onConfigVersion
	return w
}

func (n *node) close() {
	n.transport.CloseIdleConnections()
	n.routes.close()
}

func dial(network *protocol.Network, roster *protocol.Roster, id protocol.NodeID, address string, trust *tls.Config, through dialer) *node {
	transport := newTransport(trust, through)
	n := new(node)
	caller := connect.NewClient(connecthttp.NewTransport(direct{node: n}, "https://"+address,
		connecthttp.WithCodecs(boundedCodec{BinaryCodec: connectproto.NewBinaryCodec(), maxFields: n.maxFields}),
		connecthttp.WithCompressors(), connecthttp.WithConditionalOptions(func(spec connect.Spec) []connecthttp.Option {
			limit := api.MaxStatusBytes
			if spec.StreamType == connect.StreamTypeUnary {
				limit = math.MaxInt32 // Each response is held to maxBytes as it comes.
			}
			return []connecthttp.Option{connecthttp.WithReadMaxBytes(limit)}
		})))
	*n = node{
		id: id, address: address, network: network, roster: roster, transport: transport,
		latest:     func() *protocol.Network { return network },
		rosters:    rpc.NewRosterServiceClient(caller),
		recovery:   rpc.NewRecoveryServiceClient(caller),
		router:     rpc.NewRouteServiceClient(caller),
		clearing:   rpc.NewClearingServiceClient(caller),
		matching:   rpc.NewMatchingServiceClient(caller),
		mandates:   rpc.NewMandateServiceClient(caller),
		seals:      rpc.NewSealServiceClient(caller),
		ledger:     rpc.NewLedgerServiceClient(caller),
		feed:       rpc.NewFeedServiceClient(caller),
		funding:    rpc.NewFundingServiceClient(caller),
		statements: rpc.NewStatementServiceClient(caller),
		about:      rpc.NewNodeServiceClient(caller),
		governance: rpc.NewGovernanceServiceClient(caller),
		operator:   rpc.NewOperatorServiceClient(caller),

		history: rpc.NewHistoryServiceClient(caller),
		proofs:  rpc.NewProofServiceClient(caller),
	}
	return n
}

// maxFields and maxBytes bound a response. The longest honest ones have a proof for each row, or a position in each security.
func (n *node) maxFields() int { return 2*api.MaxRows + len(n.latest().Securities) + 16 }
func (n *node) maxBytes() int  { return max(api.MaxStatusBytes, 128*n.maxFields()) }

func (n *node) answered() {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.probeAt = time.Time{}
}

func (n *node) failed() {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.probeAt = time.Now().Add(probeInterval)
	n.unheard = true
}

// distrust disgraces the whole authority, or it could escape by naming another address.
func (n *node) distrust() {
	n = cmp.Or(n.owner, n)
	n.mu.Lock()
	defer n.mu.Unlock()
	n.distrustedUntil = time.Now().Add(disgrace)
}

// How a node stands, from the first to be asked to the last.
const (
	dueForProbe = iota
	healthy
	passedOver
	failing
	disgraced
)

// standing gives dueForProbe to only one caller in each interval, and only if it mayProbe.
func (n *node) standing(now time.Time, mayProbe bool) int {
	if n.owner != nil {
		if s := n.owner.standing(now, false); s == disgraced || s == passedOver {
			return s
		}
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	n.recheck(now)
	switch {
	case now.Before(n.distrustedUntil):
		return disgraced
	case n.silent(now) || n.unheard && !n.probeAt.IsZero():
		return failing
	case n.slow || n.outOfStep:
		return passedOver
	case n.probeAt.IsZero():
		return healthy
	case now.Before(n.probeAt) || !mayProbe:
		return failing
	}
	n.probeAt = now.Add(probeInterval)
	return dueForProbe
}

// ranked returns the group's nodes in the order in which to ask them. The
// healthy ones take turns at the front.
func (c *Client) ranked(g protocol.Group) []*node {
	return rank(c.seats(g), uint64(c.turns[g].Add(1)), nil)
}

// rank orders nodes by their standing. Laggards is nil unless they are asked about a shard.
func rank(nodes []*node, turns uint64, laggards *laggards) []*node {
	var byStanding [disgraced + 1][]*node
	now := time.Now()
	for _, n := range nodes {
		s := n.standing(now, len(byStanding[dueForProbe]) == 0)
		byStanding[s] = append(byStanding[s], n)
	}
	good := byStanding[healthy]
	if len(nodes) > 0 && len(byStanding[passedOver]) > nodes[0].id.Group().Faults() { // The whole group is busy, and must share the work.
		good = append(good, byStanding[passedOver]...)
		byStanding[passedOver] = nil
	}
	turn := 0
	if len(good) > 0 {
		turn = int(turns % uint64(len(good)))
	}
	good = slices.Concat(good[turn:], good[:turn])
	if laggards != nil { // This comes after the turn, so that clients still agree on the other shards' origins.
		good = laggards.putBack(good, now)
	}
	return slices.Concat(byStanding[dueForProbe], good, byStanding[passedOver], byStanding[failing], byStanding[disgraced])
}

// A pace is a moving average of how long one kind of call takes.
type pace struct{ mean atomic.Int64 }

// The bounds keep a node that dawdles on purpose from making us wait long.
const (
	minTimeout = 300 * time.Millisecond
	maxTimeout = 3 * time.Second
)

// observe may lose a sample to a concurrent one, which does no harm.
func (p *pace) observe(took time.Duration) {
	mean := p.mean.Load()
	p.mean.Store(mean + (int64(min(took, maxTimeout))-mean)/8)
}

// observeQueued is observe for calls that may wait in a queue. A queue grows faster than the mean would follow,
// and to ask a second node for every call would then double the load.
func (p *pace) observeQueued(took time.Duration) {
	if mean := p.mean.Load(); int64(took) > mean {
		p.mean.Store(mean + (int64(min(took, maxTimeout))-mean)/2)
	} else {
		p.observe(took)
	}
}

// timeout is how long to wait for a node before asking another as well.
func (p *pace) timeout() time.Duration {
	return min(max(3*time.Duration(p.mean.Load()), minTimeout), maxTimeout)
}

// backoff returns the pause after the given number of tries, up to half a second.
func backoff(tries int) time.Duration {
	d := min(10*time.Millisecond<<min(tries, 6), 500*time.Millisecond)
	return d/2 + rand.N(d/2)
}

func (c *Client) node(id protocol.NodeID) (*node, error) {
	if id < 0 || id >= protocol.Nodes {
		return nil, fmt.Errorf("there is no node %d", int(id))
	}
	return c.seat(id), nil
}

// Info is what a node says of itself.
type Info struct {
	GenesisHash protocol.Hash
	// Signing says that it has caught up since its start, and so votes, signs and answers. Ready says also that it
	// is not Behind, that it hears a quorum of its group, and that its log is past every handover that it knows of.
	Signing, Ready, Behind bool
	// LackedHeight, unless zero, is the block at which its group signed a head that its history lacks, so that it does
	// not sign. If it is Forked it has another history there, and otherwise it has not come that far.
	LackedHeight uint64
	Forked       bool
	// ProtocolVersion is the one in force there. LatestVersion is the latest that it and all its
	// workers know, and ReadyVersion the one below which none of them can go back.
	ProtocolVersion, LatestVersion, ReadyVersion int
	// LogEpoch is the epoch whose keys decide the next block of its log.
	LogEpoch uint32
	// MissingArchiveDays counts the days of archived history that it is not known to have in full.
	MissingArchiveDays uint32
	// ArchiveDays is for how many days it keeps archived history. Zero means for good.
	ArchiveDays uint32
	// StoredCycle is the last cycle up to whose cut an authority has every ordered batch on its disks.
	StoredCycle uint64
	Intake      IntakeBacklog
	// Height is how far its group's log has come there, and Applied how much of that it has applied.
	Height, Applied uint64
	// Proposer names the node that proposes next in its group.
	Proposer string
	// ClosedCycle is known only to authorities.
	ClosedCycle, SettledCycle uint64
	// Due is the cut-off of the cycle after SettledCycle. Halted says that governance has halted settlement.
	Due    time.Time
	Halted bool
	// Now is the time by which the node goes. ClockJump is how far its host's clock has lately jumped ahead of that.
	Now       time.Time
	ClockJump time.Duration
	// Opened is when the open cycle was due to open. Only authorities know it, and not for the first cycle.
	Opened time.Time
	// Hears says, by NodeID, which others it has heard from in the last moment.
	Hears [protocol.Nodes]bool
	// JunkProposers says, by NodeID, which nodes of its group it has seen propose junk.
	JunkProposers [protocol.Nodes]bool
	// Withholders says which of its peers are linked to it, and have long sent it no signature.
	Withholders [protocol.Nodes]bool
	// HasDismissed says that its ledger has dismissed the present council.
	HasDismissed bool
	// SlowNodes says, by NodeID, which of its peers have long been passed over as slow.
	SlowNodes [protocol.Nodes]bool
	// An authority has so many workers, of which those listed are silent. No process of its answers for an unserved shard.
	Workers                       uint32
	SilentWorkers, UnservedShards []uint32
}

// An IntakeBacklog says how obligations fare on their way into one authority.
type IntakeBacklog struct {
	// WaitingRows have been let in and not answered, and the oldest has waited for OldestWait.
	WaitingRows uint64
	OldestWait  time.Duration
	// RefusedMembers are being told to retry later, and have had RefusedCalls turned away since that began.
	RefusedMembers uint32
	RefusedCalls   uint64
	// Overloaded is how long two or more members have been refused or delayed without a pause.
	Overloaded time.Duration
	// ReportedRows are held back by such members, by their own account, and the oldest has waited for ReportedWait.
	ReportedRows uint64
	ReportedWait time.Duration
}

func toIntakeBacklog(m *pb.IntakeBacklog) IntakeBacklog {
	// A Byzantine node's figure must not wrap around.
	span := func(ms uint64) time.Duration { return time.Duration(min(ms, 1<<40)) * time.Millisecond }
	return IntakeBacklog{
		WaitingRows: m.GetWaitingRows(), OldestWait: span(m.GetOldestWaitMs()),
		RefusedMembers: m.GetRefusedMembers(), RefusedCalls: m.GetRefusedCalls(), Overloaded: span(m.GetOverloadedMs()),
		ReportedRows: m.GetReportedRows(), ReportedWait: span(m.GetReportedWaitMs()),
	}
}

// UnconfirmedInfo asks one node, once, how far it is.
func (c *Client) UnconfirmedInfo(ctx context.Context, id protocol.NodeID) (Info, error) {
	n, err := c.node(id)
	if err != nil {
		return Info{}, err
	}
	m, err := n.about.GetInfo(ctx, &pb.GetInfoRequest{})
	if err != nil {
		return Info{}, fmt.Errorf("%s: %w", id, err)
	}
	info := Info{
		Now: time.UnixMilli(m.NowMs), ClockJump: time.Duration(m.ClockJumpMs) * time.Millisecond, Opened: time.UnixMilli(m.OpenedMs),
		Signing: m.Signing, Ready: m.Ready, Behind: m.Behind, LogEpoch: m.LogEpoch,
		LackedHeight: m.LackedHeight, Forked: m.Forked,
		MissingArchiveDays: m.MissingArchiveDays, ArchiveDays: m.ArchiveDays, StoredCycle: m.StoredCycle, Intake: toIntakeBacklog(m.Intake),
		ProtocolVersion: versionIn(m.ProtocolVersion), LatestVersion: versionIn(m.LatestVersion), ReadyVersion: versionIn(m.ReadyVersion),
		Height: m.Height, Applied: m.Applied, Proposer: m.Proposer,
		ClosedCycle: m.ClosedCycle, SettledCycle: m.SettledCycle, Due: time.UnixMilli(m.DueMs), Halted: m.Halted,
		Workers: m.Workers, SilentWorkers: m.SilentWorkers, UnservedShards: m.UnservedShards,
		Hears: namedNodes(m.Hears), JunkProposers: namedNodes(m.JunkProposers), SlowNodes: namedNodes(m.SlowNodes), Withholders: namedNodes(m.Withholders),
		HasDismissed: m.HasDismissed,
	}
	copy(info.GenesisHash[:], m.GenesisHash)
	return info, nil
}

func namedNodes(names []string) (named [protocol.Nodes]bool) {
	for _, name := range names {
		if id, err := protocol.ParseNodeID(name); err == nil {
			named[id] = true
		}
	}
	return named
}

// versionIn reads a protocol version, which the first release does not give.
func versionIn(field uint32) int { return max(int(field), protocol.FirstVersion) }

// An Equivocation is evidence, and the nodes that it was found here to incriminate.
type Equivocation struct {
	Equivocators []protocol.NodeID
	Evidence     protocol.Evidence
}

// Evidence asks one node, once, for the contradictory signatures that it has seen. The node may hold
// some back, but what proves nothing against anybody is left out.
func (c *Client) Evidence(ctx context.Context, id protocol.NodeID) ([]Equivocation, error) {
	n, err := c.node(id)
	if err != nil {
		return nil, err
	}
	m, err := n.about.GetEvidence(ctx, &pb.GetEvidenceRequest{})
	if err != nil {
		return nil, fmt.Errorf("%s: %w", id, err)
	}
	var equivocations []Equivocation
	for _, e := range m.Evidence {
		if evidence, err := wire.Parse(e.GetProof(), protocol.ReadEvidence); err == nil {
			if byzantineNodes := c.Network().Equivocators(evidence); len(byzantineNodes) > 0 {
				equivocations = append(equivocations, Equivocation{Equivocators: byzantineNodes, Evidence: evidence})
			}
		}
	}
	return equivocations, nil
}

package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	pb "korvane.example/korvane/api/korvane/v1"
	"korvane.example/korvane/protocol"
)

// A Query says which positions to read. The zero Query asks for the latest of all.
type Query struct {
	// Assets limits the answer to these ISINs and protocol.CashName.
	Assets []string
	// Cycle asks for the last moment at which this was the last settled cycle, and
	// waits for it if need be. Only such a read may go back. If the replicas no
	// longer keep that moment, the error is a RefusedError with NOT_KEPT.
	Cycle *uint64
	// Replica is the replica of the ledger, from 0 to 3, to ask first.
	Replica *int
	// Reader makes reads through several handles never go backwards together.
	Reader *Reader
}

// A Position is a member's holding of one asset.
type Position struct {
	Asset     string `json:"asset"`
	Available uint64 `json:"available"`
	Locked    uint64 `json:"locked"`
	// Reserved is the part of what is locked that is margin or guarantee.
	Reserved uint64 `json:"reserved,omitzero"`
}

// Holdings are a member's positions on one ledger at one version.
type Holdings struct {
	Version uint64
	// Cycle is the last settled cycle that they include.
	Cycle uint64
	// Positions are in the genesis order of assets, without empty accounts.
	Positions []Position
	// Node is the replica whose answer this is.
	Node protocol.NodeID
}

// Of returns the position in one asset, which may be empty.
func (h Holdings) Of(asset string) Position {
	if i := slices.IndexFunc(h.Positions, func(p Position) bool { return p.Asset == asset }); i >= 0 {
		return h.Positions[i]
	}
	return Position{Asset: asset}
}

// A Portfolio is a member's holdings on both ledgers as of one cycle.
type Portfolio struct {
	Cycle       uint64
	Bonds, Cash Holdings
}

// A Reader remembers the latest that has been read, so that no later read shows
// less, on either ledger. Each Handle has its own. The zero value is ready to use.
type Reader struct {
	mu       sync.Mutex
	cycle    uint64
	versions [len(protocol.Groups)]uint64
}

// A floor is the earliest that a read of one ledger may show.
type floor struct{ version, cycle uint64 }

func (r *Reader) advance(ledger protocol.Group, f floor) {
	if r == nil {
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.versions[ledger], r.cycle = max(r.versions[ledger], f.version), max(r.cycle, f.cycle)
}

// raise returns the higher of the reader's floor and the given one.
func (r *Reader) raise(ledger protocol.Group, f floor) floor {
	if r == nil {
		return f
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	return floor{max(r.versions[ledger], f.version), max(r.cycle, f.cycle)}
}

func (h *Handle) floorFor(ledger protocol.Group, q Query) floor {
	if q.Cycle != nil {
		return floor{}
	}
	return q.Reader.raise(ledger, h.seen.raise(ledger, floor{}))
}

func (h *Handle) remember(ledger protocol.Group, q Query, got Holdings) {
	h.seen.advance(ledger, floor{got.Version, got.Cycle})
	q.Reader.advance(ledger, floor{got.Version, got.Cycle})
}

// LedgerPositions reads the member's positions from one replica of a ledger,
// and has another confirm that very version.
func (h *Handle) LedgerPositions(ctx context.Context, ledger protocol.Group, q Query) (Holdings, error) {
	if !ledger.IsLedger() {
		return Holdings{}, errNotLedger(ledger)
	}
	got, err := h.read(ctx, ledger, q, h.floorFor(ledger, q))
	if err == nil {
		h.remember(ledger, q, got)
	}
	return got, err
}

// Positions reads the member's positions on both ledgers as of one cycle.
func (h *Handle) Positions(ctx context.Context, q Query) (Portfolio, error) {
	var floors [len(protocol.Groups)]floor
	for _, ledger := range protocol.Ledgers {
		floors[ledger] = h.floorFor(ledger, q)
	}
	for {
		var got [len(protocol.Groups)]Holdings
		reads, readCtx := errgroup.WithContext(ctx)
		for _, ledger := range protocol.Ledgers {
			reads.Go(func() (err error) {
				got[ledger], err = h.read(readCtx, ledger, q, floors[ledger])
				return err
			})
		}
		if err := reads.Wait(); err != nil {
			return Portfolio{}, err
		}

		ahead, behind := protocol.TitleNet, protocol.ReserveLedger
		if got[ahead].Cycle < got[behind].Cycle {
			ahead, behind = behind, ahead
		}
		if latest := got[ahead].Cycle; latest > got[behind].Cycle {
			// Stepping back on the ledger that is ahead works even while the other is stalled.
			earlier, err := h.stepBack(ctx, ahead, q, got[behind].Cycle)
			if _, unanswered := errors.AsType[*UnansweredError](err); unanswered {
				continue
			}
			if err != nil || earlier.Version < floors[ahead].version {
				floors[ahead].cycle, floors[behind].cycle = latest, latest
				continue
			}
			got[ahead] = earlier
		}
		for _, ledger := range protocol.Ledgers {
			h.remember(ledger, q, got[ledger])
		}
		return Portfolio{Cycle: got[behind].Cycle, Bonds: got[protocol.TitleNet], Cash: got[protocol.ReserveLedger]}, nil
	}
}

// stepBack reads an earlier cycle, but not for long: with a replica down, too few
// may keep it to agree, and too few lack it to say so.
func (h *Handle) stepBack(ctx context.Context, ledger protocol.Group, q Query, cycle uint64) (Holdings, error) {
	ctx, cancel := context.WithTimeout(ctx, maxPatience)
	defer cancel()
	q.Cycle = &cycle
	return h.read(ctx, ledger, q, floor{})
}

// UnconfirmedPositions asks one replica, once, and takes its word. It is for
// comparing replicas, and never for deciding anything. It heeds only the query's
// Assets and Cycle, and does not move any Reader.
func (h *Handle) UnconfirmedPositions(ctx context.Context, replica protocol.NodeID, q Query) (Holdings, error) {
	n, err := h.client.node(replica)
	if err != nil {
		return Holdings{}, err
	}
	s, err := h.client.selectAssets(ctx, replica.Group(), q.Assets)
	if err != nil {
		return Holdings{}, err
	}
	got, err := h.readAt(ctx, n, s, question(q, floor{}))
	if err != nil {
		return Holdings{}, fmt.Errorf("%s: %w", replica, err)
	}
	return got, nil
}

// A selection is what to ask one ledger for.
type selection struct {
	assets []string
	// none says that the query names only the other ledger's assets, so this one
	// is asked only for its cycle.
	none bool
}

func (c *Client) selectAssets(ctx context.Context, ledger protocol.Group, assets []string) (s selection, err error) {
	unknown := func(name string) bool { return c.Network().CheckAsset(ledger, name) == protocol.UnknownSecurity }
	if slices.ContainsFunc(assets, unknown) {
		if err := c.Refresh(ctx); err != nil {
			return s, err
		}
	}
	for _, name := range assets {
		asset, listed := c.Network().Asset(name)
		if !listed {
			return s, &RefusedError{protocol.UnknownSecurity}
		}
		if asset.Ledger() == ledger {
			s.assets = append(s.assets, name)
		}
	}
	s.none = len(assets) > 0 && len(s.assets) == 0
	if s.none && ledger == protocol.TitleNet && len(c.Network().Securities) > 0 {
		s.assets = c.Network().Securities[:1] // To name none would fetch them all.
	}
	return s, nil
}

func question(q Query, f floor) *pb.GetPositionsRequest {
	request := &pb.GetPositionsRequest{MinVersion: f.version, MinCycle: f.cycle}
	if q.Cycle != nil {
		request.AsOf = &pb.GetPositionsRequest_Cycle{Cycle: *q.Cycle}
	}
	return request
}

// read returns the first answer that a second replica confirms. A liar that names
// a version which never comes is passed over like any other silent node.
func (h *Handle) read(ctx context.Context, ledger protocol.Group, q Query, f floor) (Holdings, error) {
	s, err := h.client.selectAssets(ctx, ledger, q.Assets)
	if err != nil {
		return Holdings{}, err
	}
	nodes := h.client.ranked(ledger)
	if q.Replica != nil {
		i := slices.IndexFunc(nodes, func(n *node) bool { return n.id.Index() == *q.Replica })
		if i < 0 {
			return Holdings{}, fmt.Errorf("%s has no replica %d", ledger, *q.Replica)
		}
		nodes = slices.Concat(nodes[i:i+1], nodes[:i], nodes[i+1:])
	}
	if q.Cycle != nil {
		cycle := *q.Cycle
		q.Cycle = &cycle
	}
	p := poll[Holdings]{
		client: h.client, group: ledger, pace: &h.client.readPace, rows: 1, need: 1, nodes: nodes, same: sameHoldings,
		ask: func(ctx context.Context, n *node, _ []int) ([]ballot[Holdings], error) {
			got, err := h.readAt(ctx, n, s, question(q, f))
			if err != nil {
				return nil, err
			}
			if got.Version < f.version || got.Cycle < f.cycle || q.Cycle != nil && got.Cycle != *q.Cycle {
				return nil, lie("it is not from the moment that was asked for")
			}
			others := slices.DeleteFunc(slices.Clone(nodes), func(other *node) bool { return other.id == n.id })
			return []ballot[Holdings]{{value: got, need: 1}}, h.confirm(ctx, others, s, got)
		},
	}
	got, err := p.run(ctx)
	return got[0], err
}

// confirm asks the other replicas in turn for the same version, until one agrees.
func (h *Handle) confirm(ctx context.Context, others []*node, s selection, claim Holdings) error {
	p := poll[Holdings]{
		client: h.client, group: claim.Node.Group(), pace: &h.client.readPace, rows: 1, need: 1,
		nodes: others, once: true, same: sameHoldings,
		ask: func(ctx context.Context, n *node, _ []int) ([]ballot[Holdings], error) {
			got, err := h.readAt(ctx, n, s, &pb.GetPositionsRequest{AsOf: &pb.GetPositionsRequest_Version{Version: claim.Version}})
			if sameHoldings(got, claim) {
				return []ballot[Holdings]{{value: got, need: 1}}, err
			}
			return make([]ballot[Holdings], 1), err
		},
	}
	if _, err := p.run(ctx); err != nil {
		// What the others said must not pass for the first replica's own refusal.
		return fmt.Errorf("version %d is unconfirmed: %v", claim.Version, err)
	}
	return nil
}

func (h *Handle) readAt(ctx context.Context, n *node, s selection, request *pb.GetPositionsRequest) (_ Holdings, err error) {
	if request.Pass, err = h.pass(n); err != nil {
		return Holdings{}, err
	}
	request.Assets = s.assets
	m, err := n.ledger.GetPositions(ctx, request)
	if err != nil {
		return Holdings{}, err
	}
	got := Holdings{Version: m.Version, Cycle: m.Cycle, Node: n.id}
	if !s.none {
		for _, p := range m.Positions {
			got.Positions = append(got.Positions, Position{p.Asset, p.Available, p.Locked, p.Reserved})
		}
	}
	return got, nil
}

func sameHoldings(a, b Holdings) bool {
	return a.Version == b.Version && a.Cycle == b.Cycle && slices.Equal(a.Positions, b.Positions)
}

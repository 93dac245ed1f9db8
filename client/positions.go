package client

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"maps"
	"slices"

	"golang.org/x/sync/errgroup"

	"korvane.example/korvane/api"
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
	// Reader makes reads through several handles never go backwards together, as [WithReader] does.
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
	// CycleEnded, in a read as of a cycle, says that two replicas have settled a later one, so these
	// are the holdings at that cycle's end for good. Otherwise more may have moved, or may yet.
	CycleEnded bool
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

// A floor is the earliest that a read of one ledger may show.
type floor struct {
	version, cycle uint64
	// taken counts the council's instructions. Only the replicas know which version that is.
	taken uint64
}

func (f floor) counts(ledger protocol.Group) iter.Seq2[api.Mark, uint64] {
	return maps.All(map[api.Mark]uint64{api.VersionMark(ledger): f.version, api.CycleMark: f.cycle})
}

func (h *Handle) floorFor(ctx context.Context, ledger protocol.Group) floor {
	p := readersIn(h.seen.floorOf(ctx)).floor(nil)
	return floor{version: p.At(api.VersionMark(ledger)), cycle: p.At(api.CycleMark), taken: p.At(api.TakenMark(ledger))}
}

func (h *Handle) remember(ctx context.Context, ledger protocol.Group, got Holdings) {
	h.saw(ctx, floor{version: got.Version, cycle: got.Cycle}.counts(ledger))
}

// LedgerPositions reads the member's positions on one ledger. Two replicas are asked the
// same question, and both vouch for the later of their answers.
func (h *Handle) LedgerPositions(ctx context.Context, ledger protocol.Group, q Query) (Holdings, error) {
	if !ledger.IsLedger() {
		return Holdings{}, errNotLedger(ledger)
	}
	ctx = WithReader(ctx, q.Reader)
	got, err := h.read(ctx, ledger, q, h.floorFor(ctx, ledger))
	if err == nil {
		h.remember(ctx, ledger, got)
	}
	return got, err
}

// Positions reads the member's positions on both ledgers as of one cycle.
func (h *Handle) Positions(ctx context.Context, q Query) (Portfolio, error) {
	ctx = WithReader(ctx, q.Reader)
	got, err := inOneEpoch(h.client, func() (Portfolio, error) { return h.readBoth(ctx, q) })
	if err == nil {
		h.remember(ctx, protocol.TitleNet, got.Bonds)
		h.remember(ctx, protocol.ReserveLedger, got.Cash)
	}
	return got, err
}

func (h *Handle) readBoth(ctx context.Context, q Query) (Portfolio, error) {
	var floors [len(protocol.Groups)]floor
	for _, ledger := range protocol.Ledgers {
		floors[ledger] = h.floorFor(ctx, ledger)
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
			earlier, err := h.stepBack(ctx, ahead, q, got[behind].Cycle, got[ahead].Version)
			if _, unanswered := errors.AsType[*UnansweredError](err); unanswered {
				continue
			}
			if err != nil || earlier.Version < floors[ahead].version || floors[ahead].taken > 0 {
				floors[ahead].cycle = latest
				floors[behind].cycle = latest
				continue
			}
			got[ahead] = earlier
		}
		return Portfolio{Cycle: got[behind].Cycle, Bonds: got[protocol.TitleNet], Cash: got[protocol.ReserveLedger]}, nil
	}
}

// stepBack reads an earlier cycle, but not for long: with a replica down, too few
// may keep it to agree, and too few lack it to say so.
func (h *Handle) stepBack(ctx context.Context, ledger protocol.Group, q Query, cycle, seen uint64) (Holdings, error) {
	ctx, cancel := context.WithTimeout(ctx, maxTimeout)
	defer cancel()
	q.Cycle = &cycle
	return h.read(ctx, ledger, q, floor{version: seen})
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
			return s, &RefusedError{Reason: protocol.UnknownSecurity}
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
	if q.Cycle != nil {
		return &pb.GetPositionsRequest{AsOf: &pb.GetPositionsRequest_Cycle{Cycle: *q.Cycle}}
	}
	return &pb.GetPositionsRequest{MinVersion: f.version, MinCycle: f.cycle}
}

// read returns the first answer on which two replicas agree. A Byzantine one that names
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
	r := positionsRead{handle: h, selection: s, query: q, floor: f}
	p := poll[Holdings]{
		client: h.client, group: ledger, pace: &h.client.readPace, rows: 1, need: 1, nodes: nodes, same: sameHoldings,
		ask: func(ctx context.Context, first *node, _ []int) ([]ballot[Holdings], error) {
			got, err := r.ask(ctx, first)
			if err != nil {
				return nil, err
			}
			others := slices.DeleteFunc(slices.Clone(nodes), func(other *node) bool { return other.id == first.id })
			got, err = r.confirm(ctx, first, others, got)
			return []ballot[Holdings]{{value: got, need: 1}}, err
		},
	}
	got := make([]Holdings, 1)
	least := api.PointOf(map[api.Mark]uint64{api.VersionMark(ledger): f.version})
	err = h.client.unlessGoneBack(ctx, readersIn(h.seen.floorOf(ctx)), least, func(ctx context.Context) (err error) {
		got, err = p.run(ctx)
		return err
	})
	return got[0], err
}

// A positionsRead is one question about positions, as it is put to every replica of a ledger.
type positionsRead struct {
	handle    *Handle
	selection selection
	query     Query
	floor     floor
}

// ask puts the question to one replica, and checks that the answer is from the moment that was asked for.
func (r *positionsRead) ask(ctx context.Context, n *node) (Holdings, error) {
	got, err := r.handle.readAt(ctx, n, r.selection, question(r.query, r.floor))
	switch cycle := r.query.Cycle; {
	case err != nil:
		return Holdings{}, err
	case cycle == nil && (got.Version < r.floor.version || got.Cycle < r.floor.cycle || got.CycleEnded), cycle != nil && got.Cycle != *cycle:
		return Holdings{}, falsify("it is not from the moment that was asked for")
	case cycle != nil && !got.CycleEnded && got.Version < r.floor.version:
		// The replica gives its latest version, and the reader has already seen a later one.
		return Holdings{}, api.Error(protocol.NotReady)
	}
	return got, nil
}

// confirm puts the same question to the other replicas in turn, until one and the first agree.
func (r *positionsRead) confirm(ctx context.Context, first *node, others []*node, unconfirmed Holdings) (Holdings, error) {
	p := poll[Holdings]{
		client: r.handle.client, group: first.id.Group(), pace: &r.handle.client.readPace, rows: 1, need: 1,
		nodes: others, once: true, same: sameHoldings,
		ask: func(ctx context.Context, second *node, _ []int) ([]ballot[Holdings], error) {
			got, err := r.ask(ctx, second)
			if err != nil {
				return nil, err
			}
			agreed, ok := r.reconcile(ctx, first, second, unconfirmed, got)
			if !ok {
				return make([]ballot[Holdings], 1), nil
			}
			return []ballot[Holdings]{{value: agreed, need: 1}}, nil
		},
	}
	got, err := p.run(ctx)
	if err != nil {
		// What the others said must not pass for the first replica's own refusal.
		return Holdings{}, fmt.Errorf("version %d is unconfirmed: %v", unconfirmed.Version, err)
	}
	return got[0], nil
}

// reconcile returns the later of two replicas' answers, if the other replica has the same at that version.
// One of the two is honest, so the result is true, and is no older than an honest answer to the question.
// Confirming only the version that one replica names would let it choose any moment of the past.
func (r *positionsRead) reconcile(ctx context.Context, first, second *node, fromFirst, fromSecond Holdings) (Holdings, bool) {
	later := fromFirst
	earlier := fromSecond
	behind := second
	if fromSecond.Version > fromFirst.Version {
		later = fromSecond
		earlier = fromFirst
		behind = first
	}
	if earlier.Version < later.Version {
		var err error
		exact := &pb.GetPositionsRequest{AsOf: &pb.GetPositionsRequest_Version{Version: later.Version}}
		earlier, err = r.handle.readAt(ctx, behind, r.selection, exact)
		if err != nil {
			return Holdings{}, false
		}
	}
	later.Node = first.id
	later.CycleEnded = later.CycleEnded && earlier.CycleEnded
	return later, sameHoldings(later, earlier)
}

func (h *Handle) readAt(ctx context.Context, n *node, s selection, request *pb.GetPositionsRequest) (_ Holdings, err error) {
	request.Pass, err = h.authToken(n)
	if err != nil {
		return Holdings{}, err
	}
	request.Assets = s.assets
	m, err := n.ledger.GetPositions(ctx, request)
	if err != nil {
		return Holdings{}, err
	}
	got := Holdings{Version: m.Version, Cycle: m.Cycle, CycleEnded: m.CycleEnded, Node: n.id}
	if !s.none {
		for _, p := range m.Positions {
			got.Positions = append(got.Positions, Position{Asset: p.Asset, Available: p.Available, Locked: p.Locked, Reserved: p.Reserved})
		}
	}
	return got, nil
}

func sameHoldings(a, b Holdings) bool {
	return a.Version == b.Version && a.Cycle == b.Cycle && slices.Equal(a.Positions, b.Positions)
}

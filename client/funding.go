package client

import (
	"cmp"
	"context"
	"iter"
	"maps"
	"math/big"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"korvane.example/korvane/api"
	pb "korvane.example/korvane/api/korvane/v1"
	"korvane.example/korvane/internal/base/idle"
	"korvane.example/korvane/protocol"
)

// Funding says what a member must have for all its unsettled obligations to settle, at one moment.
type Funding struct {
	// After is the last cycle that had settled. What it carried counts, and all that was saved since.
	After       uint64
	Obligations int
	// Needs has every asset that those obligations move, in the genesis order.
	Needs []Need

	handle   *Handle
	progress func(int)
	batches  []uint64 // by shard
}

// A Need is a member's standing in one asset. Its sums may pass 64 bits.
type Need struct {
	Asset string `json:"asset"`
	// Holds is what the account has, less its reservations.
	Holds uint64 `json:"holds"`
	// Out is what the member is to pay or deliver, and In what it is to receive.
	Out *big.Int `json:"out"`
	In  *big.Int `json:"in"`
	// Short is what to deposit if every counterparty performs, and Worst is what to deposit if none does.
	Short *big.Int `json:"short"`
	Worst *big.Int `json:"worst"`
}

// Funding works out what the member needs to fund. It counts all that was acknowledged through this
// handle, and otherwise may lag by a moment, like any read. If cycles are late it counts them all as
// one. It cannot know whether counterparties are short.
//
// Unless it is nil, progress is told the size of each page that is read, here or by [Funding.AtRisk].
// It may be called from several goroutines at once.
func (h *Handle) Funding(ctx context.Context, progress func(obligations int)) (*Funding, error) {
	f := &Funding{handle: h, progress: progress, batches: make([]uint64, h.client.Network().Shards)}
	// What is at risk depends on the rule of exclusion.
	if err := h.client.Refresh(ctx); err != nil {
		return nil, err
	}
	if err := h.CatchUp(ctx); err != nil {
		return nil, err
	}
	held, err := h.Positions(ctx, Query{})
	if err != nil {
		return nil, err
	}
	f.After = held.Cycle

	var mu sync.Mutex
	var amount big.Int
	needs := map[string]*Need{}
	of := func(asset string) *Need {
		if needs[asset] == nil {
			needs[asset] = &Need{Asset: asset, Out: new(big.Int), In: new(big.Int)}
		}
		return needs[asset]
	}
	count := func(some []Outcome) bool {
		mu.Lock()
		defer mu.Unlock()
		for i := range some {
			o := &some[i]
			cash, units := of(protocol.CashName).Out, of(o.ISIN).In
			if o.Seller == h.name {
				cash = of(protocol.CashName).In
				units = of(o.ISIN).Out
			}
			cash.Add(cash, amount.SetUint64(o.Cash))
			units.Add(units, amount.SetUint64(o.Quantity))
		}
		f.Obligations += len(some)
		return true
	}
	shards, shardCtx := errgroup.WithContext(ctx)
	shards.SetLimit(shardsAtOnce)
	for shard := range uint32(len(f.batches)) {
		shards.Go(func() (err error) {
			f.batches[shard], err = h.lastBatch(shardCtx, shard)
			if err != nil {
				return err
			}
			return f.unsettled(shardCtx, shard, count)
		})
	}
	if err := shards.Wait(); err != nil {
		return nil, err
	}

	// What a cycle in progress has locked is there for these very obligations.
	for _, p := range slices.Concat(held.Cash.Positions, held.Bonds.Positions) {
		if need := needs[p.Asset]; need != nil {
			need.Holds = p.Available + p.Locked - p.Reserved
		}
	}
	net := h.client.Network()
	for _, asset := range slices.SortedFunc(maps.Keys(needs), func(a, b string) int {
		i, _ := net.Asset(a)
		j, _ := net.Asset(b)
		return cmp.Or(cmp.Compare(i, j), cmp.Compare(a, b))
	}) {
		need := needs[asset]
		worst := new(big.Int).Sub(need.Out, amount.SetUint64(need.Holds))
		need.Short = positive(new(big.Int).Sub(worst, need.In))
		need.Worst = positive(worst)
		f.Needs = append(f.Needs, *need)
	}
	return f, nil
}

func positive(n *big.Int) *big.Int {
	if n.Sign() < 0 {
		n.SetInt64(0)
	}
	return n
}

// A Risk is an unsettled obligation that may be excluded from the next cycle. If it was carried,
// its Shortfall says which party was short the last time.
type Risk struct {
	Outcome
	// ShortOf is the asset of which the member has too little for it, or empty if it only was carried.
	ShortOf string
}

// AtRisk yields those of the same obligations that were carried, or that take from an account
// which is short. Which of the latter the council would exclude depends on everybody's business.
// Under the "member" rule it would be all of the member's. They are read again, not kept in memory.
func (f *Funding) AtRisk(ctx context.Context) iter.Seq2[Risk, error] {
	short, anyShort := map[string]bool{}, ""
	for _, need := range slices.Backward(f.Needs) {
		if need.Short.Sign() > 0 {
			short[need.Asset] = true
			anyShort = need.Asset
		}
	}
	if f.handle.client.Network().Exclusion != protocol.ExcludeMember {
		anyShort = ""
	}
	return func(yield func(Risk, error) bool) {
		more := true
		for shard := uint32(0); more && int(shard) < len(f.batches); shard++ {
			err := f.unsettled(ctx, shard, func(some []Outcome) bool {
				for i := 0; more && i < len(some); i++ {
					risk, owed := Risk{Outcome: some[i], ShortOf: anyShort}, protocol.CashName
					if risk.Seller == f.handle.name {
						owed = risk.ISIN
					}
					risk.Next = (Cursor{})
					if short[owed] {
						risk.ShortOf = owed
					}
					if risk.ShortOf != "" || risk.State == Carried {
						more = yield(risk, nil)
					}
				}
				return more
			})
			if err != nil {
				yield(Risk{}, err)
				return
			}
		}
	}
}

// unsettled visits one shard's pages for as long as more are wanted.
func (f *Funding) unsettled(ctx context.Context, shard uint32, visit func([]Outcome) (more bool)) error {
	for next, tries := (Cursor{Cycle: f.After}), 0; next.Cycle == f.After; {
		from := next
		page, err := f.handle.agreeOnPage(ctx, shard, func(ctx context.Context, n *node, authToken *pb.Pass) (pageMessage, error) {
			return n.feed.GetUnsettled(ctx, &pb.GetUnsettledRequest{Pass: authToken, Shard: shard, From: from.message(), ToBatch: f.batches[shard]})
		})
		switch {
		case err != nil:
			return err
		case page.early:
			_ = idle.For(ctx, backoff(tries)) // The next poll says so, if the context has ended.
			tries++
		case !visit(page.outcomes):
			return nil
		default:
			next = page.next
			if f.progress != nil {
				f.progress(len(page.outcomes))
			}
		}
	}
	return nil
}

func (h *Handle) lastBatch(ctx context.Context, shard uint32) (uint64, error) {
	batch, err := h.client.reached(ctx, protocol.Council, new(int(shard)), func(ctx context.Context, n *node) (uint64, error) {
		authToken, err := h.authToken(n)
		if err != nil {
			return 0, err
		}
		m, err := n.feed.GetLastBatch(ctx, &pb.GetLastBatchRequest{Pass: authToken, Shard: shard})
		return m.GetBatch(), err
	})
	return max(batch, h.acknowledged.last(shard)), err
}

// CatchUp makes the handle's next reads of positions no older than what an honest replica of each
// ledger has now. Otherwise a new handle's first read, though true, could be of any age.
func (h *Handle) CatchUp(ctx context.Context) error {
	for _, ledger := range protocol.Ledgers {
		version, err := h.client.reached(ctx, ledger, nil, func(ctx context.Context, n *node) (uint64, error) {
			m, err := n.about.GetInfo(ctx, &pb.GetInfoRequest{})
			if err == nil && !m.Signing {
				err = api.Error(protocol.NotReady)
			}
			return m.GetApplied(), err
		})
		if err != nil {
			return err
		}
		h.seen.advance(ledger, floor{version: version})
	}
	return nil
}

// reached asks a quorum how far they have come, and returns the third highest of five answers, or the second of
// three. That lies between two honest ones, so Byzantine nodes can neither hide the recent past nor name a future.
func (c *Client) reached(ctx context.Context, g protocol.Group, shard *int, ask func(context.Context, *node) (uint64, error)) (uint64, error) {
	var mu sync.Mutex
	said := map[protocol.NodeID]uint64{}
	p := poll[bool]{
		client: c, group: g, shard: shard, pace: &c.readPace, rows: 1, need: g.Quorum(), same: equal[bool],
		ask: func(ctx context.Context, n *node, _ []int) ([]ballot[bool], error) {
			number, err := ask(ctx, n)
			if err == nil {
				mu.Lock()
				defer mu.Unlock()
				said[n.id] = number
			}
			return []ballot[bool]{{value: true, need: g.Quorum()}}, err
		},
	}
	if _, err := p.run(ctx); err != nil {
		return 0, err
	}
	mu.Lock()
	defer mu.Unlock()
	numbers := slices.Sorted(maps.Values(said))
	return numbers[len(numbers)-believed(g)], nil
}

// acknowledged remembers, by shard, the last batch of which a handle has seen proof.
type acknowledged struct {
	mu      sync.Mutex
	batches map[uint32]uint64
}

func (a *acknowledged) note(answers []Answer) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.batches == nil {
		a.batches = map[uint32]uint64{}
	}
	var last protocol.Slot
	for _, answer := range answers {
		if answer.Proof != nil && answer.Proof.Claim.Slot != last {
			last = answer.Proof.Claim.Slot
			a.batches[uint32(last.Stream)] = max(a.batches[uint32(last.Stream)], last.Number)
		}
	}
}

func (a *acknowledged) last(shard uint32) uint64 {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.batches[shard]
}

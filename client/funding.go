package client

import (
	"context"
	"iter"
	"maps"
	"math/big"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"korvane.example/korvane/api"
	pb "korvane.example/korvane/api/korvane/v1"
	"korvane.example/korvane/internal/base/idle"
	"korvane.example/korvane/protocol"
)

// Funding says what a member must have for all its unsettled obligations to settle, at one moment.
type Funding struct {
	// After is the last cycle that had settled. What it left open counts, and all that was saved since.
	After uint64
	// Cutoff is the one that was next when the read began.
	Cutoff time.Time
	// Day is that of the cut-off, and Obligations counts those that are due by then.
	Day         protocol.Date
	Obligations int
	// OnHold counts the unsettled obligations that a party holds. One that the member holds is in no need. Of one that
	// only the counterparty holds, what goes out counts and what comes in does not, since it may be released at any moment.
	// The same goes for one that was held or released after the cut of a cycle which has yet to try it.
	OnHold int
	// Needs has every asset that those obligations move, in the genesis order.
	Needs []Need
	// Later has each later settlement date on which the member has obligations, in order.
	Later []LaterDay
	// Positions has all that the member held at that moment, also of the assets that nothing moves.
	Positions Portfolio

	handle   *Handle
	progress func(int)
	next     uint64   // the cycle of Cutoff
	batches  []uint64 // by shard
	from     Cursor
	// early has the later settlement dates that are due by Day, each with the last cycle whose obligations that is for.
	early map[protocol.Date]uint64
	// overtaken says that a cycle was committed during the read, and that its new trades are therefore in doubt.
	overtaken bool
}

// A LaterDay says what a member must have by a settlement date that is still to come.
type LaterDay struct {
	Day protocol.Date `json:"settlement_date"`
	// Obligations counts those that wait for this date.
	Obligations int `json:"obligations"`
	// Needs has every asset that they move. Its sums include all that is due earlier.
	Needs []Need `json:"needs"`
}

// A Need is a member's standing in one asset. Its sums may pass 64 bits.
type Need struct {
	Asset string `json:"asset"`
	// Holds is what the account has, less its reservations.
	Holds uint64 `json:"holds"`
	// Out is what the member is to pay or deliver, and In what it is to receive. In leaves out what a suspension or a delisting is to reject,
	// queued trades, and new trades that may be over the member's own mandate or dated limit, or over a total of dated trades.
	Out *big.Int `json:"out"`
	In  *big.Int `json:"in"`
	// Short is what to deposit if every counterparty performs, and Worst is what to deposit if none does.
	// While cycles wait, Short is the most that is lacking in any of them, and so may be more than Out less In and Holds.
	Short *big.Int `json:"short"`
	Worst *big.Int `json:"worst"`
	// ShortIfAdmitted is nil unless Short is higher because In leaves out new trades, which a mandate or a limit may reject or of which
	// the authorities cannot yet tell. It is what Short would be if none of those were rejected. Only Short is sure to be enough.
	ShortIfAdmitted *big.Int `json:"short_if_admitted,omitzero"`
}

// Funding says what the member needs to fund. Three authorities agree on the sums, and two replicas on what is held.
// It counts all that was acknowledged through this handle, and every reservation that has been answered. Otherwise it may lag by a moment, like any read.
// If cycles are late it takes them in order. It cannot know whether counterparties are short, or over their own mandates and limits.
//
// Unless it is nil, progress is told how many more obligations have been counted, here or by [Funding.AtRisk].
// It may be called from several goroutines at once.
func (h *Handle) Funding(ctx context.Context, progress func(obligations int)) (*Funding, error) {
	if progress == nil {
		progress = func(int) {}
	}
	h.client.confirmRoster(ctx, protocol.Council) // A new client would otherwise learn of old handovers amid the read, and read twice.
	return inOneEpoch(h.client, func() (*Funding, error) {
		return outrunCommits(ctx, func() (*Funding, error) { return h.readFunding(ctx, progress) })
	})
}

// outrunCommits reads again when a commit has overtaken a read. That helps only once the ledgers have applied the commit.
func outrunCommits(ctx context.Context, read func() (*Funding, error)) (*Funding, error) {
	var former *Funding
	for reads := 1; ; reads++ {
		f, err := read()
		if err != nil || !f.overtaken || reads == maxFundingReads {
			return f, err
		}
		ledgersLag := former != nil && former.After == f.After
		if ledgersLag && idle.For(ctx, ledgerPatience) != nil {
			return f, nil // It asks for enough, if perhaps for too much.
		}
		former = f
	}
}

// ledgerPatience is how long the ledgers are given to apply a commit that has overtaken two reads. No read may depend on their doing so.
const ledgerPatience = 2 * time.Second

// maxFundingReads bounds the reads that commits can make [Handle.Funding] begin. The last may ask for more than is needed.
const maxFundingReads = 3

// readFunding picks a point, and sets what the authorities make of it against the positions there.
func (h *Handle) readFunding(ctx context.Context, progress func(obligations int)) (*Funding, error) {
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
	batches, err := h.lastBatches(ctx)
	if err != nil {
		return nil, err
	}
	net := h.client.Network()
	next := max(held.Cycle, net.Due(h.client.now())) + 1
	f := &Funding{After: held.Cycle, Cutoff: net.Cutoff(next), next: next, handle: h, progress: progress, batches: batches}
	f.Day = protocol.DateOf(f.Cutoff)
	sums, err := f.agreeOnSums(ctx)
	if err != nil {
		return nil, err
	}
	f.take(sums, held)
	return f, nil
}

// take sets the agreed sums against what the member holds.
func (f *Funding) take(sums *pb.GetFundingResponse, held Portfolio) {
	// What a cycle in progress has locked is there for these very obligations.
	holds := map[string]uint64{}
	for _, p := range slices.Concat(held.Cash.Positions, held.Bonds.Positions) {
		holds[p.Asset] = p.Available + p.Locked - p.Reserved
	}
	f.Positions = held
	f.OnHold = int(sums.OnHold)
	f.overtaken = sums.Overtaken
	f.early = map[protocol.Date]uint64{}
	for _, m := range sums.EarlyDates {
		f.early[protocol.Date(m.SettlementDate)] = m.ToCycle
	}
	for i, m := range sums.Days {
		day := LaterDay{Day: protocol.Date(m.Day), Obligations: int(m.Obligations)}
		for _, flow := range m.Flows {
			day.Needs = append(day.Needs, needOf(flow, holds[flow.Asset]))
		}
		if i == 0 {
			f.Obligations = day.Obligations
			f.Needs = day.Needs
		} else {
			f.Later = append(f.Later, day)
		}
	}
}

func needOf(m *pb.Flow, holds uint64) Need {
	sum := func(decimal string) *big.Int {
		n := new(big.Int)
		n.SetString(decimal, 10) // An honest authority wrote it.
		return n
	}
	lacking := func(decimal string) *big.Int {
		n := sum(decimal)
		if n.Sub(n, new(big.Int).SetUint64(holds)).Sign() < 0 {
			n.SetInt64(0)
		}
		return n
	}
	need := Need{Asset: m.Asset, Holds: holds, Out: sum(m.Out), In: sum(m.In), Short: lacking(m.Needed), Worst: lacking(m.Out)}
	if admitted := lacking(m.NeededIfAdmitted); admitted.Cmp(need.Short) < 0 {
		need.ShortIfAdmitted = admitted
	}
	return need
}

// A Risk is an unsettled obligation that may be excluded from the next cycle. If it was carried,
// its Shortfall says which party was short the last time.
type Risk struct {
	Outcome
	// ShortOf is the asset of which the member has too little for it, or empty if it only was carried or is held.
	ShortOf string
}

// AtRisk yields those of the obligations that are due by [Funding.Day] that were carried or are held, or that take from an account
// which is short. Which of the latter the council would exclude depends on everybody's business.
// Under the "member" rule it would be all of the member's. They are read again, not kept in memory.
func (f *Funding) AtRisk(ctx context.Context) iter.Seq2[Risk, error] {
	short, anyShort := map[string]bool{}, ""
	only := &pb.Sieve{Held: true, Carried: true, DueBy: uint32(slices.Max(append(slices.Collect(maps.Keys(f.early)), f.Day)))}
	for _, need := range slices.Backward(f.Needs) {
		if need.Short.Sign() > 0 {
			short[need.Asset] = true
			anyShort = need.Asset
			only.Owing = append(only.Owing, need.Asset)
		}
	}
	if f.handle.client.Network().Exclusion != protocol.ExcludeMember {
		anyShort = ""
	}
	if anyShort != "" || len(only.Owing) > api.MaxRows {
		only = nil
	}
	return func(yield func(Risk, error) bool) {
		for o, err := range f.obligations(ctx, only) {
			if err != nil {
				yield(Risk{}, err)
				return
			}
			risk, owed := Risk{Outcome: o, ShortOf: anyShort}, protocol.CashName
			owes := o.Kind.HasCash()
			if o.Seller == f.handle.name {
				owed = o.ISIN
				owes = o.Kind.HasQuantity()
			}
			if owes && short[owed] {
				risk.ShortOf = owed
			}
			due := o.SettlementDate <= f.Day || o.FirstCycle <= f.early[o.SettlementDate]
			if o.Leg() == protocol.CloseLeg && o.CloseTime().After(f.Cutoff) {
				due = o.State == Carried
			}
			if due && (risk.ShortOf != "" || o.State == Carried || o.OnHoldBy != 0) && !yield(risk, nil) {
				return
			}
		}
	}
}

// Held yields the obligations that [Funding.OnHold] counts, whenever they are due. They are read again, not kept in memory.
func (f *Funding) Held(ctx context.Context) iter.Seq2[Outcome, error] {
	return func(yield func(Outcome, error) bool) {
		if f.OnHold == 0 {
			return
		}
		for o, err := range f.obligations(ctx, &pb.Sieve{Held: true}) {
			if (err != nil || o.OnHoldBy != 0) && !yield(o, err) {
				return
			}
		}
	}
}

// All yields every obligation that was counted, whenever it is due.
func (f *Funding) All(ctx context.Context) iter.Seq2[Outcome, error] { return f.obligations(ctx, nil) }

// From returns the same funding, whose lists begin at the Next of an obligation in any list of open ones.
func (f *Funding) From(next Cursor) *Funding {
	later := *f
	later.from = next
	return &later
}

// obligations yields all that were counted, or at least those that a sieve picks.
func (f *Funding) obligations(ctx context.Context, only *pb.Sieve) iter.Seq2[Outcome, error] {
	return f.handle.listOpen(ctx, openList{after: f.After, batches: f.batches, from: f.from, only: only, progress: f.progress})
}

// lastBatches returns a batch of each shard that an honest authority has reached, and that includes the point which the read asks for.
func (h *Handle) lastBatches(ctx context.Context) ([]uint64, error) {
	atLeast := readersIn(h.seen.floorOf(ctx)).floor(nil)
	batches := make([]uint64, h.client.Network().Shards)
	shards, ctx := errgroup.WithContext(ctx)
	shards.SetLimit(shardsAtOnce)
	for shard := range batches {
		shards.Go(func() error {
			batch, err := h.lastBatch(ctx, uint32(shard))
			batches[shard] = max(batch, atLeast.At(api.BatchMark(shard)))
			return err
		})
	}
	return batches, shards.Wait()
}

func (h *Handle) lastBatch(ctx context.Context, shard uint32) (uint64, error) {
	return h.client.reached(ctx, protocol.Council, new(int(shard)), func(ctx context.Context, n *node) (uint64, error) {
		authToken, err := h.authToken(n)
		if err != nil {
			return 0, err
		}
		m, err := n.feed.GetLastBatch(ctx, &pb.GetLastBatchRequest{Pass: authToken, Shard: shard})
		return m.GetBatch(), err
	})
}

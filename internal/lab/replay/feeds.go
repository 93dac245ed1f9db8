package replay

import (
	"context"
	"errors"
	"fmt"
	"hash/maphash"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"korvane.example/korvane/client"
	"korvane.example/korvane/internal/lab/workload"
	"korvane.example/korvane/protocol"
)

// feeds follows every member's outcomes, over connections of their own.
type feeds struct {
	client  *client.Client
	members []memberFeed
	seed    maphash.Seed
	stop    func()
}

// A memberFeed keeps a sum of hashes in place of the outcomes, of which there may be millions.
type memberFeed struct {
	handle *client.Handle
	next   client.Cursor
	sum    uint64
	count  int
	ended  int       // how many of those were final
	lagMs  []float64 // from each cut-off until the feed had all of that cycle
	err    error
}

// FeedFigures describe the members' feeds.
type FeedFigures struct {
	Feeds    int `json:"feeds"`
	Outcomes int `json:"outcomes"`
	// Lag is from a cut-off until a feed has had all of that cycle.
	Lag workload.Spread `json:"lag"`
}

// A telling is what a feed says of one obligation in one cycle.
type telling struct {
	id     protocol.Identity
	terms  protocol.Terms
	partOf protocol.PartOf
	state  client.State
	cycle  uint64
}

func (r *replay) attachFeeds(ctx context.Context) *feeds {
	f := &feeds{client: client.New(r.Network), members: make([]memberFeed, len(r.members)), seed: maphash.MakeSeed()}
	ctx, cancel := context.WithCancel(ctx)
	var following sync.WaitGroup
	for i := range f.members {
		m := &f.members[i]
		m.handle = f.client.As(r.w.Members[i], r.memberKeys[i])
		m.next = client.Cursor{Cycle: r.CyclesBefore + 1}
		following.Go(func() { f.follow(ctx, m, client.Forever, new(atomic.Int64)) })
	}
	f.stop = func() {
		cancel()
		following.Wait()
	}
	return f
}

func (f *feeds) close() {
	f.stop()
	f.client.Close()
}

func (f *feeds) follow(ctx context.Context, m *memberFeed, last uint64, ended *atomic.Int64) {
	for page, err := range m.handle.Outcomes(ctx, m.next, last) {
		if err != nil {
			if ctx.Err() == nil {
				m.err = err
			}
			return
		}
		for i := range page.Outcomes {
			o := &page.Outcomes[i]
			if o.Cycle != m.next.Cycle {
				m.err = fmt.Errorf("it has an outcome of cycle %d among those of %d", o.Cycle, m.next.Cycle)
				return
			}
			// Carrying on is told once for each cycle, so those tellings cancel out when the obligation ends.
			if t := (telling{id: o.Identity, terms: o.Terms, partOf: o.PartOf, state: o.State, cycle: o.Cycle}); o.Final() {
				m.sum += maphash.Comparable(f.seed, t)
				m.ended++
				ended.Add(1)
				t.state = client.Carried
				for cycle := o.FirstCycle; cycle < o.Cycle; cycle++ {
					t.cycle = cycle
					m.sum -= maphash.Comparable(f.seed, t)
				}
			} else {
				m.sum += maphash.Comparable(f.seed, t)
			}
		}
		m.count += len(page.Outcomes)
		if len(page.Outcomes) == 0 {
			m.lagMs = append(m.lagMs, float64(time.Since(f.client.Network().Cutoff(m.next.Cycle)))/float64(time.Millisecond))
		}
		m.next = page.Next
	}
}

// checkFeeds breaks each feed off, resumes it from its cursor up to the last cycle with an outcome,
// and holds it against the statuses that the members were told one by one.
func (r *replay) checkFeeds(ctx context.Context, f *feeds) (*FeedFigures, error) {
	f.stop()
	want, last := make([][]uint64, len(f.members)), r.CyclesBefore
	for i, row := range r.rows {
		if row.Answer != workload.Acknowledged {
			continue
		}
		trade := &r.w.Trades[i]
		parts := r.parts[int32(i)]
		if row.Fate != workload.Shaped {
			parts = []workload.Part{{Quantity: trade.Quantity, Cash: trade.Cash, Fate: row.Fate, Cycle: int64(row.Cycle)}}
		}
		for _, part := range parts {
			t := r.lastTelling(trade, part, len(parts))
			last = max(last, t.cycle)
			hash := maphash.Comparable(f.seed, t)
			want[trade.Buyer] = append(want[trade.Buyer], hash)
			want[trade.Seller] = append(want[trade.Seller], hash)
		}
	}

	s := r.step("Finishing the feeds", 0)
	for i, m := range f.members {
		slices.Sort(want[i])
		want[i] = slices.Compact(want[i]) // A retry is the same obligation.
		s.total += len(want[i])
		s.done.Add(int64(m.ended))
	}
	if err := s.run(ctx, r.Progress, func(ctx context.Context) error {
		var following sync.WaitGroup
		for i := range f.members {
			following.Go(func() { f.follow(ctx, &f.members[i], last, &s.done) })
		}
		following.Wait()
		return ctx.Err()
	}); err != nil {
		return nil, err
	}

	figures := &FeedFigures{Feeds: len(f.members)}
	var lags []float64
	for i, m := range f.members {
		for _, hash := range want[i] {
			m.sum -= hash
		}
		if m.err == nil && m.sum != 0 {
			m.err = errors.New("it does not agree with the statuses of the member's obligations")
		}
		if m.err != nil {
			return nil, fmt.Errorf("the feed of %s: %w", m.handle.Name(), m.err)
		}
		figures.Outcomes += m.count
		lags = append(lags, m.lagMs...)
	}
	figures.Lag = workload.SpreadOf(lags)
	return figures, nil
}

// lastTelling returns what a feed must say when one of a trade's obligations ends. An unshaped trade has only the part 0.
func (r *replay) lastTelling(trade *workload.Trade, part workload.Part, parts int) telling {
	t := telling{
		id:    r.Identity(trade),
		terms: protocol.Terms{ISIN: r.w.AssetName(trade.ISIN), Quantity: uint64(part.Quantity), Cash: uint64(part.Cash)},
		state: client.Settled,
		cycle: r.CyclesBefore + uint64(part.Cycle),
	}
	if part.Part > 0 {
		t.partOf = protocol.PartOf{Part: uint8(part.Part), Parts: uint8(parts), TradeQuantity: uint64(trade.Quantity), TradeCash: uint64(trade.Cash)}
	}
	if part.Fate == workload.Rejected {
		t.state = client.Rejected
	}
	return t
}

package client

import (
	"context"
	"fmt"
	"iter"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"korvane.example/korvane/api"
	pb "korvane.example/korvane/api/korvane/v1"
	"korvane.example/korvane/protocol"
)

// Forever is the last cycle of a feed that has no end.
const Forever = math.MaxUint64

const (
	// shardsAtOnce is how many shards one method asks side by side.
	shardsAtOnce = 8
	// longestNap is how long a feed trusts the schedule that it knows, which may have been amended.
	longestNap = 30 * time.Second
)

// A Cursor is a place in one member's feed, which is in the order of these fields. It means
// the same at every node and at any time. The zero Cursor is the beginning, and one with
// only a Cycle is the beginning of that cycle.
type Cursor struct {
	Cycle      uint64
	Shard      uint32
	FirstCycle uint64
	Row        uint32
}

// String writes the cursor as four numbers with dots between.
func (c Cursor) String() string {
	return fmt.Sprintf("%d.%d.%d.%d", c.Cycle, c.Shard, c.FirstCycle, c.Row)
}

// MarshalText implements encoding.TextMarshaler.
func (c Cursor) MarshalText() ([]byte, error) { return []byte(c.String()), nil }

// UnmarshalText undoes String. It also takes the number of a cycle alone.
func (c *Cursor) UnmarshalText(text []byte) error {
	var got Cursor
	_, _ = fmt.Sscanf(string(text), "%d.%d.%d.%d", &got.Cycle, &got.Shard, &got.FirstCycle, &got.Row) // The text is compared below.
	if string(text) != got.String() && string(text) != fmt.Sprint(got.Cycle) {
		return fmt.Errorf("%q is neither a cycle nor a cursor such as 12.0.11.40", text)
	}
	*c = got
	return nil
}

// An Outcome is one of the member's obligations, and what a cycle did with it.
type Outcome struct {
	protocol.Identity
	// Terms are the obligation's own. If PartOf is set, it is only a part of the trade with this identity.
	protocol.Terms
	PartOf protocol.PartOf
	Status
	// Next is where a feed goes on after this outcome.
	Next Cursor
}

// Equal reports whether two outcomes say the same.
func (o Outcome) Equal(other Outcome) bool {
	return o.Identity == other.Identity && o.Terms == other.Terms && o.PartOf == other.PartOf && o.Status.Equal(other.Status) && o.Next == other.Next
}

// A Page is some outcomes of one cycle. A cycle's last page has none, and its Next is the following cycle.
type Page struct {
	Outcomes []Outcome
	// Next is where to resume. Store it together with whatever was made of the page.
	Next Cursor
}

// Outcomes yields what each cycle did with the member's obligations, from the cursor to the end
// of the last cycle, and waits for cycles to come. An obligation appears once for each cycle that
// carried it, and then once as settled or rejected. Three authorities agree on every page, and
// which three does not matter, so there is no gap or repeat however nodes come and go. It ends after
// yielding an error.
func (h *Handle) Outcomes(ctx context.Context, from Cursor, last uint64) iter.Seq2[Page, error] {
	return func(yield func(Page, error) bool) {
		from := from
		if from.Cycle == 0 {
			from = Cursor{Cycle: 1}
		}
		shards := make([]shardFeed, h.client.Network().Shards)
		if int(from.Shard) >= len(shards) || from.Cycle > h.client.Network().LastCycle() {
			yield(Page{}, &RefusedError{Reason: protocol.Malformed})
			return
		}
		for i := range shards {
			shards[i] = shardFeed{handle: h, last: last, next: Cursor{Cycle: from.Cycle, Shard: uint32(i)}}
			if i < int(from.Shard) {
				shards[i].next.Cycle++
			}
		}
		shards[from.Shard].next = from

		for cycle := from.Cycle; cycle <= last; cycle++ {
			fills, fillCtx := errgroup.WithContext(ctx)
			fills.SetLimit(shardsAtOnce)
			for i := range shards {
				if s := &shards[i]; s.lacks(cycle) {
					fills.Go(func() error { return s.fill(fillCtx) })
				}
			}
			err := fills.Wait()
			for i := 0; i < len(shards) && err == nil; {
				s := &shards[i]
				if some := s.take(cycle); len(some) > 0 && !yield(Page{Outcomes: some, Next: some[len(some)-1].Next}, nil) {
					return
				}
				if s.lacks(cycle) {
					err = s.fill(ctx)
				} else {
					i++
				}
			}
			if err != nil {
				yield(Page{}, err)
				return
			}
			if !yield(Page{Next: Cursor{Cycle: cycle + 1}}, nil) {
				return
			}
		}
	}
}

// A shardFeed holds at most one page of a shard's outcomes.
type shardFeed struct {
	handle *Handle
	last   uint64
	begun  bool
	held   []Outcome
	next   Cursor // after those
}

func (s *shardFeed) lacks(cycle uint64) bool { return len(s.held) == 0 && s.next.Cycle <= cycle }

func (s *shardFeed) take(cycle uint64) (some []Outcome) {
	n := 0
	for n < len(s.held) && s.held[n].Cycle == cycle {
		n++
	}
	some = s.held[:n:n]
	s.held = s.held[n:]
	return some
}

// fill gets the next page. It asks for all the cycles that should be committed by now, and for fewer if they are not.
func (s *shardFeed) fill(ctx context.Context) error {
	h, from := s.handle, s.next
	// Feeds ask when settlement should be over, and not all at once.
	luck := rand.Float64()
	delay := func(net *protocol.Network) time.Duration {
		spread := min(net.Cutoff(from.Cycle).Sub(net.Opened(from.Cycle))/4, time.Second)
		return min(spread, 250*time.Millisecond) + time.Duration(luck*float64(spread))
	}
	// lastDue is the last cycle that should be committed by now. After a repair, that includes some with cut-offs in the future.
	lastDue := func() uint64 {
		net := h.client.Network()
		return net.Due(h.client.now().Add(-delay(net)))
	}
	untilDue := func() time.Duration {
		if lastDue() >= from.Cycle {
			return 0
		}
		net := h.client.Network()
		return min(net.Cutoff(from.Cycle).Add(delay(net)).Sub(h.client.now()), longestNap)
	}
	amended := h.client.news.next()
	var wait time.Duration
	if s.begun {
		wait = untilDue()
	}
	s.begun = true
	for to, tries := max(from.Cycle, min(s.last, lastDue())), 0; ; {
		select {
		case <-time.After(wait):
		case <-amended:
			amended = h.client.news.next()
			wait = untilDue()
			to = max(from.Cycle, min(s.last, lastDue()))
			continue
		case <-ctx.Done():
			return &UnansweredError{Group: protocol.Council, Cause: ctx.Err()}
		}
		asked := to // Calls that are not waited for may outlive this turn.
		page, err := h.agreeOnPage(ctx, from.Shard, func(ctx context.Context, n *node, authToken *pb.Pass) (pageMessage, error) {
			return n.feed.GetOutcomes(ctx, &pb.GetOutcomesRequest{Pass: authToken, Shard: from.Shard, From: from.message(), ToCycle: asked})
		})
		switch {
		case err != nil:
			return err
		case !page.early:
			s.held = page.outcomes
			s.next = page.next
			return nil
		case to > from.Cycle:
			to = from.Cycle + (to-from.Cycle)/2
			wait = 0
		default:
			wait = untilDue()
			if wait <= 0 {
				tries++
				wait = 4 * backoff(tries)
			}
		}
	}
}

func (c Cursor) message() *pb.Cursor {
	return &pb.Cursor{Cycle: c.Cycle, FirstCycle: c.FirstCycle, Row: c.Row}
}

type pageMessage interface {
	GetOutcomes() []*pb.Outcome
	GetNext() *pb.Cursor
	GetEarly() bool
}

// A shardPage is one answer about one shard.
type shardPage struct {
	outcomes []Outcome
	next     Cursor
	early    bool
}

// agreeOnPage returns the page that three authorities give. If they say that it is early, one of
// them may only be lagging, so that is no more than a reason to ask again.
func (h *Handle) agreeOnPage(ctx context.Context, shard uint32, call func(context.Context, *node, *pb.Pass) (pageMessage, error)) (shardPage, error) {
	p := poll[shardPage]{
		client: h.client, group: protocol.Council, shard: new(int(shard)), pace: &h.client.pagePace, rows: 1, need: believed(protocol.Council),
		same: func(a, b shardPage) bool {
			return a.early == b.early && a.next == b.next && slices.EqualFunc(a.outcomes, b.outcomes, Outcome.Equal)
		},
		ask: func(ctx context.Context, n *node, _ []int) ([]ballot[shardPage], error) {
			authToken, err := h.authToken(n)
			if err != nil {
				return nil, err
			}
			m, err := call(ctx, n, authToken)
			if err != nil {
				return nil, err
			}
			next := m.GetNext()
			page := shardPage{
				outcomes: make([]Outcome, len(m.GetOutcomes())),
				next:     Cursor{Cycle: next.GetCycle(), Shard: shard, FirstCycle: next.GetFirstCycle(), Row: next.GetRow()},
				early:    m.GetEarly(),
			}
			for i, outcome := range m.GetOutcomes() {
				o, status := outcome.GetObligation(), toStatus(outcome.GetStatus())
				page.outcomes[i] = Outcome{
					Identity: api.ToIdentity(o), Terms: api.ToTerms(o), PartOf: api.ToPartOf(outcome.GetPartOf()), Status: status, Next: Cursor{
						Cycle:      status.Cycle,
						Shard:      shard,
						FirstCycle: status.FirstCycle,
						Row:        outcome.GetRow() + 1,
					},
				}
			}
			return []ballot[shardPage]{{value: page, need: believed(protocol.Council)}}, nil
		},
	}
	got, err := p.run(ctx)
	return got[0], err
}

package client

import (
	"context"
	"fmt"
	"iter"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"korvane.example/korvane/api"
	pb "korvane.example/korvane/api/korvane/v1"
	"korvane.example/korvane/protocol"
)

// Forever is the last cycle of a feed that has no end.
const Forever = math.MaxUint64

const (
	// shardsAtOnce is how many shards one method asks side by side.
	shardsAtOnce = 8
	// outcomesAhead is how many outcomes a feed gathers of a shard whose turn has not come, before it asks for no more.
	outcomesAhead = 16 << 10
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
	b := strconv.AppendUint(make([]byte, 0, 64), c.Cycle, 10) // A statement has one in each row.
	for _, number := range [...]uint64{uint64(c.Shard), c.FirstCycle, uint64(c.Row)} {
		b = strconv.AppendUint(append(b, '.'), number, 10)
	}
	return string(b)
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
	// In the close of a repo the buyer and the seller have changed places, and so have their references. See [Outcome.Trade].
	protocol.Terms
	PartOf protocol.PartOf
	Status
	// Next is where a feed, or a list of open obligations, goes on after this outcome.
	Next Cursor
	// These are the references of the two sides, if the trade was matched from sides.
	BuyerReference, SellerReference string
	// OnHoldSince is the cycle from which OnHoldBy applies, or 0 if nobody has ever held the obligation. Only the lists of a [Funding] set it.
	OnHoldSince uint64
}

// Leg says whether the obligation is the open of a repo, its close, or neither.
func (o *Outcome) Leg() protocol.RepoLeg { return o.LegOf(o.PartOf.Index()) }

// Trade returns the identity under which the obligation's trade is saved.
func (o *Outcome) Trade() protocol.Identity { return o.ForLeg(o.Leg()) }

// Equal reports whether two outcomes say the same.
func (o Outcome) Equal(other Outcome) bool {
	return o.Identity == other.Identity && o.Terms == other.Terms && o.PartOf == other.PartOf && o.Status.Equal(other.Status) && o.Next == other.Next &&
		o.BuyerReference == other.BuyerReference && o.SellerReference == other.SellerReference && o.OnHoldSince == other.OnHoldSince
}

// A Page is some outcomes of one cycle. A cycle's last page has none, and its Next is the following cycle.
type Page struct {
	Outcomes []Outcome
	// Next is where to resume. Store it together with whatever was made of the page.
	Next Cursor
	// Unlisted is set on a cycle's last page if only exceptions were asked for. It counts the obligations that settled in
	// their first cycle. The count is whole if the feed began no later than the start of that cycle.
	Unlisted uint64
}

// Outcomes yields what each cycle did with the member's obligations, from the cursor to the end
// of the last cycle, and waits for cycles to come. An obligation appears once for each cycle that
// carried it (a dated one only if its state or its short account changed), and then once as settled or rejected.
// Three authorities agree on every page, and
// which three does not matter, so there is no gap or repeat however nodes come and go. It ends after
// yielding an error.
func (h *Handle) Outcomes(ctx context.Context, from Cursor, last uint64) iter.Seq2[Page, error] {
	return h.Feed(ctx, Selection{From: from, Last: last})
}

// A Selection is a part of a member's feed.
type Selection struct {
	From Cursor
	// Last is the last cycle, or Forever.
	Last uint64
	// ExceptionsOnly leaves out the obligations that settled in their first cycle, and has each cycle's last
	// page count them. So an obligation that was acknowledged for a cycle, and is not listed in it, settled in
	// it. A venue may select this for its own trades, and an authority's operator for every member's.
	ExceptionsOnly bool
	// OmitOnTime, with ExceptionsOnly, also leaves out that an obligation waits for its date, and only counts it if it
	// then settles in the first cycle that tries it. Authorities of an earlier release list both.
	OmitOnTime bool
	// Shards lists the shards to read, or is nil for all. A large member can so divide its feed among
	// goroutines or hosts, each with a cursor of its own.
	Shards []uint32
}

// Feed is [Handle.Outcomes] for a selection.
func (h *Handle) Feed(ctx context.Context, selection Selection) iter.Seq2[Page, error] {
	return func(yield func(Page, error) bool) {
		selection := selection
		if selection.From.Cycle == 0 {
			selection.From = Cursor{Cycle: 1}
		}
		shards, ok := h.shardFeeds(selection)
		if !ok {
			yield(Page{}, &RefusedError{Reason: protocol.Malformed})
			return
		}
		r := &feedReader{shards: shards, yield: yield}
		defer r.fills.Wait()
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		for cycle := selection.From.Cycle; cycle <= selection.Last; cycle++ {
			if !r.readCycle(ctx, cycle) {
				return
			}
		}
	}
}

// A feedReader yields the selected shards' outcomes in turn, and reads those of the next few shards meanwhile.
type feedReader struct {
	shards []*shardFeed
	yield  func(Page, error) bool
	fills  sync.WaitGroup
	// small says that the last cycle took no more than a page in each shard.
	small bool
}

// readCycle yields one cycle's pages, and reports whether the feed goes on.
func (r *feedReader) readCycle(ctx context.Context, cycle uint64) bool {
	// In a large cycle, the nodes should index what the first outcome needs before anything else.
	ahead := r.small
	r.small = true
	end := Page{Next: Cursor{Cycle: cycle + 1}}
	for i, s := range r.shards {
		s.readAhead(ctx, cycle, 1, &r.fills)
		for more := true; more; {
			if ahead {
				for _, later := range r.shards[i+1 : min(i+shardsAtOnce, len(r.shards))] {
					later.readAhead(ctx, cycle, outcomesAhead, &r.fills)
				}
			}
			if err := s.await(); err != nil {
				r.yield(Page{}, err)
				return false
			}
			some := s.take(cycle)
			end.Unlisted += s.unlisted
			s.unlisted = 0
			more = s.readAhead(ctx, cycle, 1, &r.fills)
			r.small = r.small && !more
			ahead = ahead || !more || len(some) > 0
			if len(some) > 0 && !r.yield(Page{Outcomes: some, Next: some[len(some)-1].Next}, nil) {
				return false
			}
		}
	}
	return r.yield(end, nil)
}

// shardFeeds returns the selected shards in order, each at its first cursor. It reports whether the selection is possible.
func (h *Handle) shardFeeds(selection Selection) (shards []*shardFeed, ok bool) {
	net, from := h.client.Network(), selection.From
	outside := func(shard uint32) bool { return shard >= uint32(net.Shards) }
	if outside(from.Shard) || slices.ContainsFunc(selection.Shards, outside) || from.Cycle > net.LastCycle() {
		return nil, false
	}
	for shard := range uint32(net.Shards) {
		if selection.Shards != nil && !slices.Contains(selection.Shards, shard) {
			continue
		}
		next := Cursor{Cycle: from.Cycle, Shard: shard}
		if shard < from.Shard {
			next.Cycle++
		} else if shard == from.Shard {
			next = from
		}
		shards = append(shards, &shardFeed{handle: h, last: selection.Last, exceptionsOnly: selection.ExceptionsOnly, omitOnTime: selection.OmitOnTime, next: next})
	}
	return shards, len(shards) > 0
}

// A shardFeed holds the outcomes of one shard that have been read and not yet yielded.
type shardFeed struct {
	handle         *Handle
	last           uint64
	exceptionsOnly bool
	omitOnTime     bool
	// awaited ends the reading after the page that is on its way.
	awaited atomic.Bool
	// filled is not nil while pages are being read. The fields below it belong to that reading until it has sent its result.
	filled chan error

	begun    bool
	held     []Outcome
	unlisted uint64
	next     Cursor // after those
	// guess is the page that is thought to come next, if that is on its way already.
	guess *pageRequest
}

// readAhead begins to read pages of a cycle until it has so many outcomes, unless it has some. It reports whether any are on their way.
func (s *shardFeed) readAhead(ctx context.Context, cycle uint64, outcomes int, fills *sync.WaitGroup) bool {
	if s.filled != nil || len(s.held) > 0 || s.next.Cycle > cycle {
		return s.filled != nil
	}
	filled := make(chan error, 1)
	s.filled = filled
	s.awaited.Store(false)
	fills.Go(func() {
		err := s.fill(ctx)
		for err == nil && len(s.held) < outcomes && s.next.Cycle <= cycle && !s.awaited.Load() {
			err = s.fill(ctx)
		}
		filled <- err
	})
	return true
}

// await waits for the page that is on its way, if one is.
func (s *shardFeed) await() error {
	filled := s.filled
	if filled == nil {
		return nil
	}
	s.filled = nil
	s.awaited.Store(true)
	return <-filled
}

func (s *shardFeed) hold(outcomes []Outcome) {
	if len(s.held) == 0 {
		s.held = outcomes
	} else {
		s.held = append(s.held, outcomes...)
	}
}

func (s *shardFeed) take(cycle uint64) (some []Outcome) {
	n := 0
	for n < len(s.held) && s.held[n].Cycle == cycle {
		n++
	}
	some = s.held[:n:n]
	s.held = s.held[n:]
	return some
}

type progressKey struct{}

// WithProgress returns a context under which feeds and the reads for statements call progress for each page that the nodes
// have confirmed, even one with nothing to yield. That tells a long read from one that is stuck. Calls may overlap.
func WithProgress(ctx context.Context, progress func()) context.Context {
	return context.WithValue(ctx, progressKey{}, progress)
}

func reportProgress(ctx context.Context) {
	if progress, ok := ctx.Value(progressKey{}).(func()); ok {
		progress()
	}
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
	// So it does if this host's clock is behind, and the reader has seen them committed.
	seen := readersIn(h.seen.floorOf(ctx)).floor(nil).At(api.CycleMark)
	lastDue := func() uint64 {
		net := h.client.Network()
		return max(net.Due(h.client.now().Add(-delay(net))), seen)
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
		page, err := s.page(ctx, from, to)
		switch {
		case err != nil:
			return err
		case !page.early:
			s.hold(page.outcomes)
			s.unlisted += page.unlisted
			s.next = page.next
			reportProgress(ctx)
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

// A pageRequest is a page of outcomes that is being agreed on.
type pageRequest struct {
	from   Cursor
	cancel context.CancelFunc
	// hint has where the first long answer says that the next page begins.
	hint chan *pb.Cursor

	done chan struct{} // The fields below are set once this is closed.
	page shardPage
	err  error
}

// page returns the page at a cursor. In a long feed it asks for the next as soon as one authority says where that begins, so that the
// nodes make it while this one is decoded. It is used only if three agree on that place, so a liar wastes one page at most.
func (s *shardFeed) page(ctx context.Context, from Cursor, to uint64) (shardPage, error) {
	r := s.guess
	s.guess = nil
	if r != nil && r.from != from {
		r.cancel()
		r = nil
	}
	if r == nil {
		r = s.request(ctx, from, to)
	}
	var next *pb.Cursor
	select {
	case next = <-r.hint:
	case <-r.done:
		if len(r.hint) > 0 {
			next = r.page.next.message()
		}
	}
	if next != nil && next.Cycle >= from.Cycle && next.Cycle <= to {
		s.guess = s.request(ctx, Cursor{Cycle: next.Cycle, Shard: from.Shard, FirstCycle: next.FirstCycle, Row: next.Row}, to)
	}
	<-r.done
	return r.page, r.err
}

func (s *shardFeed) request(ctx context.Context, from Cursor, to uint64) *pageRequest {
	r := &pageRequest{from: from, hint: make(chan *pb.Cursor, 1), done: make(chan struct{})}
	ctx, r.cancel = context.WithCancel(ctx)
	go func() {
		defer close(r.done)
		defer r.cancel()
		r.page, r.err = s.handle.agreeOnPage(ctx, from.Shard, r.hint, func(ctx context.Context, n *node, authToken *pb.Pass) (pageMessage, error) {
			return n.feed.GetOutcomes(ctx, &pb.GetOutcomesRequest{
				Pass: authToken, Shard: from.Shard, From: from.message(), ToCycle: to, ExceptionsOnly: s.exceptionsOnly, OmitOnTime: s.omitOnTime,
			})
		})
	}()
	return r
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
	unlisted uint64
	next     Cursor
	early    bool
}

// agreeOnPage returns the page that three authorities give. If they say that it is early, one of
// them may only be lagging, so that is no more than a reason to ask again. Hint may be nil.
func (h *Handle) agreeOnPage(ctx context.Context, shard uint32, hint chan<- *pb.Cursor, call func(context.Context, *node, *pb.Pass) (pageMessage, error)) (shardPage, error) {
	pages := &equalPages{hint: hint, long: h.client.longPage}
	ctx = context.WithValue(ctx, equalPagesKey{}, pages)
	p := poll[shardPage]{
		client: h.client, group: protocol.Council, shard: new(int(shard)), pace: &h.client.pagePace, rows: 1, need: believed(protocol.Council),
		same: func(a, b shardPage) bool {
			return a.early == b.early && a.next == b.next && a.unlisted == b.unlisted && sameOutcomes(a.outcomes, b.outcomes)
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
				outcomes: pages.convert(m.GetOutcomes(), shard),
				next:     Cursor{Cycle: next.GetCycle(), Shard: shard, FirstCycle: next.GetFirstCycle(), Row: next.GetRow()},
				early:    m.GetEarly(),
			}
			if outcomes, ok := m.(*pb.GetOutcomesResponse); ok {
				page.unlisted = outcomes.GetUnlisted()
			}
			return []ballot[shardPage]{{value: page, need: believed(protocol.Council)}}, nil
		},
	}
	got, err := p.run(ctx)
	return got[0], err
}

func toOutcomes(messages []*pb.Outcome, shard uint32) []Outcome {
	outcomes := make([]Outcome, len(messages))
	for i, outcome := range messages {
		o, status := outcome.GetObligation(), toStatus(outcome.GetStatus())
		outcomes[i] = Outcome{
			BuyerReference: outcome.GetBuyerReference(), SellerReference: outcome.GetSellerReference(), OnHoldSince: outcome.GetOnHoldSince(),
			Identity: api.ToIdentity(o), Terms: api.ToTerms(o), PartOf: api.ToPartOf(outcome.GetPartOf()), Status: status, Next: Cursor{
				Cycle:      status.Cycle,
				Shard:      shard,
				FirstCycle: status.FirstCycle,
				Row:        outcome.GetRow() + 1,
			},
		}
	}
	return outcomes
}

package client

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"korvane.example/korvane/api"
	pb "korvane.example/korvane/api/korvane/v1"
	"korvane.example/korvane/internal/base/idle"
	"korvane.example/korvane/protocol"
)

// An EventKind is what has happened to a member.
type EventKind string

// The kinds of event. An unmatched side, of the member or against it, later has exactly one of MatchedEvent, WithdrawnEvent, ExpiredEvent and OvertakenEvent.
const (
	// OutcomeEvent says that a cycle has put a trade by for its date, or has carried, settled or rejected it.
	OutcomeEvent EventKind = "outcome"
	// AllegedEvent says that another member's side names the member, and is unmatched.
	AllegedEvent   EventKind = "alleged"
	MatchedEvent   EventKind = "matched"
	WithdrawnEvent EventKind = "withdrawn"
	ExpiredEvent   EventKind = "expired"
	// OvertakenEvent says that a trade with a side's id was saved with both parties' signatures.
	OvertakenEvent EventKind = "overtaken"
	// RequestEvent says that the counterparty has asked to cancel a trade.
	RequestEvent EventKind = "cancellation_requested"
	// ReceivedEvent says that a deposit, a transfer or a draw has come in.
	ReceivedEvent EventKind = "received"
)

var eventKinds = map[pb.Event_Kind]EventKind{
	pb.Event_KIND_ALLEGED: AllegedEvent, pb.Event_KIND_MATCHED: MatchedEvent, pb.Event_KIND_WITHDRAWN: WithdrawnEvent, pb.Event_KIND_EXPIRED: ExpiredEvent,
	pb.Event_KIND_OVERTAKEN: OvertakenEvent, pb.Event_KIND_CANCELLATION_REQUESTED: RequestEvent,
}

// An Event is something that another member, an issuer, a cycle or the clock has done to the member.
type Event struct {
	Kind EventKind
	// Cycle is the one that had the outcome, or else that was under way.
	Cycle uint64
	// Trade is the trade or the side, unless Payment is set. Only an outcome has a status. A side has only its sender's reference, and a request no terms.
	Trade Outcome
	// Sender is who sent the side, the later of two sides, or the request.
	Sender protocol.Party
	// Payment has no time.
	Payment Movement
}

// An EventQuery asks for the events after a cursor.
type EventQuery struct {
	From EventCursor
	// Wait is how long to wait if there are none yet.
	Wait time.Duration
	// ExceptionsOnly leaves out the outcomes of what waits for its date, and of what settled in the first cycle that tried it.
	ExceptionsOnly bool
}

// An EventPage is some events, and where to go on.
type EventPage struct {
	Events []Event
	// Next is where to resume. Store it together with whatever was made of the page.
	Next EventCursor
	// More says that the next page is ready.
	More bool
}

const (
	// A page reads no further shard, and no further outcomes, once it has so many of their events, or after outcomeTime.
	shardEventsPerPage, outcomesPerPage = 8192, 1024
	outcomeTime                         = 200 * time.Millisecond
	// sourcePatience is how long a page that has events waits for a group that is slow or out of reach.
	sourcePatience = time.Second
)

// Events returns the next page of all that has happened to the member, with no gap or repeat however nodes come and go. Three authorities,
// or two replicas of a ledger, agree on each event. Those about one trade or side are in order, and so are each ledger's payments.
//
// Each page takes its part of every shard, of both ledgers and of the outcomes. So a flood in one of those hides nothing, and holds up
// no payment. Events other than outcomes and payments are told from protocol version 4 on, which the network must have.
//
// A cursor from before a recovery gives [ErrLostPoint], since the last events before it may have been undone. Begin again with
// [EventsFrom] the cursor's cycle, or the cycle of the recovery if that is earlier, and compare.
func (h *Handle) Events(ctx context.Context, q EventQuery) (EventPage, error) {
	if !h.client.Network().KeepsEvents() {
		if err := h.needEvents(ctx); err != nil {
			return EventPage{}, err
		}
	}
	from, ok := q.From.filled(h.client.Network())
	if !ok {
		return EventPage{}, &RefusedError{Reason: protocol.Malformed}
	}
	for until, tries := time.Now().Add(q.Wait), 0; ; tries++ {
		page, err := h.readEvents(ctx, from, q.ExceptionsOnly)
		page.Next.recoveries = len(h.client.Network().Recoveries())
		if begun := tries > 0 || len(q.From.shards) > 0; err == nil && begun && page.Next.recoveries > from.recoveries {
			return EventPage{}, ErrLostPoint
		}
		page.Next.recoveries = max(page.Next.recoveries, from.recoveries)
		if err != nil || len(page.Events) > 0 || page.More || !h.awaitEvents(ctx, page.Next, until) {
			return page, err
		}
		from = page.Next
		if tries > 0 { // The node that had news is ahead of the others, or lies.
			_ = idle.For(ctx, min(backoff(tries), time.Until(until))) // The next read says so, if the context has ended.
		}
	}
}

// readEvents reads the council and both ledgers side by side. It leaves out any of them that fails or lags, if the others have events.
func (h *Handle) readEvents(ctx context.Context, from EventCursor, exceptionsOnly bool) (EventPage, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var parts [len(protocol.Groups)]EventPage
	var errs [len(protocol.Groups)]error
	var reads sync.WaitGroup
	for _, g := range protocol.Groups {
		reads.Go(func() {
			if g == protocol.Council {
				parts[g], errs[g] = h.councilEvents(ctx, from, exceptionsOnly)
			} else {
				parts[g], errs[g] = h.credits(ctx, g, from)
			}
			if errs[g] == nil && len(parts[g].Events) > 0 {
				time.AfterFunc(sourcePatience, cancel)
			}
		})
	}
	reads.Wait()

	page := EventPage{Next: from}
	for _, g := range protocol.Groups {
		part := parts[g]
		page.More = page.More || part.More || errs[g] != nil
		switch {
		case errs[g] != nil:
			continue
		case g == protocol.Council:
			page.Next.outcomes = part.Next.outcomes
			page.Next.shards = part.Next.shards
		default:
			page.Next.ledgers[g] = part.Next.ledgers[g]
		}
		page.Events = append(page.Events, part.Events...)
	}
	if err := cmp.Or(errs[:]...); err != nil && len(page.Events) == 0 {
		return EventPage{}, err
	}
	return page, nil
}

// councilEvents reads the shards' events, and then the outcomes of the cycles whose events have all been read.
func (h *Handle) councilEvents(ctx context.Context, from EventCursor, exceptionsOnly bool) (page EventPage, _ error) {
	committed, err := h.client.LastCommitted(h.seen.floorOf(ctx))
	if err != nil {
		return page, err
	}
	page.Next = from
	page.Next.shards = slices.Clone(from.shards)
	byShard, err := h.shardEvents(ctx, committed, &page)
	if err != nil {
		return page, err
	}
	last := committed
	for _, at := range page.Next.shards {
		last = min(last, at.cycle-1)
	}
	if from.outcomes.Cycle <= last {
		err = h.outcomeEvents(ctx, Selection{From: from.outcomes, Last: last, ExceptionsOnly: exceptionsOnly, OmitOnTime: true}, &page)
	}
	page.weave(byShard, from.shards, committed)
	return page, err
}

// weave puts the shards' events among the page's outcomes, by cycle. Only a request to cancel can come after an outcome of its trade.
// So a shard's events are left for a later page from the cycle of the first request that would overtake a committed cycle's outcomes.
func (page *EventPage) weave(byShard [][]Event, from []shardPlace, committed uint64) {
	untold := page.Next.outcomes.Cycle
	for shard, events := range byShard {
		early := slices.IndexFunc(events, func(e Event) bool { return e.Kind == RequestEvent && e.Cycle > untold })
		if early < 0 || untold > committed {
			continue
		}
		cycle := events[early].Cycle
		byShard[shard] = slices.DeleteFunc(events, func(e Event) bool { return e.Cycle >= cycle })
		page.Next.shards[shard] = from[shard]
		if cycle > from[shard].cycle {
			page.Next.shards[shard] = shardPlace{cycle: cycle}
		}
		page.More = true
	}
	page.Events = append(slices.Concat(byShard...), page.Events...)
	slices.SortStableFunc(page.Events, func(a, b Event) int { return cmp.Compare(a.Cycle, b.Cycle) })
}

// outcomeEvents adds some pages of outcomes.
func (h *Handle) outcomeEvents(ctx context.Context, selection Selection, page *EventPage) error {
	began := time.Now()
	for some, err := range h.Feed(ctx, selection) {
		if err != nil {
			return err
		}
		for _, o := range some.Outcomes {
			page.Events = append(page.Events, Event{Kind: OutcomeEvent, Cycle: o.Cycle, Trade: o})
		}
		page.Next.outcomes = some.Next
		if len(page.Events) >= outcomesPerPage || time.Since(began) > outcomeTime {
			break
		}
	}
	page.More = page.More || page.Next.outcomes.Cycle <= selection.Last
	return nil
}

// shardEvents reads a page of each shard, those that are furthest behind first, and moves the page's cursor past them.
func (h *Handle) shardEvents(ctx context.Context, committed uint64, page *EventPage) (byShard [][]Event, _ error) {
	batches, err := h.lastBatches(ctx)
	if err != nil {
		return nil, err
	}
	byShard = make([][]Event, len(batches))
	count := 0
	places, order := page.Next.shards, upTo(len(batches))
	slices.SortStableFunc(order, func(a, b int) int { return cmp.Compare(places[a].cycle, places[b].cycle) })
	for some := range slices.Chunk(order, shardsAtOnce) {
		if count >= shardEventsPerPage {
			page.More = true
			break
		}
		answers := make([]*pb.GetEventsResponse, len(some))
		reads, ctx := errgroup.WithContext(ctx)
		for i, shard := range some {
			reads.Go(func() (err error) {
				answers[i], err = h.agreeOnEvents(ctx, shard, places[shard], committed, batches[shard])
				return err
			})
		}
		if err := reads.Wait(); err != nil {
			return nil, err
		}
		for i, m := range answers {
			places[some[i]] = shardPlace{cycle: m.Next.GetCycle(), batch: m.Next.GetBatch(), skip: m.Next.GetSkip()}
			page.More = page.More || m.More
			count += len(m.Events)
			for _, e := range m.Events {
				byShard[some[i]] = append(byShard[some[i]], Event{Kind: eventKinds[e.Kind], Cycle: e.Cycle, Sender: api.ToParty(e.Sender), Trade: Outcome{
					Identity: api.ToIdentity(e.Obligation), Terms: api.ToTerms(e.Obligation), BuyerReference: e.BuyerReference, SellerReference: e.SellerReference,
				}})
			}
		}
	}
	return byShard, nil
}

func (h *Handle) agreeOnEvents(ctx context.Context, shard int, from shardPlace, cycle, batch uint64) (*pb.GetEventsResponse, error) {
	p := poll[*pb.GetEventsResponse]{
		client: h.client, group: protocol.Council, shard: &shard, pace: &h.client.pagePace, rows: 1, need: believed(protocol.Council),
		same: func(a, b *pb.GetEventsResponse) bool { return proto.Equal(a, b) },
		ask: func(ctx context.Context, n *node, _ []int) ([]ballot[*pb.GetEventsResponse], error) {
			authToken, err := h.authToken(n)
			if err != nil {
				return nil, err
			}
			m, err := n.feed.GetEvents(ctx, &pb.GetEventsRequest{Pass: authToken, Shard: uint32(shard), From: from.message(), ToCycle: cycle, ToBatch: batch})
			if err != nil || m.Early {
				return make([]ballot[*pb.GetEventsResponse], 1), err
			}
			return []ballot[*pb.GetEventsResponse]{{value: m, need: believed(protocol.Council)}}, nil
		},
	}
	got, err := p.run(ctx)
	return got[0], err
}

// credits reads a page of the payments that have come in on a ledger.
func (h *Handle) credits(ctx context.Context, ledger protocol.Group, from EventCursor) (page EventPage, _ error) {
	cycle, version, err := h.client.ledgerReached(ctx, ledger)
	if err != nil {
		return page, err
	}
	at := from.ledgers[ledger]
	same := func(a, b *pb.GetCreditsResponse) bool { return proto.Equal(a, b) }
	m, err := agreeAtLedger(ctx, h, ledger, same, func(ctx context.Context, n *node, authToken *pb.Pass) (*pb.GetCreditsResponse, error) {
		return n.statements.GetCredits(ctx, &pb.GetCreditsRequest{Pass: authToken, Cycle: at.cycle, Step: at.step, ToCycle: cycle, ToVersion: version})
	})
	if err != nil {
		return page, err
	}
	page.Next.ledgers[ledger] = ledgerPlace{cycle: m.NextCycle, step: m.NextStep}
	page.More = m.More
	for _, v := range m.Movements {
		payment := toMovement(v)
		payment.Applied = time.Time{} // The replicas may have yet to agree on one.
		page.Events = append(page.Events, Event{Kind: ReceivedEvent, Cycle: v.Cycle, Payment: payment})
	}
	return page, nil
}

// ledgerReached is [Client.reached] for the last cycle that a ledger has applied, and for its version.
func (c *Client) ledgerReached(ctx context.Context, ledger protocol.Group) (cycle, version uint64, _ error) {
	p := poll[*pb.GetInfoResponse]{
		client: c, group: ledger, pace: &c.readPace, rows: 1, need: ledger.Quorum(), same: alike[*pb.GetInfoResponse],
		ask: func(ctx context.Context, n *node, _ []int) ([]ballot[*pb.GetInfoResponse], error) {
			m, err := n.about.GetInfo(ctx, &pb.GetInfoRequest{})
			if err == nil && !m.Signing {
				err = api.Error(protocol.NotReady)
			}
			return []ballot[*pb.GetInfoResponse]{{value: m, need: ledger.Quorum()}}, err
		},
	}
	if _, err := p.run(ctx); err != nil {
		return 0, 0, err
	}
	var cycles, versions []uint64
	for _, m := range p.said() {
		cycles = append(cycles, m.SettledCycle)
		versions = append(versions, m.Applied)
	}
	slices.Sort(cycles)
	slices.Sort(versions)
	return cycles[len(cycles)-believed(ledger)], versions[len(versions)-believed(ledger)], nil
}

// errNews ends the other waits.
var errNews = errors.New("a node has more")

// awaitEvents reports whether any node says, before a time, that there is more after a cursor. It asks so many that one is honest.
// One that is down or silent costs only time.
func (h *Handle) awaitEvents(ctx context.Context, from EventCursor, until time.Time) (more bool) {
	if !time.Now().Before(until) {
		return false
	}
	ctx, cancel := context.WithDeadline(ctx, until)
	defer cancel()
	waits, ctx := errgroup.WithContext(ctx)
	await := func(n *node, call func(authToken *pb.Pass, ms uint32) (interface{ GetMore() bool }, error)) {
		waits.Go(func() error {
			for ctx.Err() == nil {
				authToken, err := h.authToken(n)
				if err != nil {
					return errNews // The read says so.
				}
				if m, err := call(authToken, uint32(min(time.Until(until), callLimit).Milliseconds())+1); err == nil && m.GetMore() {
					return errNews
				}
				_ = idle.For(ctx, time.Second) // The loop sees if the context has ended.
			}
			return nil
		})
	}
	for shard, at := range from.shards {
		for _, n := range h.client.rankedFor(shard, false, false)[:believed(protocol.Council)] {
			await(n, func(authToken *pb.Pass, ms uint32) (interface{ GetMore() bool }, error) {
				return n.feed.AwaitEvents(ctx, &pb.AwaitEventsRequest{Pass: authToken, Shard: uint32(shard), From: at.message(), Cycle: from.outcomes.Cycle, WaitMs: ms})
			})
		}
	}
	for _, ledger := range protocol.Ledgers {
		for _, n := range h.client.ranked(ledger)[:believed(ledger)] {
			await(n, func(authToken *pb.Pass, ms uint32) (interface{ GetMore() bool }, error) {
				return n.statements.AwaitCredits(ctx, &pb.AwaitCreditsRequest{Pass: authToken, Cycle: from.ledgers[ledger].cycle, Step: from.ledgers[ledger].step, WaitMs: ms})
			})
		}
	}
	return waits.Wait() != nil
}

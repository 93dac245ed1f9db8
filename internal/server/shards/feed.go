package shards

import (
	"cmp"
	"context"
	"errors"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"korvane.example/korvane/api"
	pb "korvane.example/korvane/api/korvane/v1"
	"korvane.example/korvane/internal/base/idle"
	"korvane.example/korvane/internal/core/council/outcome"
	"korvane.example/korvane/internal/core/intake"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/internal/replica"
	"korvane.example/korvane/internal/server/apiserver"
	"korvane.example/korvane/internal/server/feed"
	"korvane.example/korvane/protocol"
)

// pagesAtOnce is how many pages a process reads for one caller at a time. Each may have stretches
// of a cycle indexed, and so takes a place in the line for the cores, and a file that cannot be dropped.
const pagesAtOnce = 2

// feedService serves members the feeds of the shards that this process holds.
type feedService struct {
	set   *Set
	cache *feed.Cache
	queue *apiserver.Queue
	// Indexing has cores of its own, so that pages which are ready do not wait for those which are not.
	indexCores, pageCores *apiserver.Cores
	// reading has a channel for each caller, with a place for each of its pages.
	reading sync.Map
}

// OpenFeeds opens the feeds of this process's shards, and returns their service.
func (set *Set) OpenFeeds() (Feeds, error) {
	n := set.node
	s := &feedService{
		set: set, queue: set.Scheduler.Queue(apiserver.Feeds),
		indexCores: set.Scheduler.Cores(apiserver.Indexing), pageCores: set.Scheduler.Cores(apiserver.Paging),
	}
	var err error
	s.cache, err = feed.OpenCache(filepath.Join(n.Config.DataDir, "feed"))
	n.Go(s.keepBooks)
	return Feeds{here: s}, err
}

// read reads a page of a shard's feed. It waits for archived records only while it holds nothing that a reader of other days needs.
func (s *feedService) read(ctx context.Context, caller string, d *batcher, read func(*feed.Feed) (feed.Page, error)) (page feed.Page, err error) {
	source := feed.Source{
		Shard: uint16(d.index), Network: d.network, Outcomes: s.set.verdicts.outcomes, Unsettled: s.set.verdicts.unsettled,
		Statuses: func(ctx context.Context, cycle uint64, refs []intake.Ref, dated bool) ([]outcome.Status, error) {
			return s.set.verdicts.statuses(ctx, caller, cycle, refs, dated)
		},
		Turn: func(ctx context.Context, work func()) error { return s.pageCores.Do(ctx, caller, work) },
		IndexTurn: func(ctx context.Context, work func(machine.Records, feed.Batches)) error {
			return s.set.readBatches(ctx, d, s.indexCores, "", func(records machine.Records, batches feed.Batches) {
				work(records, func(hash protocol.Hash) ([]byte, error) {
					if err := s.awaitLull(ctx); err != nil {
						return nil, err
					}
					return batches(hash)
				})
			})
		},
	}
	away := replica.Recall(ctx, replica.ArchivePatience, d.shard.History(), func(records machine.Records) {
		source.Records = records
		page, err = read(feed.New(source, s.cache))
	})
	return page, cmp.Or(away, err)
}

// network returns the shard's configuration version, which knows every name in its records.
func (d *batcher) network() (net *protocol.Network) {
	d.shard.View(func(shard *intake.Shard) { net = shard.Network() })
	return net
}

func (s *feedService) awaitLull(ctx context.Context) error {
	for wait := s.untilLull(); wait > 0 && ctx.Err() == nil; wait = s.untilLull() {
		idle.For(ctx, wait)
	}
	return ctx.Err()
}

func (s *feedService) untilLull() time.Duration {
	return untilLull(s.set.node.Net(), s.set.node.Now(), s.set.verdicts.settled)
}

// untilLull returns how long indexing is to keep out of settlement's way before asking again. That is from
// just before a cut-off until the ledgers should be done, and longer while the council is not.
// It is always less than half of a cycle, so feeds go on even if cycles do not.
func untilLull(net *protocol.Network, now time.Time, settled func() uint64) time.Duration {
	due := net.Due(now)
	// After a repair of the schedule, the cut-off of the cycle that is due may lie days ahead. The opening of the next does not.
	last, next := net.Opened(due+1), net.Cutoff(due+1)
	cycle, since := next.Sub(last), now.Sub(last)
	switch brief := min(cycle/4, 250*time.Millisecond); {
	case next.Sub(now) <= min(cycle/10, 100*time.Millisecond):
		return next.Sub(now)
	case due == 0 || since < 0:
	case since < brief:
		return brief - since
	case since < min(cycle/3, 5*time.Second) && settled() < due:
		return brief / 10
	}
	return 0
}

// enter admits a call about a shard. Venues may ask for exceptions. So may operators, who can export the whole history anyway.
func (s *feedService) enter(ctx context.Context, authToken *pb.Pass, shard uint32, exceptionsOnly bool) (d *batcher, reader feed.Reader, leave func(), err error) {
	return s.enterBy(ctx, s.queue, authToken, shard, exceptionsOnly)
}

func (s *feedService) enterBy(ctx context.Context, queue *apiserver.Queue, authToken *pb.Pass, shard uint32, exceptionsOnly bool) (d *batcher, reader feed.Reader, leave func(), err error) {
	if leave, err = queue.Enter(ctx, authToken, 0, 0); err != nil {
		return nil, 0, nil, err
	}
	reader, known := s.readerOf(authToken.GetMember(), exceptionsOnly)
	if int(shard) < len(s.set.batchers) {
		d = s.set.batchers[shard]
	}
	switch {
	case !known:
		err = api.Error(protocol.NotAParty)
	case d == nil:
		err = api.Error(protocol.Malformed)
	default:
		return d, reader, leave, nil
	}
	leave()
	return nil, 0, nil, err
}

func (s *feedService) readerOf(caller string, exceptionsOnly bool) (_ feed.Reader, known bool) {
	if member, isMember := s.set.node.Net().Member(caller); isMember {
		return feed.Reader(member), true
	}
	if venue, isVenue := s.set.node.Net().Venue(caller); isVenue {
		return feed.VenueReader(venue), exceptionsOnly
	}
	return feed.Operator, exceptionsOnly && apiserver.IsOperator(caller)
}

func (s *feedService) GetOutcomes(ctx context.Context, request *pb.GetOutcomesRequest) (*pb.GetOutcomesResponse, error) {
	d, reader, leave, err := s.enter(ctx, request.Pass, request.Shard, request.ExceptionsOnly)
	if err != nil {
		return nil, err
	}
	defer leave()
	if request.From.GetCycle() == 0 {
		return nil, api.Error(protocol.Malformed)
	}
	read := (*feed.Feed).Outcomes
	if request.ExceptionsOnly && request.OmitOnTime {
		read = (*feed.Feed).Failures
	} else if request.ExceptionsOnly {
		read = (*feed.Feed).Exceptions
	}
	return s.page(ctx, request.Pass, request.Shard, request.ToCycle, func() (feed.Page, error) {
		return s.read(ctx, request.Pass.GetMember(), d, func(f *feed.Feed) (feed.Page, error) {
			return read(f, ctx, reader, toCursor(request.From), request.ToCycle)
		})
	})
}

func (s *feedService) GetUnsettled(ctx context.Context, request *pb.GetUnsettledRequest) (*pb.GetUnsettledResponse, error) {
	d, reader, leave, err := s.enter(ctx, request.Pass, request.Shard, false)
	if err != nil {
		return nil, err
	}
	defer leave()
	page, err := s.page(ctx, request.Pass, request.Shard, request.From.GetCycle(), func() (feed.Page, error) {
		return s.read(ctx, request.Pass.GetMember(), d, func(f *feed.Feed) (feed.Page, error) {
			if request.Only != nil {
				return f.Sift(ctx, protocol.Member(reader), toSieve(d.network(), request.Only), toCursor(request.From), request.ToBatch, time.Now().Add(bookPatience))
			}
			return f.Unsettled(ctx, reader, toCursor(request.From), request.ToBatch)
		})
	})
	if err != nil {
		return nil, err
	}
	if !page.Early {
		apiserver.Name(ctx, apiserver.Counts{api.BatchMark(d.index): request.ToBatch})
	}
	return &pb.GetUnsettledResponse{Outcomes: page.Outcomes, Next: page.Next, Early: page.Early}, nil
}

func (s *feedService) GetLastBatch(ctx context.Context, request *pb.GetLastBatchRequest) (*pb.GetLastBatchResponse, error) {
	s.set.awaitPoint(ctx, int(request.Shard), false)
	d, _, leave, err := s.enter(ctx, request.Pass, request.Shard, false)
	if err != nil {
		return nil, err
	}
	defer leave()
	v := d.view()
	return &pb.GetLastBatchResponse{Batch: v.batch, Height: v.height}, apiserver.AnswerFrom(ctx, v.counts())
}

func toCursor(m *pb.Cursor) feed.Cursor {
	return feed.Cursor{Cycle: m.GetCycle(), First: m.GetFirstCycle(), Row: m.GetRow()}
}

// inTurn reads a page that needs a cycle to be committed, and gives it to use, all in one of the caller's places. It reports if it is too early for that.
func (s *feedService) inTurn(ctx context.Context, caller string, committed uint64, read func() (feed.Page, error), use func(feed.Page) error) (early bool, _ error) {
	if committed > s.set.verdicts.settled() {
		return true, nil
	}
	known, _ := s.reading.LoadOrStore(s.set.verdicts.net().FirmNamed(caller), make(chan struct{}, pagesAtOnce))
	places := known.(chan struct{})
	select {
	case places <- struct{}{}:
		defer func() { <-places }()
	case <-ctx.Done():
		return false, ctx.Err()
	}
	page, err := read()
	switch {
	case errors.Is(err, feed.ErrEarly):
		return true, nil
	case err != nil:
		if ctx.Err() == nil {
			s.set.node.Log.Warn("a feed cannot be read", "error", err)
		}
		return false, unread(err)
	}
	return false, use(page)
}

// page is inTurn for a page that is converted for its caller.
func (s *feedService) page(ctx context.Context, authToken *pb.Pass, shard uint32, committed uint64, read func() (feed.Page, error)) (_ *pb.GetOutcomesResponse, err error) {
	response, caller := new(pb.GetOutcomesResponse), authToken.GetMember()
	response.Early, err = s.inTurn(ctx, caller, committed, read, func(page feed.Page) error {
		apiserver.Name(ctx, apiserver.Counts{api.CycleMark: committed})
		response.Next = &pb.Cursor{Cycle: page.Next.Cycle, FirstCycle: page.Next.First, Row: page.Next.Row}
		response.Unlisted = page.Unlisted
		if len(page.Outcomes) == 0 {
			return nil
		}
		if !authToken.GetReadsRepos() && slices.ContainsFunc(page.Outcomes, func(o feed.Outcome) bool { return o.Timing.HasClose() }) {
			return api.Error(protocol.IsARepo)
		}
		net := s.set.batchers[shard].network()
		return s.pageCores.Do(ctx, caller, func() { response.Outcomes = outcomeMessages(net, caller, page.Outcomes) })
	})
	return response, err
}

// outcomeMessages converts a page for its reader. Most of its obligations simply settled, and those share one status.
func outcomeMessages(net *protocol.Network, reader string, outcomes []feed.Outcome) []*pb.Outcome {
	list := make([]*pb.Outcome, len(outcomes))
	messages, obligations := make([]pb.Outcome, len(outcomes)), make([]pb.Obligation, len(outcomes))
	var settled *pb.Status
	for i := range outcomes {
		o, m := &outcomes[i], &messages[i]
		obligations[i] = pb.Obligation{
			TradeDate: uint32(o.TradeDate), Buyer: net.MemberName(o.Terms.Buyer), Seller: net.MemberName(o.Terms.Seller), TradeId: o.TradeID, Venue: net.VenueName(o.Venue),
			Isin: net.AssetName(o.Terms.Security), Quantity: uint64(o.Terms.Quantity), Cash: uint64(o.Terms.Cash),
			SettlementDate: uint32(o.Timing.SettlementDate), LastDay: uint32(o.Timing.LastDay), AcceptByMs: o.Timing.AcceptByMS, MayHold: o.Timing.MayHold,
			Kind: o.Timing.Kind.Name(), CloseMs: o.Timing.CloseMS, CloseLastDay: uint32(o.Timing.CloseLastDay), CloseCash: o.Timing.CloseCash,
		}
		if o.Status != (outcome.Status{State: outcome.Settled, Cycle: o.Ref.Cycle}) {
			m.Status = statusMessage(net, reader, o.Ref.Cycle, o.Status)
		} else if settled.GetCycle() != o.Ref.Cycle {
			settled = statusMessage(net, reader, o.Ref.Cycle, o.Status)
		}
		m.Status = cmp.Or(m.Status, settled)
		if o.BuyerReference != "" {
			m.Status = statusMessage(net, reader, o.Ref.Cycle, o.Status)
			m.Status.Matched = true
			m.BuyerReference = o.BuyerReference
			m.SellerReference = o.SellerReference
		}
		if o.Conditions != (intake.TradeConditions{}) && o.Leg() != protocol.CloseLeg { // The obligation is open, so its status is its own.
			noteConditions(m.Status, new(api.ToIdentity(&obligations[i])).PartyOf(reader), o.Conditions)
			m.OnHoldSince = o.Conditions.HeldSince
		}
		if o.Requested { // So is this one.
			m.Status.CancellationRequestedBy = pb.Party(new(api.ToIdentity(&obligations[i])).PartyOf(reader).Other())
		}
		m.Obligation = &obligations[i]
		m.Row = o.Position
		m.PartOf = api.FromPartOf(o.PartOf)
		list[i] = m
	}
	return list
}

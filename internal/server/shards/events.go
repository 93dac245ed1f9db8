package shards

import (
	"context"

	"korvane.example/korvane/api"
	pb "korvane.example/korvane/api/korvane/v1"
	"korvane.example/korvane/internal/core/intake"
	"korvane.example/korvane/internal/server/apiserver"
	"korvane.example/korvane/internal/server/feed"
	"korvane.example/korvane/protocol"
)

// finished returns the last cut and the last batch that the shard has wholly dealt with.
func (d *batcher) finished() (at feed.Point) {
	d.shard.View(func(shard *intake.Shard) { at = feed.Point{Cycle: shard.Open() - 1, Batch: shard.LastBatch()} })
	return at
}

func toEventCursor(m *pb.EventCursor) feed.EventCursor {
	return feed.EventCursor{Cycle: m.GetCycle(), Batch: m.GetBatch(), Skip: m.GetSkip()}
}

func (s *feedService) readEvents(ctx context.Context, caller string, d *batcher, reader feed.Reader, from feed.EventCursor, to feed.Point) (page feed.EventPage, err error) {
	if from.Cycle == 0 {
		return page, api.Error(protocol.Malformed)
	}
	if _, err := s.read(ctx, caller, d, func(f *feed.Feed) (feed.Page, error) {
		page, err = f.Events(ctx, protocol.Member(reader), from, to)
		return feed.Page{}, err
	}); err != nil {
		return page, unread(err)
	}
	return page, nil
}

func (s *feedService) GetEvents(ctx context.Context, request *pb.GetEventsRequest) (*pb.GetEventsResponse, error) {
	d, reader, leave, err := s.enter(ctx, request.Pass, request.Shard, false)
	if err != nil {
		return nil, err
	}
	defer leave()
	if at := d.finished(); at.Cycle < request.ToCycle || at.Batch < request.ToBatch {
		return &pb.GetEventsResponse{Early: true}, nil
	}
	page, err := s.readEvents(ctx, request.Pass.GetMember(), d, reader, toEventCursor(request.From), feed.Point{Cycle: request.ToCycle, Batch: request.ToBatch})
	if err != nil {
		return nil, err
	}
	apiserver.Name(ctx, apiserver.Counts{api.BatchMark(d.index): request.ToBatch})
	response, net := &pb.GetEventsResponse{Next: &pb.EventCursor{Cycle: page.Next.Cycle, Batch: page.Next.Batch, Skip: page.Next.Skip}, More: page.More}, d.network()
	for i := range page.Events {
		response.Events = append(response.Events, eventMessage(net, &page.Events[i]))
	}
	return response, nil
}

// eventMessage leaves out a side's tolerance and its marks, which only its sender may know.
func eventMessage(net *protocol.Network, e *feed.Event) *pb.Event {
	o := api.FromObligation(&protocol.Obligation{Identity: e.Row.Identity(net), Terms: e.Row.Terms(net)})
	o.BuyerSignature = nil
	o.SellerSignature = nil
	m := &pb.Event{Kind: pb.Event_Kind(e.Kind), Cycle: e.Cycle, Obligation: o, Sender: pb.Party(e.Row.Side.From), BuyerReference: e.Row.Side.Reference, SellerReference: e.EarlierReference}
	if e.Row.Side.From == protocol.SellerParty {
		m.BuyerReference, m.SellerReference = m.SellerReference, m.BuyerReference
	}
	return m
}

func (s *feedService) AwaitEvents(ctx context.Context, request *pb.AwaitEventsRequest) (*pb.AwaitEventsResponse, error) {
	d, reader, leave, err := s.enterBy(ctx, s.set.Scheduler.Queue(apiserver.Waits), request.Pass, request.Shard, false)
	if err != nil {
		return nil, err
	}
	defer leave()
	from, looked := toEventCursor(request.From), feed.Point{}
	more, err := apiserver.AwaitNews(ctx, request.WaitMs, func() (found bool, _ error) {
		settled, at := s.set.verdicts.settled(), d.finished()
		at.Cycle = min(at.Cycle, settled) // A reader goes past a cut only once it is committed, or a batch has followed it.
		if settled >= request.Cycle || at == looked {
			return settled >= request.Cycle, nil
		}
		page, err := s.readEvents(ctx, request.Pass.GetMember(), d, reader, from, at)
		from = page.Next
		looked = at
		return len(page.Events) > 0 || page.More, err
	})
	return &pb.AwaitEventsResponse{More: more}, err
}

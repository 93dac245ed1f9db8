package client

import (
	"context"
	"errors"
	"math"
	"slices"
	"sync"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/proto"

	"korvane.example/korvane/api"
	pb "korvane.example/korvane/api/korvane/v1"
	"korvane.example/korvane/protocol"
)

// agreeOnSums returns all the pages that three authorities give, as one.
func (f *Funding) agreeOnSums(ctx context.Context) (*pb.GetFundingResponse, error) {
	point := map[api.Mark]uint64{api.CycleMark: f.After}
	for shard, batch := range f.batches {
		point[api.BatchMark(shard)] = batch
	}
	counting := &countingProgress{report: f.progress}
	whole, err := f.agreeOnPage(ctx, api.PointOf(point), 0, counting)
	for page := whole; err == nil && page.NextSkip > 0; {
		page, err = f.agreeOnPage(ctx, api.PointOf(point), page.NextSkip, counting)
		sameDay := func(a, b *pb.FundingDay) bool { return a.Day == b.Day && a.Obligations == b.Obligations }
		if err == nil && !slices.EqualFunc(page.Days, whole.Days, sameDay) {
			return f.agreeOnSums(ctx) // An early cut or a new schedule has moved some obligations.
		}
		for i, day := range page.GetDays() {
			whole.Days[i].Flows = append(whole.Days[i].Flows, day.Flows...)
		}
		whole.Overtaken = whole.Overtaken || page.GetOvertaken()
	}
	counting.finish(whole)
	return whole, err
}

// ErrNetworkTooOld says that five authorities run a release without a call that this SDK needs. Use their release's SDK until they are upgraded.
var ErrNetworkTooOld = errors.New("the authorities run an earlier release, which lacks this call; use that release until they are upgraded")

func (f *Funding) agreeOnPage(ctx context.Context, point Point, skip uint32, counting *countingProgress) (*pb.GetFundingResponse, error) {
	h := f.handle
	p := poll[*pb.GetFundingResponse]{
		client: h.client, group: protocol.Council, pace: &h.client.fundingPace, rows: 1, need: believed(protocol.Council),
		same: func(a, b *pb.GetFundingResponse) bool { return proto.Equal(a, b) },
		ask: func(ctx context.Context, n *node, _ []int) ([]ballot[*pb.GetFundingResponse], error) {
			authToken, err := h.authToken(n)
			if err != nil {
				return nil, err
			}
			m, err := n.funding.GetFunding(ctx, &pb.GetFundingRequest{Pass: authToken, Point: point.String(), Day: uint32(f.Day), NextCycle: f.next, Skip: skip})
			switch {
			case err != nil && connect.CodeOf(err) == connect.CodeUnimplemented:
				return []ballot[*pb.GetFundingResponse]{{need: protocol.Council.Quorum()}}, nil // The rest are then too few to agree.
			case err != nil:
				return nil, err
			case m.Counting != nil:
				counting.note(n.id, m.Counting)
				return make([]ballot[*pb.GetFundingResponse], 1), nil
			}
			return []ballot[*pb.GetFundingResponse]{{value: m, need: believed(protocol.Council)}}, nil
		},
	}
	got, err := p.run(ctx)
	if err == nil && got[0] == nil {
		return nil, &UnansweredError{Group: protocol.Council, Cause: ErrNetworkTooOld}
	}
	return got[0], err
}

// countingProgress reports how far three authorities have come, so that no liar can make a stuck read seem to go on.
type countingProgress struct {
	report func(obligations int)

	mu                 sync.Mutex
	pages, obligations [protocol.Authorities]uint64
	toldPages, told    uint64
}

func (c *countingProgress) note(from protocol.NodeID, m *pb.Counting) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.pages[from.Index()] = m.Pages
	c.obligations[from.Index()] = m.Obligations
	if pages := thirdHighest(slices.Clone(c.pages[:])); pages > c.toldPages {
		c.toldPages = pages
		c.tell(thirdHighest(slices.Clone(c.obligations[:])))
	}
}

// finish reports the rest of an answer's obligations. Calls that are not waited for report nothing after it.
func (c *countingProgress) finish(answer *pb.GetFundingResponse) {
	c.mu.Lock()
	defer c.mu.Unlock()
	var all uint64
	for _, day := range answer.GetDays() {
		all += day.Obligations
	}
	c.toldPages = math.MaxUint64
	c.tell(all)
}

func (c *countingProgress) tell(counted uint64) {
	counted = max(counted, c.told)
	c.report(int(counted - c.told))
	c.told = counted
}

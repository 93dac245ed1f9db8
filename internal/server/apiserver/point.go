package apiserver

import (
	"context"
	"maps"
	"net/http"
	"strings"
	"sync"
	"time"

	"connectrpc.com/connect/v2"

	"korvane.example/korvane/api"
	pb "korvane.example/korvane/api/korvane/v1"
	"korvane.example/korvane/internal/base/idle"
	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/protocol"
)

// A read that is ahead of the node pauses for twice as long each time, and so for a second in all.
const firstPointPause, lastPointPause = time.Millisecond, 512 * time.Millisecond

// Counts says how far one view of a state machine has come.
type Counts = map[api.Mark]uint64

// points is the point that a call asks for, and the one that its answer is to name.
type points struct {
	atLeast api.Point
	// mayWait is false for a call that is yet to show its auth token, and at a node whose state machines may be restoring for minutes.
	mayWait bool

	mu    sync.Mutex
	named Counts
}

type pointsKey struct{}

// pointsOf returns a call's points. Other work asks for none, and names them to nobody.
func pointsOf(ctx context.Context) *points {
	if p, ok := ctx.Value(pointsKey{}).(*points); ok {
		return p
	}
	return new(points)
}

func (p *points) name(counts Counts) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.named == nil {
		p.named = Counts{}
	}
	for mark, count := range counts {
		p.named[mark] = max(p.named[mark], count)
	}
}

// Name adds to the point of a call's answer. It is for a write, or for a read that names its own moment.
func Name(ctx context.Context, counts Counts) { pointsOf(ctx).name(counts) }

// AnswerFrom is [Name] for a read of the present. It refuses a view that lacks something which the caller has asked to see.
func AnswerFrom(ctx context.Context, view Counts) error {
	if !Reaches(ctx, view) {
		return api.Error(protocol.NotReady)
	}
	Name(ctx, view)
	return nil
}

// Reaches reports whether a view has come to the point that a call asks for, in the marks that the view counts.
func Reaches(ctx context.Context, view Counts) bool {
	for mark, wanted := range pointsOf(ctx).atLeast.Counts() {
		if count, counted := view[mark]; counted && count < wanted {
			return false
		}
	}
	return true
}

// AwaitPoint gives a state machine a moment to come to the point that a call asks for. Call it
// before entering a queue, since a caller can ask for a point that will never come.
func AwaitPoint(ctx context.Context, latest func() Counts) {
	if !pointsOf(ctx).mayWait {
		return
	}
	for pause := firstPointPause; pause <= lastPointPause && !Reaches(ctx, latest()) && idle.For(ctx, pause) == nil; {
		pause *= 2
	}
}

// Unnamed returns a context for a handler's own calls, whose points are not that of its answer.
func Unnamed(ctx context.Context) context.Context {
	return context.WithValue(ctx, pointsKey{}, new(points))
}

// withPoints reads and writes the headers that have a call's points.
func withPoints(ready func() bool) connect.ServerInterceptor {
	return func(next connect.ServerFunc) connect.ServerFunc {
		return func(ctx context.Context, spec connect.Spec, stream connect.ServerStream) error {
			call, _ := connect.CallInfoForServerContext(ctx) // Every call has one.
			atLeast, err := api.ParsePoint(strings.Join(call.RequestHeader().Values(api.AtLeastHeader), ","))
			if err != nil {
				return connect.Errorf(connect.CodeInvalidArgument, "%s: In %s, %v.", protocol.Malformed, api.AtLeastHeader, err)
			}
			p := &points{atLeast: atLeast, mayWait: atLeast != (api.Point{}) && visitOf(ctx).known && ready()}
			return next(context.WithValue(ctx, pointsKey{}, p), spec, pointed{ServerStream: stream, points: p, header: call.ResponseHeader()})
		}
	}
}

type pointed struct {
	connect.ServerStream
	points *points
	header *connect.Header
}

func (s pointed) Send(message any) error {
	if answers, ok := message.(*pb.SubmitResponse); ok {
		for _, encoded := range answers.Attestations {
			slot := protocol.ReadAttestation(wire.NewReader(encoded)).Claim.Slot
			s.points.name(Counts{api.BatchMark(int(slot.Stream)): slot.Number})
		}
	}
	s.points.mu.Lock()
	named := api.PointOf(s.points.named)
	s.points.mu.Unlock()
	if named != (api.Point{}) {
		s.header.Set(api.PointHeader, named.String())
	}
	return s.ServerStream.Send(message)
}

// A Relay carries the calls that a handler passes on to another process of its node, with their points in both directions.
type Relay struct{ http.RoundTripper }

// RoundTrip implements http.RoundTripper.
func (r Relay) RoundTrip(request *http.Request) (*http.Response, error) {
	p := pointsOf(request.Context())
	if p.atLeast != (api.Point{}) {
		request = request.Clone(request.Context())
		request.Header.Set(api.AtLeastHeader, p.atLeast.String())
	}
	response, err := r.RoundTripper.RoundTrip(request)
	if err == nil {
		named, _ := api.ParsePoint(response.Header.Get(api.PointHeader)) // The node's own process wrote it.
		p.name(maps.Collect(named.Counts()))
	}
	return response, err
}

const (
	// maxWait is the longest that a call waits for news.
	maxWait = 15 * time.Second
	// waitPause is how often it looks.
	waitPause = 50 * time.Millisecond
)

// AwaitNews looks again and again, for up to so many milliseconds, and reports whether it has found any.
func AwaitNews(ctx context.Context, ms uint32, look func() (found bool, _ error)) (found bool, _ error) {
	for until := time.Now().Add(min(time.Duration(ms)*time.Millisecond, maxWait)); ; {
		found, err := look()
		if found || err != nil || !time.Now().Before(until) {
			return found, err
		}
		if err := idle.For(ctx, waitPause); err != nil {
			return false, err
		}
	}
}

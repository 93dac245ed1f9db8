package transport

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect/v2"
	"golang.org/x/time/rate"
)

// Why a call fails, besides a [RemoteError] or the end of its context.
var (
	ErrDown     = errors.New("the link to the peer is down")
	ErrBusy     = errors.New("the link to the peer is overloaded")
	ErrTooLarge = errors.New("the message is too large for a link")
	ErrStalled  = errors.New("the peer has stopped sending its reply")
)

// A RemoteError is the text of an error at the peer, who may be Byzantine.
type RemoteError string

// Error implements error.
func (e RemoteError) Error() string { return fmt.Sprintf("the peer answered %q", string(e)) }

const (
	// MaxRequest is the most bytes in a request to another node. Between the processes of one node it is MaxMessage.
	MaxRequest = 64 << 10
	// MaxReply is the most bytes in a reply. A caller that expects fewer says so with [WithMaxReply].
	MaxReply = 64 << 20
	// ChunkSize is the length of every chunk of a reply but the last.
	ChunkSize = 32 << 10

	// maxCalls is how many calls one process has open at another. More wait their turn.
	maxCalls = 64
	// maxReceiving is how many bytes all the replies that one node has announced, and not finished, may have.
	maxReceiving = 96 << 20
	// stallTicks is how long a call waits for each chunk. It sets no pace, because whatever pace a peer must keep, some
	// honest link is too thin for it. A caller that cannot wait for a slow peer asks another too, as package pace judges.
	stallTicks = 200
	// farthestTicks is the longest round trip over which a link can be made.
	farthestTicks = int32(handshakeTimeout / tick)
	// trustedLength is how much of a reply must arrive before room is made for the rest.
	trustedLength = 1 << 20
	// maxFailure is the length to which an error's text is cut.
	maxFailure = 512

	// servingPerTopic is how many replies on one topic are being made for another node, or sent to it.
	servingPerTopic = 4
	// Another node may use one second of serving time a second on each topic. A call is charged
	// callCharge, the time that its handler took, and its reply's length at servedBytesPerSecond.
	callCharge           = 100 * time.Microsecond
	servedBytesPerSecond = 256 << 20
	// maxHandlerCharge keeps a pause of this process or its disk from being charged to the caller.
	maxHandlerCharge = 250 * time.Millisecond
)

type (
	progressKey struct{}
	trafficKey  struct{}
	maxReplyKey struct{}
)

// WithProgress returns a context under which a call reports each chunk of its reply as it arrives.
func WithProgress(ctx context.Context, progress func()) context.Context {
	return context.WithValue(ctx, progressKey{}, progress)
}

// Progress reports a chunk to whoever asked by [WithProgress]. It is for implementations of [Network].
func Progress(ctx context.Context) {
	if progress, ok := ctx.Value(progressKey{}).(func()); ok {
		progress()
	}
}

// A TrafficWatcher is told, about ten times a second, how many more bytes have come: from all other nodes, and in the replies of the one that
// was called. Those of cancelled calls count too. It reports whether the reply is to count as arriving, though no chunk of it has. It must not block.
type TrafficWatcher = func(all, fromPeer int) (arriving bool)

// WithTraffic returns a context under which a call has such a watcher.
func WithTraffic(ctx context.Context, watch TrafficWatcher) context.Context {
	return context.WithValue(ctx, trafficKey{}, watch)
}

// Traffic returns what [WithTraffic] was given, or nil. It is for implementations of [Network].
func Traffic(ctx context.Context) TrafficWatcher {
	watch, _ := ctx.Value(trafficKey{}).(TrafficWatcher)
	return watch
}

// WithMaxReply returns a context under which a call fails with [ErrTooLarge] as soon as the peer
// announces a reply of more than so many bytes.
func WithMaxReply(ctx context.Context, bytes int) context.Context {
	return context.WithValue(ctx, maxReplyKey{}, bytes)
}

// A call is one of ours that is open. It needs peer.mu.
type call struct {
	fail     context.CancelCauseFunc
	silence  int  // Ticks since the last chunk.
	underWay bool // Whether a chunk has come.
	// watch may be nil. It has been told of the bytes up to these counts.
	watch         TrafficWatcher
	all, fromPeer int64
}

// Call implements [Network].
func (m *Transport) Call(ctx context.Context, to int, topic Topic, request []byte) ([]byte, error) {
	p := m.peer(to)
	if p == nil {
		return nil, ErrDown
	}
	if len(request) > p.maxRequest() {
		return nil, ErrTooLarge
	}
	select {
	case p.calling <- struct{}{}:
		defer func() { <-p.calling }()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	open, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	c := &call{fail: fail, watch: Traffic(ctx), all: m.received.Load(), fromPeer: p.replied.Load()}
	out := p.begin(c)
	if out == nil {
		return nil, ErrDown
	}
	defer p.end(c)

	receiving := &m.quotas.receiving[p.index]
	if p.own() {
		receiving = new(atomic.Int64)
	}
	reply, err := exchange(open, out.streams, packet{topic: topic, body: request}, receiving, func() {
		p.progress(c)
		Progress(ctx)
	})
	refusal, refused := errors.AsType[*connect.Error](err)
	switch {
	case err == nil || err == ErrTooLarge || err == ErrBusy:
		return reply, err
	case ctx.Err() != nil:
		return nil, ctx.Err()
	case open.Err() != nil:
		return nil, context.Cause(open)
	case refused && refusal.Code() == connect.CodeFailedPrecondition:
		return nil, RemoteError(cut(refusal.Message()))
	}
	return nil, ErrDown
}

func cut(text string) string { return text[:min(len(text), maxFailure)] }

func (p *peer) own() bool { return p.index == p.transport.config.Self }

func (p *peer) maxRequest() int {
	if p.own() {
		return MaxMessage
	}
	return MaxRequest
}

// begin notes a call, and returns the connection for it. That is nil if the link is down.
func (p *peer) begin(c *call) *outbound {
	p.mu.Lock()
	defer p.mu.Unlock()
	if !p.callable() {
		return nil
	}
	p.calls = append(p.calls, c)
	return p.out[Bulk].current.Load()
}

// progress notes that a chunk of a call's reply has come.
func (p *peer) progress(c *call) {
	p.mu.Lock()
	defer p.mu.Unlock()
	c.silence = 0
	c.underWay = true
}

func (p *peer) end(c *call) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.calls = slices.DeleteFunc(p.calls, func(other *call) bool { return other == c })
}

// callable reports whether the link works both ways. It needs p.mu.
func (p *peer) callable() bool {
	out := p.out[Bulk].current.Load()
	if out == nil || !p.connected.Load() {
		return false
	}
	silence := out.silence.Load()
	heard := silence < callTicks || p.silence.Load() < callTicks // On a thin link, heartbeats wait behind replies.
	return heard && silence < heartbeatTicks[Bulk]+p.roundTrip(out)+callTicks
}

// roundTrip returns how many ticks the answer to a heartbeat on the bulk lane may take. The urgent lane sends one in every
// tick, so its echoes keep coming however long the way has grown. While they do, the peer hears us, and may only be far off.
func (p *peer) roundTrip(bulk *outbound) int32 {
	if urgent := p.out[Urgent].current.Load(); urgent != nil && urgent.silence.Load() < callTicks {
		return farthestTicks
	}
	return bulk.distance
}

// count notes bytes that have come from the peer.
func (p *peer) count(bytes int) {
	if !p.own() {
		p.transport.received.Add(int64(bytes))
	}
}

// tickCalls ends the calls that will get no reply. Another node's reply that is under way outlasts a silence, for as long as
// its connection does. It would have to begin again, and on a thin link might then never end. It needs p.mu.
func (p *peer) tickCalls() {
	callable := p.callable()
	mayResume := p.connected.Load() && !p.own()
	for _, c := range p.calls {
		c.silence++
		all, fromPeer := p.transport.received.Load(), p.replied.Load()
		if c.watch != nil && c.watch(int(all-c.all), int(fromPeer-c.fromPeer)) {
			c.silence = 0
		}
		c.all = all
		c.fromPeer = fromPeer
		if !callable && (!c.underWay || !mayResume) {
			c.fail(ErrDown)
		} else if c.silence >= stallTicks {
			c.fail(ErrStalled)
		}
	}
}

// exchange sends a request and reads the reply, whose first chunk begins with its length.
// It counts that length in receiving until it returns.
func exchange(ctx context.Context, client *connect.Client, request packet, receiving *atomic.Int64, progress func()) ([]byte, error) {
	stream, err := client.CallServerStream(ctx, callSpec, &request)
	if err != nil {
		return nil, err
	}
	defer stream.Close()
	var first chunk
	if err := stream.Receive(&first); err != nil {
		return nil, err
	}
	if len(first.data) < lengthSize {
		return nil, errMalformed
	}
	limit, narrowed := ctx.Value(maxReplyKey{}).(int)
	if !narrowed {
		limit = MaxReply
	}
	length := int(binary.BigEndian.Uint32(first.data))
	if length > limit {
		return nil, ErrTooLarge
	}
	defer receiving.Add(-int64(length))
	if receiving.Add(int64(length)) > maxReceiving {
		return nil, ErrBusy
	}
	reply := chunk{data: first.data[lengthSize:]}
	// Each chunk must be full, so that a peer cannot pass off a few bytes as progress.
	for due := ChunkSize; len(reply.data) == min(due, length); due += ChunkSize {
		progress()
		room := length
		if len(reply.data) < trustedLength {
			room = min(length, trustedLength)
		}
		reply.data = slices.Grow(reply.data, room-len(reply.data))
		err := stream.Receive(&reply)
		if due >= length && errors.Is(err, io.EOF) {
			return reply.data, nil
		}
		if err != nil {
			return nil, err
		}
		if due >= length {
			break
		}
	}
	return nil, errMalformed
}

// serveCall answers one request. It stops sending as soon as the caller cancels.
func (in *inbound) serveCall(ctx context.Context, stream connect.ServerStream) error {
	var request packet
	if err := stream.Receive(&request); err != nil {
		return err
	}
	p := in.peer
	serve := p.transport.servers[request.topic]
	if serve == nil || p.Only != 0 && request.topic != p.Only {
		p.metered(p.budgets.calls, len(request.body), func() {})
		return refusal(fmt.Errorf("nothing serves topic %d", request.topic))
	}
	var q *quota
	if !p.own() { // A node's own processes have one operator, and their calls wait for news.
		q = p.transport.quota(p.index, request.topic)
		if err := q.acquire(ctx); err != nil {
			return err
		}
		defer q.release()
	}
	var reply []byte
	var err error
	var took time.Duration
	p.metered(p.budgets.calls, len(request.body), func() {
		began := time.Now()
		reply, err = serve(p.index, request.body)
		took = time.Since(began)
	})
	if err == nil && len(reply) > MaxReply {
		err = ErrTooLarge
	}
	if q != nil {
		q.charge(took, min(len(reply), MaxReply))
	}
	if err != nil {
		return refusal(err)
	}
	next := chunk{prefix: binary.BigEndian.AppendUint32(nil, uint32(len(reply)))}
	for {
		size := min(len(reply), ChunkSize)
		next.data = reply[:size]
		reply = reply[size:]
		if err := stream.Send(&next); err != nil || len(reply) == 0 {
			return err
		}
		next.prefix = nil
	}
}

func refusal(err error) error {
	return connect.NewError(connect.CodeFailedPrecondition, cut(err.Error()))
}

// A quota is what one other node, with all its workers and connections, may have of one topic.
// A call that is over it waits, and costs nothing more if it is cancelled meanwhile.
type quota struct {
	serving chan struct{}
	time    *rate.Limiter // In microseconds.
}

type quotas struct {
	receiving [256]atomic.Int64 // By node.

	mu sync.Mutex
	of map[[2]int]*quota // By node and topic.
}

func (m *Transport) quota(node int, topic Topic) *quota {
	m.quotas.mu.Lock()
	defer m.quotas.mu.Unlock()
	key := [2]int{node, int(topic)}
	if m.quotas.of[key] == nil {
		const second = int(time.Second / time.Microsecond)
		m.quotas.of[key] = &quota{serving: make(chan struct{}, servingPerTopic), time: rate.NewLimiter(rate.Limit(second), second)}
	}
	return m.quotas.of[key]
}

func (q *quota) acquire(ctx context.Context) error {
	select {
	case q.serving <- struct{}{}:
	case <-ctx.Done():
		return ctx.Err()
	}
	err := q.time.WaitN(ctx, int(callCharge.Microseconds()))
	if err != nil {
		q.release()
	}
	return err
}

func (q *quota) release() { <-q.serving }

func (q *quota) charge(took time.Duration, bytes int) {
	cost := min(took, maxHandlerCharge) + time.Duration(bytes)*time.Second/servedBytesPerSecond
	q.time.ReserveN(time.Now(), int(cost.Microseconds()))
}

package transport

import (
	"bufio"
	"context"
	"errors"
	"sync"
	"sync/atomic"

	"connectrpc.com/connect/v2"

	"korvane.example/korvane/internal/base/idle"
	"korvane.example/korvane/internal/base/overhead"
)

// queueBytes is the backlog at which a lane to another node, with all its workers, takes no more messages.
var queueBytes = [lanes]int{Urgent: 32 << 20, Bulk: 128 << 20}

// heartbeatTicks is how long a lane goes without an echo before it asks for one. Alive rests
// on the urgent lane, so the other can save the processor. Its heartbeats are calls that nobody serves.
var heartbeatTicks = [lanes]int32{Urgent: 1, Bulk: 10}

const (
	// echoTicks is how long a heartbeat may go unanswered before we dial afresh.
	echoTicks = 3
	// watchTicks is how long a link does without rest after a late echo. If the round trip
	// is long, only a steady stream of heartbeats keeps it from seeming silent.
	watchTicks = 600
	// frameCost is what a queued frame counts for besides its body.
	frameCost = 64
)

var (
	errSilent       = errors.New("the peer has long been silent")
	errPushAnswered = errors.New("the peer has ended the stream of messages")
	errDeaf         = errors.New("the peer has stopped reading")
)

// An outbound is a connection that we dialled, and the queue of frames for it.
type outbound struct {
	peer   *peer
	lane   Lane
	socket *corked
	secure *overhead.TLS
	ctx    context.Context
	close  context.CancelCauseFunc
	// streams is nil on the urgent lane.
	streams *connect.Client
	// distance is how many ticks a round trip took in the handshake. No echo can be expected sooner.
	distance int32

	silence                  atomic.Int32 // Ticks since the last echo.
	watch                    atomic.Int32 // Ticks until it may rest again.
	wake, suspect, recovered chan struct{}

	mu      sync.Mutex
	queue   []frame
	backlog int  // The cost of the queue and of the frames being written.
	ended   bool // Its backlog no longer counts for its node.
}

func newOutbound(d *dialer, socket *corked, secure *overhead.TLS) *outbound {
	o := &outbound{
		peer:      d.peer,
		lane:      d.lane,
		socket:    socket,
		secure:    secure,
		wake:      make(chan struct{}, 1),
		suspect:   make(chan struct{}, 1),
		recovered: make(chan struct{}, 1),
	}
	o.ctx, o.close = context.WithCancelCause(d.peer.ctx)
	context.AfterFunc(o.ctx, o.end)
	if o.lane == Bulk {
		socket.heard = func(bytes int) {
			o.peer.count(bytes)
			o.peer.replied.Add(int64(bytes))
			o.heard()
		}
		o.streams = o.newStreams()
	} else {
		_ = o.push(frame{kind: kindHeartbeat}, 1)
	}
	return o
}

func (o *outbound) end() {
	o.socket.Close()
	o.mu.Lock()
	defer o.mu.Unlock()
	o.peer.room.queued[o.lane].Add(-int64(o.backlog))
	o.ended = true
}

// count changes the backlog. It needs o.mu.
func (o *outbound) count(change int) {
	o.backlog += change
	if !o.ended {
		o.peer.room.queued[o.lane].Add(int64(change))
	}
}

func (o *outbound) start() {
	if o.lane == Bulk {
		o.peer.transport.goroutines.Go(func() { o.close(o.writeStream()) })
		return
	}
	o.peer.transport.goroutines.Go(func() { o.close(o.writeFrames()) })
	o.peer.transport.goroutines.Go(func() { o.close(o.readEchoes()) })
}

// push queues f if the backlog is below limit, so a frame of any size has a chance.
func (o *outbound) push(f frame, limit int) error {
	o.mu.Lock()
	if o.backlog >= limit {
		o.mu.Unlock()
		return ErrBusy
	}
	o.queue = append(o.queue, f)
	o.count(frameCost + len(f.body))
	first := len(o.queue) == 1
	o.mu.Unlock()
	if first {
		signal(o.wake)
	}
	return nil
}

func (o *outbound) writeFrames() error {
	w := bufio.NewWriterSize(o.secure, recordSize)
	return o.drain(func(frames []frame) error {
		o.socket.hold()
		for _, f := range frames {
			writeFrame(w, f)
		}
		return errors.Join(w.Flush(), o.socket.release())
	})
}

// drain sends all that is queued each time it wakes. Whatever is queued
// meanwhile goes out together next time, so batching needs no timer.
func (o *outbound) drain(send func([]frame) error) error {
	var frames []frame
	for {
		select {
		case <-o.ctx.Done():
			return nil
		case <-o.wake:
		}
		o.mu.Lock()
		spare := frames[:0]
		frames = o.queue
		o.queue = spare
		cost := o.backlog
		o.mu.Unlock()

		if err := send(frames); err != nil {
			return err
		}
		clear(frames)

		o.mu.Lock()
		o.count(-cost)
		o.mu.Unlock()
	}
}

func (o *outbound) readEchoes() error {
	echoes := make([]byte, 256)
	for {
		if _, err := o.secure.Read(echoes); err != nil {
			return err
		}
		o.heard()
		o.peer.silence.Store(0)       // The peer may be at rest, and send no heartbeats of its own.
		idle.For(o.ctx, echoEvery/10) // A flood of echoes then costs next to nothing.
	}
}

func (o *outbound) heard() {
	silence := o.silence.Swap(0)
	if silence >= o.timeout()-1 {
		o.watch.Store(watchTicks)
	}
	if silence >= o.timeout() {
		signal(o.recovered)
	}
}

// mayRest reports whether the connection is there, and has answered its heartbeats promptly.
func (o *outbound) mayRest() bool {
	return o != nil && o.silence.Load() < heartbeatTicks[o.lane] && o.watch.Load() == 0
}

func (o *outbound) timeout() int32 { return heartbeatTicks[o.lane] + echoTicks }

func (o *outbound) silent() bool { return o.silence.Load() >= o.timeout() }

func (o *outbound) tick() {
	silence := o.silence.Add(1)
	if o.lane == Urgent && silence >= heartbeatTicks[Urgent] {
		_ = o.push(o.peer.heartbeat(), recordSize) // A longer backlog draws echoes just as well.
	}
	if o.lane == Bulk && silence == heartbeatTicks[Bulk] {
		o.peer.transport.goroutines.Go(o.ping)
	}
	if o.watch.Load() > 0 {
		o.watch.Add(-1)
	}
	if silence >= o.timeout() {
		signal(o.suspect)
	}
	if silence >= abandonTicks {
		o.close(errSilent)
	}
}

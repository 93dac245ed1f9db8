package transport

import (
	"net/http"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
)

// Another node says for itself how many workers it has. So whatever one connection can make this process hold, in more than
// small amounts, is counted for the node.
const (
	// maxLongMessages is how many of a node's messages of over [ShortMessage] bytes are read or handled at once on each lane.
	// Further ones wait in their connections, so a node's batches never hold up its votes.
	maxLongMessages = 8
	// maxServed is how many of a node's calls may be open here. Further ones are refused.
	maxServed = 256
	// workerWindows is what the HTTP/2 windows of a node's workers add up to, but that each has minWindow.
	// The connections that we dial have as much again, for replies.
	workerWindows = 64 << 20
	minWindow     = 128 << 10

	// The log tells of so many breaks of a node's links at once, and then of one in each breakLineEvery.
	breakLines     = 100
	breakLineEvery = 5 * time.Second
)

// A room is what one node, with all its workers and connections, has of this process's memory and log.
type room struct {
	links  atomic.Int64         // how many of its processes are linked
	long   [lanes]chan struct{} // holds a token for each long message
	served atomic.Int64
	queued [lanes]atomic.Int64 // the backlogs of our connections to it

	windows      atomic.Int64 // of the connections that its workers have dialled
	replyWindows atomic.Int64 // of ours to them

	complaints throttle
	breaks     *rate.Limiter
}

func newRoom() *room {
	r := &room{breaks: rate.NewLimiter(rate.Every(breakLineEvery), breakLines)}
	for lane := range lanes {
		r.long[lane] = make(chan struct{}, maxLongMessages)
	}
	return r
}

// queueLimit returns the backlog at which one connection takes no more messages. All a node's connections have queueBytes
// together. Once half of that is taken, each may have an equal part of twice what is still free. The parts shrink as
// workers stop, so that those leave room for the others.
func (p *peer) queueLimit(lane Lane) int {
	free, links := queueBytes[lane]-int(p.room.queued[lane].Load()), int(p.room.links.Load())
	switch {
	case p.own() || free > queueBytes[lane]/2:
		return queueBytes[lane]
	case free <= 0:
		return 0
	case links <= 1:
		return queueBytes[lane]
	}
	return 2 * free / links
}

// takeWindow returns how much the peer may send on a bulk connection that has not been read, and adds that to windows. It
// cannot shrink later, so it leaves most of what is free for workers that are yet to be named.
func (p *peer) takeWindow(windows *atomic.Int64) (window int, release func()) {
	if p.own() || p.worker == 0 {
		return connectionWindow, func() {}
	}
	for {
		taken := windows.Load()
		part := max(min(workerWindows/(2*max(p.room.links.Load(), 1)), (workerWindows-taken)/4), minWindow)
		if windows.CompareAndSwap(taken, taken+part) {
			return int(part), func() { windows.Add(-part) }
		}
	}
}

// receive reads a one-way message of so many bytes, and handles it. A long one first waits for its turn.
func (in *inbound) receive(length uint32, readAndHandle func() error) error {
	p := in.peer
	if length <= ShortMessage || p.own() {
		return readAndHandle()
	}
	in.handling.Store(true)
	select {
	case p.room.long[in.Lane] <- struct{}{}:
		defer func() { <-p.room.long[in.Lane] }()
	case <-in.evicted:
		return ErrDown
	case <-p.ctx.Done():
		return ErrDown
	}
	in.handling.Store(false)
	return readAndHandle()
}

// withinRoom refuses a request before it is read, if its node has too many open.
func (in *inbound) withinRoom(serve http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		defer in.peer.room.served.Add(-1)
		if in.peer.room.served.Add(1) > maxServed && !in.peer.own() {
			w.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		serve.ServeHTTP(w, r)
	})
}

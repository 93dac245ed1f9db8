package serving

import (
	"context"
	"io"
	"net/http"
	"strings"
	"time"

	"korvane.example/korvane/internal/base/eviction"
)

const (
	// CallBytes is what a call counts for at least: its goroutine, its buffers, and the usual headers.
	CallBytes = 16 << 10
	// A header takes fieldBytes besides its text, and the usual ones come to usualHeaderBytes at most.
	fieldBytes, usualHeaderBytes = 128, 2 << 10
	// An answer that is being written counts for this part of its room at most, so that a long one does not evict itself.
	answerPart = 8
)

// A Call is one request, from its first byte until its answer is sent. Only Evict may be used by others than its handler.
type Call struct {
	// Conn is what it came on.
	Conn *Conn

	control  *http.ResponseController
	overhead int
	place    eviction.Place
	room     *pools
	owner    string
	bytes    int
	duplex   bool
	// multiplexed says that it came by HTTP/2.
	multiplexed bool

	// These need Conn.mu.
	counted, elsewhere int // in its room, and by its handler
	evicted            bool
}

type callKey struct{}

// CallOf returns the call to which a handler's context belongs.
func CallOf(ctx context.Context) *Call { return ctx.Value(callKey{}).(*Call) }

// Counted counts each call as a stranger's, before next sees it. Requests need the context of [WithConn].
func Counted(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		conn := r.Context().Value(connKey{}).(*Conn)
		c := &Call{Conn: conn, control: http.NewResponseController(w), overhead: overheadOf(r), room: &conn.port.strangers, owner: conn.Address}
		c.place.Evict = c.Evict
		c.multiplexed = r.ProtoMajor > 1
		conn.change(func() { conn.running += c.overhead })
		defer c.end()
		c.Weigh(0)
		a := &answer{ResponseWriter: w, call: c}
		if c.multiplexed {
			a.unread = r.Body
		}
		next.ServeHTTP(a, r.WithContext(context.WithValue(r.Context(), callKey{}, c)))
		c.Finish(a)
	})
}

// Finish waits until what has been written is sent, since a caller that does not read must go on paying for its call.
// A handler that keeps counts of its own does this before it gives them up.
func (c *Call) Finish(w http.ResponseWriter) {
	// To wait costs a frame, which is spared where the number of connections is bound enough.
	// gRPC waits anyway, and HTTP/1 has only one call to a connection.
	if c.multiplexed && !c.usual() && !strings.HasPrefix(w.Header().Get("Content-Type"), "application/grpc") {
		_ = http.NewResponseController(w).Flush() // It fails only if the caller has gone.
	}
}

func overheadOf(r *http.Request) int {
	headers := len(r.RequestURI)
	for name, values := range r.Header {
		for _, value := range values {
			headers += fieldBytes + len(name) + len(value)
		}
	}
	return CallBytes + max(headers-usualHeaderBytes, 0)
}

func (c *Call) usual() bool {
	c.Conn.mu.Lock()
	defer c.Conn.mu.Unlock()
	return c.room == &c.Conn.port.known && c.Conn.usual
}

func (c *Call) end() {
	c.room.calls.Leave(&c.place)
	c.change(func() {
		c.evicted = false
		c.Conn.running -= c.overhead
		if !c.Conn.writing.IsZero() {
			c.Conn.returned += c.overhead
		}
	})
}

// change keeps the connection's count of what evicted calls hold.
func (c *Call) change(f func()) {
	c.Conn.change(func() {
		c.Conn.evicted -= c.unfreed()
		f()
		c.Conn.evicted += c.unfreed()
	})
}

func (c *Call) unfreed() int {
	if !c.evicted {
		return 0
	}
	return c.counted + c.elsewhere
}

// BelongsTo counts the call, and its connection, as those of a caller that has shown who it is.
func (c *Call) BelongsTo(caller string) {
	c.Conn.BelongsTo(caller)
	c.room.calls.Leave(&c.place)
	c.room = &c.Conn.port.known
	c.owner = caller
	c.Weigh(c.bytes)
}

// Weigh says how many bytes the call now holds, besides what every call does.
func (c *Call) Weigh(bytes int) {
	c.bytes = bytes
	var evicted bool
	c.change(func() {
		c.counted = c.overhead + bytes
		evicted = c.evicted
	})
	if !evicted {
		c.room.calls.Join(&c.place, c.owner, c.overhead+bytes)
	}
}

// Answers says that the call has an answer of so many bytes, which its handler counts and bounds by itself.
func (c *Call) Answers(bytes int) { c.change(func() { c.elsewhere = bytes }) }

// Duplex lets the call go on reading once it has begun to answer. It counts for all that its caller may then send unread.
func (c *Call) Duplex() {
	c.duplex = true
	c.Weigh(c.bytes + streamWindow)
}

// Evict breaks the call's stream. It must not be used once the handler has returned.
func (c *Call) Evict() {
	c.change(func() { c.evicted = true })
	past := time.Unix(1, 0)
	// These fail only if the connection has gone.
	_ = c.control.SetReadDeadline(past)
	_ = c.control.SetWriteDeadline(past)
}

// An answer counts what is being written, since its caller may take that as slowly as it likes.
type answer struct {
	http.ResponseWriter
	call *Call
	// unread is the request, while HTTP/2 may be keeping more of it than the handler has read.
	unread io.Closer
}

func (a *answer) begin() {
	if a.unread != nil && !a.call.duplex {
		a.unread.Close()
		a.unread = nil
	}
}

func (a *answer) Write(b []byte) (int, error) {
	a.begin()
	if c := a.call; len(b) > usualHeaderBytes && c.elsewhere == 0 {
		defer c.Weigh(c.bytes)
		c.Weigh(c.bytes + min(len(b), c.room.calls.Limit()/answerPart))
	}
	return a.ResponseWriter.Write(b)
}

// Flush implements http.Flusher.
func (a *answer) Flush() {
	a.begin()
	_ = a.call.control.Flush() // It fails only if the caller has gone.
}

// Unwrap is for http.ResponseController.
func (a *answer) Unwrap() http.ResponseWriter { return a.ResponseWriter }

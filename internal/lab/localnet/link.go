package localnet

import (
	"context"
	"io"
	"math/rand/v2"
	"net"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"korvane.example/korvane/protocol"
)

const (
	// slowChunkSize is how much one connection sends over a capped link before the next has its turn.
	slowChunkSize = 16 << 10
	// slowBufferSize is what may queue in front of a capped link, for each connection.
	slowBufferSize = 128 << 10
	// retransmitAfter is TCP's least wait before it sends a lost packet again. It doubles with each further loss.
	retransmitAfter = 200 * time.Millisecond
)

// A Link is the line by which one node, with its workers, reaches all the others. The zero value costs nothing.
type Link struct {
	// BitsPerSecond, unless zero, caps all that the node receives from its peers, and separately all that it sends them.
	BitsPerSecond int
	// RoundTrip is added to that of [Options]. Jitter is the most that is added to it at random, each way.
	RoundTrip, Jitter time.Duration
	// Loss is the share of its packets that are lost, each way. A relay carries streams, so it holds up the stream as TCP would.
	Loss float64
}

// SetLink changes a node's link. It needs relays, and applies to the connections that are made from now on.
func (c *Cluster) SetLink(id protocol.NodeID, link Link) {
	shaped := &shapedLink{Link: link}
	if link.BitsPerSecond > 0 {
		bytes := rate.Limit(link.BitsPerSecond / 8)
		shaped.in = rate.NewLimiter(bytes, 2*slowChunkSize)
		shaped.out = rate.NewLimiter(bytes, 2*slowChunkSize)
	}
	c.links[id].Store(shaped)
}

// SetInboundCap changes how fast a node with a capped link can receive, for the connections that are open too.
func (c *Cluster) SetInboundCap(id protocol.NodeID, bitsPerSecond int) {
	c.link(id).in.SetLimit(rate.Limit(bitsPerSecond / 8))
}

// Received returns how many bytes a node has been sent by its peers, over the connections made since SetLink.
func (c *Cluster) Received(id protocol.NodeID) int64 { return c.link(id).received.Load() }

type shapedLink struct {
	Link
	in, out  *rate.Limiter // Nil without a cap.
	received atomic.Int64
}

func (c *Cluster) link(id protocol.NodeID) *shapedLink {
	if link := c.links[id].Load(); link != nil {
		return link
	}
	return new(shapedLink)
}

// A path is one direction of a connection.
type path struct {
	from, to *shapedLink
	between  time.Duration // The delay between their sites.
}

func (p path) delay() time.Duration { return p.between + (p.from.RoundTrip+p.to.RoundTrip)/2 }

func (p path) delayed() bool { return p.delay()+p.from.Jitter+p.to.Jitter > 0 || p.loss() > 0 }

func (p path) loss() float64 { return max(p.from.Loss, p.to.Loss) }

func (p path) randomDelay() time.Duration {
	delay := p.delay() + rand.N(p.from.Jitter+p.to.Jitter+1)
	for wait := retransmitAfter; p.loss() > 0 && rand.Float64() < p.loss(); wait *= 2 {
		delay += wait
	}
	return delay
}

// reader gives what the sender writes, as fast as both links let it through.
func (p path) reader(ctx context.Context, sender net.Conn) io.Reader {
	r := &pathReader{ctx: ctx, sender: sender, received: &p.to.received}
	for _, limit := range []*rate.Limiter{p.from.out, p.to.in} {
		if limit != nil {
			r.limits = append(r.limits, limit)
			_ = sender.(*net.TCPConn).SetReadBuffer(slowBufferSize) // A longer queue would only be less like a real line.
		}
	}
	return r
}

type pathReader struct {
	ctx      context.Context
	sender   net.Conn
	limits   []*rate.Limiter
	received *atomic.Int64
}

func (r *pathReader) Read(b []byte) (int, error) {
	if len(r.limits) > 0 {
		b = b[:min(len(b), slowChunkSize)]
	}
	n, err := r.sender.Read(b)
	for _, limit := range r.limits {
		if err := limit.WaitN(r.ctx, n); err != nil {
			return 0, err
		}
	}
	r.received.Add(int64(n))
	return n, err
}

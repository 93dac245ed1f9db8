package mesh

import (
	"context"
	"errors"
	"fmt"
	"slices"
)

// Why a call fails, besides a [RemoteError] or the end of its context.
var (
	ErrDown     = errors.New("the link to the peer is down")
	ErrBusy     = errors.New("the link to the peer is overloaded")
	ErrTooLarge = errors.New("the message is too large for a link")
)

// A RemoteError is the text of an error at the peer, who may be lying.
type RemoteError string

// Error implements error.
func (e RemoteError) Error() string { return fmt.Sprintf("the peer answered %q", string(e)) }

const (
	// maxCalls is how many calls one node may have open at another. More wait their turn.
	maxCalls = 64
	// maxServingBytes is the total of a peer's open requests at which more are refused.
	maxServingBytes = 2 * MaxMessage
	// maxFailure is the length to which an error's text is cut.
	maxFailure = 512
	// Replies may overfill the queue, and failures more so. Otherwise a flood of
	// messages would leave callers waiting for answers that were dropped.
	replyRoom   = 16 << 20
	failureRoom = replyRoom + MaxMessage + 1<<20
)

type result struct {
	reply []byte
	err   error
}

// Call implements [Network].
func (m *Mesh) Call(ctx context.Context, to int, topic Topic, request []byte) ([]byte, error) {
	p := m.peer(to)
	if p == nil {
		return nil, ErrDown
	}
	select {
	case p.calling <- struct{}{}:
		defer func() { <-p.calling }()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	done := make(chan result, 1)
	id, err := p.open(topic, request, done)
	if err != nil {
		return nil, err
	}
	select {
	case r := <-done:
		return r.reply, r.err
	case <-ctx.Done():
		p.finish(id, result{})
		return nil, ctx.Err()
	}
}

func (p *peer) open(topic Topic, request []byte, done chan<- result) (id uint64, err error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if !p.callable() {
		return 0, ErrDown
	}
	p.lastCall++
	if err := p.out[Bulk].push(frame{kindRequest, topic, p.lastCall, request}, queueBytes[Bulk]); err != nil {
		return 0, err
	}
	p.calls[p.lastCall] = done
	return p.lastCall, nil
}

// callable reports whether the bulk lane works both ways. It needs p.mu.
func (p *peer) callable() bool {
	out := p.out[Bulk].current.Load()
	return out != nil && out.silence.Load() < callTicks &&
		slices.ContainsFunc(p.in[Bulk], func(in *inbound) bool { return in.silence.Load() < callTicks })
}

// failCalls needs p.mu.
func (p *peer) failCalls() {
	for id, done := range p.calls {
		done <- result{err: ErrDown}
		delete(p.calls, id)
	}
}

func (p *peer) answered(f frame) {
	if f.kind == kindFailure {
		p.finish(f.call, result{err: RemoteError(f.body[:min(len(f.body), maxFailure)])})
		return
	}
	p.finish(f.call, result{reply: f.body})
}

func (p *peer) finish(id uint64, r result) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if done := p.calls[id]; done != nil {
		done <- r
		delete(p.calls, id)
	}
}

// serve never blocks, since replies to our own calls come by the same reader.
func (p *peer) serve(f frame) {
	h := p.mesh.servers[f.topic]
	if h == nil || p.Only != 0 {
		p.reply(f.call, nil, fmt.Errorf("nothing serves topic %d", f.topic))
		return
	}
	if !p.beginServing(len(f.body)) {
		p.reply(f.call, nil, ErrBusy)
		return
	}
	p.mesh.goroutines.Go(func() {
		body, err := h(p.index, f.body)
		p.endServing(len(f.body)) // First, since the reply lets the caller send another.
		p.reply(f.call, body, err)
	})
}

func (p *peer) beginServing(size int) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.serving == maxCalls || p.servingBytes >= maxServingBytes {
		return false
	}
	p.serving++
	p.servingBytes += size
	return true
}

func (p *peer) endServing(size int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.serving--
	p.servingBytes -= size
}

func (p *peer) reply(call uint64, body []byte, err error) {
	if err == nil {
		err = p.out[Bulk].push(frame{kind: kindReply, call: call, body: body}, queueBytes[Bulk]+replyRoom)
	}
	if err != nil {
		text := err.Error()
		body = []byte(text[:min(len(text), maxFailure)])
		p.out[Bulk].push(frame{kind: kindFailure, call: call, body: body}, queueBytes[Bulk]+failureRoom)
	}
}

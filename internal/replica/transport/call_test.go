package transport

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect/v2"
)

// serveSizes answers topicTest with as many bytes of data as the request says.
func serveSizes(data []byte) func(*Transport) {
	return func(m *Transport) {
		m.Serve(topicTest, func(_ int, request []byte) ([]byte, error) { return data[:binary.BigEndian.Uint32(request)], nil })
	}
}

func size(n int) []byte { return binary.BigEndian.AppendUint32(nil, uint32(n)) }

func TestRepliesArriveWholeWithinTheCallersLimit(t *testing.T) {
	t.Parallel()
	data := make([]byte, 3*trustedLength)
	rand.NewChaCha8([32]byte{}).Read(data)
	a, _ := newPair(t).linked(serveSizes(data))
	for _, n := range []int{0, 1, ChunkSize - 1, ChunkSize, ChunkSize + 1, 2 * ChunkSize, trustedLength + 1, len(data)} {
		chunks := 0
		ctx := WithProgress(t.Context(), func() { chunks++ })
		reply, err := a.Call(WithMaxReply(ctx, n), 1, topicTest, size(n))
		if err != nil || !bytes.Equal(reply, data[:n]) || chunks != max(1, (n+ChunkSize-1)/ChunkSize) {
			t.Errorf("%d bytes came as %d in %d chunks: %v", n, len(reply), chunks, err)
		}
		if _, err := a.Call(WithMaxReply(ctx, n-1), 1, topicTest, size(n)); err != ErrTooLarge {
			t.Errorf("%d bytes, one over the limit: %v", n, err)
		}
	}
}

// The caller reads nothing between the first chunk and its cancellation, so the peer can be a window ahead at most.
func TestCancellingACallStopsItsBytes(t *testing.T) {
	t.Parallel()
	p := newPair(t)
	a, b := p.linked(serveSizes(make([]byte, MaxReply)))
	ctx, cancel := context.WithCancel(t.Context())
	if _, err := a.Call(WithProgress(ctx, cancel), 1, topicTest, size(MaxReply)); !errors.Is(err, context.Canceled) {
		t.Fatalf("the call ended with %v", err)
	}
	eventually(t, "the peer has stopped", func() bool { return len(b.quota(0, topicTest).serving) == 0 && a.reaches(1) })
	if carried := p.proxies[1].carried.Load(); carried > 2*streamWindow {
		t.Errorf("%d bytes of %d were sent", carried, MaxReply)
	}
}

func TestCallsDoNotWaitBehindAnUnreadReplyOrUnhandledMessages(t *testing.T) {
	t.Parallel()
	gate := make(chan struct{})
	defer close(gate)
	a, _ := newPair(t).linked(serveSizes(make([]byte, MaxReply)), func(m *Transport) { m.Handle(topicTest, func(int, []byte) { <-gate }) })
	for range 8 {
		a.Send(1, Bulk, topicTest, make([]byte, MaxMessage))
	}
	begun := make(chan struct{}, 1)
	go a.Call(WithProgress(t.Context(), func() { signal(begun); <-gate }), 1, topicTest, size(MaxReply))
	<-begun
	eventually(t, "another call is answered", func() bool { return a.reaches(1) })
}

func TestOneNodeCannotHaveUsHoldManyLongReplies(t *testing.T) {
	t.Parallel()
	a, _ := newPair(t).linked(serveSizes(make([]byte, MaxReply)))
	ctx, cancel := context.WithCancel(t.Context())
	a.Call(WithProgress(ctx, func() {
		if _, err := a.Call(ctx, 1, topicTest, size(MaxReply)); err != ErrBusy && ctx.Err() == nil {
			t.Errorf("a second long reply ended with %v", err)
		}
		cancel()
	}), 1, topicTest, size(MaxReply))
	if held := a.quotas.receiving[1].Load(); held != 0 {
		t.Errorf("%d bytes are still counted", held)
	}
}

func TestARetiredKeyLosesItsStreams(t *testing.T) {
	t.Parallel()
	a, b := newPair(t).linked(serveSizes(make([]byte, MaxReply)))
	retire := func() { b.Link(0, Peer{Key: publicOf(9), Address: b.peer(0).Address}) }
	if _, err := a.Call(WithProgress(t.Context(), retire), 1, topicTest, size(MaxReply)); err != ErrDown {
		t.Errorf("the open call ended with %v", err)
	}
	if _, err := a.Call(t.Context(), 1, topicInbox, nil); err != ErrDown {
		t.Errorf("the next call ended with %v", err)
	}
}

// Its connection is closed a moment later, and what had been read from it is still in a buffer.
func TestARetiredKeysLastMessagesAreNotDelivered(t *testing.T) {
	t.Parallel()
	m, delivered := unstarted(t, 1), 0
	m.Handle(topicTest, func(int, []byte) { delivered++ })
	in := &inbound{peer: m.peer(0), evicted: make(chan struct{})}
	in.deliver(topicTest, nil)
	m.Link(0, Peer{Key: publicOf(9), Address: "127.0.0.1:1"})
	in.deliver(topicTest, nil)
	if delivered != 1 {
		t.Errorf("%d messages were delivered, and one came before the handover", delivered)
	}
}

func TestAnEndedLinkLingersUntilItsLastMessageHasBeenDealtWith(t *testing.T) {
	t.Parallel()
	m := unstarted(t, 1)
	in := &inbound{peer: m.peer(0), evicted: make(chan struct{})}
	retired, heir := in.peer.Key, publicOf(9)
	var seen []bool
	m.Handle(topicTest, func(int, []byte) {
		m.Link(0, Peer{Key: heir, Address: "127.0.0.1:1"})
		m.Link(0, Peer{Key: heir, Address: "127.0.0.1:2"})
		seen = append(seen, m.Lingers(0, heir), m.Lingers(0, retired), m.Lingers(2, heir))
	})
	m.AfterLate(func(int, [32]byte) { seen = append(seen, m.Lingers(0, heir)) })
	in.deliver(topicTest, nil)
	if seen = append(seen, m.Lingers(0, heir)); !slices.Equal(seen, []bool{true, false, false, true, false}) {
		t.Errorf("in the handler for the heir, its own key and another node, then while it is forgotten, and afterwards: %v", seen)
	}
}

func TestAPeerWithOneTopicIsAnsweredOnNoOther(t *testing.T) {
	t.Parallel()
	a, b := newPair(t).linked(serveSizes([]byte{}))
	limited := b.peer(0).Peer
	limited.Only = topicTest
	b.Link(0, limited)
	eventually(t, "its topic is served, and no other", func() bool {
		_, own := a.Call(t.Context(), 1, topicTest, size(0))
		_, other := a.Call(t.Context(), 1, topicInbox, nil)
		return own == nil && other == RemoteError("nothing serves topic 0")
	})
}

// A Byzantine peer does not keep to the limits of our client.
func TestTheServerRefusesWhatIsOverItsLimits(t *testing.T) {
	t.Parallel()
	a, b := newPair(t).linked()
	out := a.peer(1).out[Bulk].current.Load()
	if _, err := exchange(t.Context(), out.streams, packet{body: make([]byte, MaxRequest+1)}, new(atomic.Int64), func() {}); err == nil {
		t.Error("an overlong request was answered")
	}
	out.push(frame{kind: kindMessage, body: make([]byte, MaxMessage+1)}, queueBytes[Bulk])
	<-out.ctx.Done()
	if len(b.inbox) > 0 {
		t.Error("an overlong message was delivered")
	}

	getsThrough(t, a, b, Bulk, "on a new connection")
	out = a.peer(1).out[Bulk].current.Load()
	second, err := out.streams.CallClientStream(t.Context(), pushSpec)
	if err != nil {
		t.Fatal(err)
	}
	defer second.Close()
	second.SendHeaders()
	<-out.ctx.Done()
}

func TestBytesServedToOneNodeAreRationed(t *testing.T) {
	t.Parallel()
	a, _ := newPair(t).linked(serveSizes(make([]byte, MaxReply)))
	const calls = 3*servedBytesPerSecond/MaxReply + 1
	began := time.Now()
	for answered := 0; answered < calls; {
		// The caller takes none of the bytes, and is charged for them all the same.
		if _, err := a.Call(WithMaxReply(t.Context(), 0), 1, topicTest, size(MaxReply)); err == ErrTooLarge {
			answered++
		}
	}
	if took := time.Since(began); took < 1900*time.Millisecond {
		t.Errorf("three seconds of the quota, of which one may be had at once, were served in %v", took)
	}
}

// scripted is a Byzantine server, as our client sees it.
type scripted struct {
	connect.ClientStream
	chunks [][]byte
}

func (s *scripted) NewClientStream(context.Context, connect.Spec) (connect.ClientStream, error) {
	return s, nil
}
func (*scripted) Send(any) error   { return nil }
func (*scripted) CloseSend() error { return nil }
func (*scripted) Close() error     { return nil }

func (s *scripted) Receive(message any) error {
	if len(s.chunks) == 0 {
		return io.EOF
	}
	next := s.chunks[0]
	s.chunks = s.chunks[1:]
	return codec{}.UnmarshalRead(context.Background(), bytes.NewReader(next), message)
}

func TestMalformedRepliesAreRefused(t *testing.T) {
	full := make([]byte, ChunkSize)
	for name, chunks := range map[string][][]byte{
		"nothing":      {},
		"no length":    {{1}},
		"dripped":      {append(size(3), 1), {2}, {3}},
		"empty chunks": {append(size(2*ChunkSize), full...), {}, full},
		"short":        {append(size(2*ChunkSize), full...)},
		"long":         {append(size(ChunkSize), full...), full},
		"endless":      {size(0), {}, {}},
		"overlong":     {size(MaxReply + 1)},
	} {
		if _, err := exchange(t.Context(), connect.NewClient(&scripted{chunks: chunks}), packet{}, new(atomic.Int64), func() {}); err == nil {
			t.Errorf("%s: accepted", name)
		}
	}
}

func TestACallThatFallsBehindEnds(t *testing.T) {
	t.Parallel()
	setUp, entered, release := blocking()
	defer release()
	a, _ := newPair(t).linked(setUp)
	failed := make(chan error)
	go func() { _, err := a.Call(t.Context(), 1, topicTest, nil); failed <- err }()
	eventually(t, "the call is being served", func() bool { return entered.Load() == 1 })
	p := a.peer(1)
	p.mu.Lock()
	for range stallTicks {
		p.tickCalls()
	}
	p.mu.Unlock()
	if err := <-failed; err != ErrStalled {
		t.Errorf("the call ended with %v", err)
	}
}

func BenchmarkCall(b *testing.B) {
	for _, n := range []int{200, 1 << 20} {
		b.Run(fmt.Sprint(n), func(b *testing.B) {
			from, _ := direct(b, serveSizes(make([]byte, n)))
			b.SetBytes(int64(n))
			for b.Loop() {
				if _, err := from.Call(b.Context(), 1, topicTest, size(n)); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}

// Many replies may share a thin link, and each is then slow through no fault of its peer.
func TestAReplyIsNotGivenUpWhileItsChunksKeepComing(t *testing.T) {
	t.Parallel()
	sent := make([]byte, 20*ChunkSize)
	a, _ := newPair(t).linked(func(m *Transport) {
		m.Serve(topicTest, func(int, []byte) ([]byte, error) { return sent, nil })
	})
	p := a.peer(1)
	slowly := WithProgress(t.Context(), func() {
		p.mu.Lock()
		defer p.mu.Unlock()
		for range stallTicks / 4 {
			p.tickCalls()
		}
	})
	if reply, err := a.Call(slowly, 1, topicTest, nil); err != nil || len(reply) != len(sent) {
		t.Errorf("with a chunk every %v, the call gave %d bytes and %v", stallTicks/4*tick, len(reply), err)
	}
}

package serving

import (
	"bytes"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"runtime"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

const roomCalls = 64

var testRoom = Room{Connections: 32, Bytes: roomCalls * CallBytes}

// A site is a server on pipes, which have no buffer, so a caller who does not read is felt at once.
type site struct {
	net.Listener
	port    *Port
	conns   chan net.Conn
	dialled int
	running atomic.Int64
}

func (s *site) Accept() (net.Conn, error) {
	if c, open := <-s.conns; open {
		return c, nil
	}
	return nil, net.ErrClosed
}

func (s *site) Close() error {
	close(s.conns)
	return nil
}

func newSite(t *testing.T, handle http.HandlerFunc) *site {
	s := &site{conns: make(chan net.Conn)}
	s.port = NewPort(s, Limits{Strangers: testRoom, Known: testRoom})
	server := NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		s.running.Add(1)
		defer s.running.Add(-1)
		if name := r.Header.Get("Name"); name != "" {
			CallOf(r.Context()).BelongsTo(name)
		}
		handle(w, r)
	}), slog.New(slog.DiscardHandler))
	server.Protocols = new(http.Protocols)
	server.Protocols.SetUnencryptedHTTP2(true)
	go server.Serve(s.port)
	t.Cleanup(func() { server.Close() })
	return s
}

type from struct {
	net.Conn
	address *net.TCPAddr
}

func (f from) RemoteAddr() net.Addr { return f.address }

// A caller reads only when it is told to.
type caller struct {
	net.Conn
	frames *http2.Framer
	stream uint32
}

func (s *site) dial(host int) *caller {
	near, far := net.Pipe()
	s.dialled++
	s.conns <- from{Conn: far, address: &net.TCPAddr{IP: net.IPv4(127, 0, 0, byte(host)), Port: s.dialled}}
	c := &caller{Conn: near, frames: http2.NewFramer(near, near), stream: 1}
	_, _ = io.WriteString(near, http2.ClientPreface)
	_ = c.frames.WriteSettings()
	return c
}

func (c *caller) call(headers ...string) {
	var block bytes.Buffer
	encoder := hpack.NewEncoder(&block)
	headers = append([]string{":method", "GET", ":scheme", "http", ":path", "/"}, headers...)
	for i := 0; i < len(headers); i += 2 {
		_ = encoder.WriteField(hpack.HeaderField{Name: headers[i], Value: headers[i+1], Sensitive: true})
	}
	_ = c.frames.WriteHeaders(http2.HeadersFrameParam{StreamID: c.stream, BlockFragment: block.Bytes(), EndHeaders: true, EndStream: true})
	c.stream += 2
	synctest.Wait()
}

// answers reads for a second, and counts the calls that were answered to their end.
func (c *caller) answers() (count int) {
	_ = c.SetReadDeadline(time.Now().Add(time.Second))
	for {
		frame, err := c.frames.ReadFrame()
		if err != nil {
			return count
		}
		if ended, ok := frame.(interface{ StreamEnded() bool }); ok && ended.StreamEnded() {
			count++
		}
	}
}

func answerWith(length int) http.HandlerFunc {
	return func(w http.ResponseWriter, _ *http.Request) { _, _ = w.Write(make([]byte, length)) }
}

// held counts the calls that net/http still has a goroutine for, once all has come to rest.
func held() int {
	time.Sleep(2 * stuckAfter)
	synctest.Wait()
	stacks := make([]byte, 16<<20)
	return bytes.Count(stacks[:runtime.Stack(stacks, true)], []byte(").runHandler("))
}

func TestCallersWhoNeverReadHoldNoMoreThanTheirRoom(t *testing.T) {
	for _, name := range []string{"", "mallory"} {
		synctest.Test(t, func(t *testing.T) {
			s := newSite(t, answerWith(10))
			for range 20 {
				deaf := s.dial(1)
				for range roomCalls {
					deaf.call("name", name)
				}
			}
			most := roomCalls + roomCalls/stuckPart
			if got := held(); got > most || got == 0 {
				t.Errorf("%q holds %d calls, and may hold %d", name, got, most)
			}
			honest := s.dial(2)
			honest.call()
			if honest.answers() != 1 {
				t.Error("another caller has no answer")
			}
		})
	}
}

func TestCallsThatOutlastTheirHandlersAreCounted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newSite(t, func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("Content-Type", "application/grpc") // So nothing is flushed while the call is counted.
		})
		for range 20 {
			deaf := s.dial(1)
			for range roomCalls / 8 {
				deaf.call()
			}
		}
		if got := held(); got > roomCalls/stuckPart {
			t.Errorf("%d calls are held", got)
		}
	})
}

func TestLongAnswersAndManyHeadersAreCounted(t *testing.T) {
	var many []string
	for i := range 300 {
		many = append(many, fmt.Sprint("h", i), "")
	}
	for name, test := range map[string]struct {
		answer  int
		headers []string
	}{"answers": {answer: 2 * CallBytes}, "headers": {answer: 1, headers: many}} {
		synctest.Test(t, func(t *testing.T) {
			s := newSite(t, answerWith(test.answer))
			for range testRoom.Connections {
				deaf := s.dial(1)
				deaf.call(test.headers...)
				deaf.call(test.headers...)
			}
			if got := held(); got > (roomCalls+roomCalls/stuckPart)/3 {
				t.Errorf("%d calls are held, whose %s make each three times the usual", got, name)
			}
		})
	}
}

func TestASlowReaderWithinItsRoomLosesNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newSite(t, answerWith(10))
		slow := s.dial(1)
		for range 3 {
			for range roomCalls {
				slow.call()
			}
			time.Sleep(10 * time.Second)
			if got := slow.answers(); got != roomCalls {
				t.Fatalf("it has %d answers of %d", got, roomCalls)
			}
		}
	})
}

func TestConnectionsThatHaveClosedEvictNobody(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newSite(t, answerWith(1))
		for host := range 2 * testRoom.Connections {
			s.dial(host).Close()
			synctest.Wait()
		}
		for _, c := range []*caller{s.dial(200), s.dial(200), s.dial(200)} {
			c.call()
			if c.answers() != 1 {
				t.Error("a connection has no answer")
			}
		}
	})
}

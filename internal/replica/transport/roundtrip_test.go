package transport

import (
	"context"
	"io"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"korvane.example/korvane/internal/base/overhead"
	"korvane.example/korvane/test/knownbug"
)

func carryLate(to, from net.Conn, roundTrip time.Duration) {
	type parcel struct {
		data []byte
		due  time.Time
	}
	underWay := make(chan parcel, 1024)
	go func() {
		defer to.Close()
		for p := range underWay {
			time.Sleep(time.Until(p.due))
			to.Write(p.data)
		}
	}()
	defer close(underWay)
	for {
		b := make([]byte, 4<<10)
		n, err := from.Read(b)
		underWay <- parcel{data: b[:n], due: time.Now().Add(roundTrip / 2)}
		if err != nil {
			return
		}
	}
}

// unstarted returns one of two nodes, which neither listens nor dials.
func unstarted(t *testing.T, self int) *Transport {
	m, err := New(Config{Self: self, Key: keyOf(self), Peers: []Peer{{Key: publicOf(0), Address: "first"}, {Key: publicOf(1), Address: "second"}}})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { m.Close() })
	return m
}

// An addressed connection seems to be one of TCP.
type addressed struct{ net.Conn }

func (addressed) RemoteAddr() net.Addr { return &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)} }

// knockFrom opens a connection in memory to a node that is a round trip away. The channel says whether the node has admitted it.
func knockFrom(t *testing.T, roundTrip time.Duration) (raw net.Conn, admitted <-chan bool) {
	raw, near := net.Pipe()
	far, accepted := net.Pipe()
	go carryLate(near, far, roundTrip)
	go carryLate(far, near, roundTrip)
	t.Cleanup(func() {
		raw.Close()
		accepted.Close()
		time.Sleep(roundTrip) // The last bytes arrive.
	})
	acceptor := unstarted(t, 1)
	verdict := make(chan bool, 1)
	go func() { verdict <- acceptor.admit(t.Context(), addressed{Conn: accepted}) != nil }()
	raw.SetDeadline(time.Now().Add(knockTimeout))
	return raw, verdict
}

// shakeHands does all that a peer does on a new connection, but for taking it into use.
func shakeHands(t *testing.T, raw net.Conn) io.Writer {
	d := &unstarted(t, 0).peer(1).out[Urgent]
	secure := overhead.Client(raw, d.peer.tls, func(time.Duration) error { return nil })
	if _, err := d.handshake(t.Context(), raw, secure, new(handshakeTurn)); err != nil {
		t.Fatal(err)
	}
	raw.SetDeadline(time.Time{})
	return secure
}

func TestAPeerThatShowsItsKeyInTimeIsAdmitted(t *testing.T) {
	for _, roundTrip := range []time.Duration{time.Second, 4 * time.Second, 4900 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			raw, admitted := knockFrom(t, roundTrip)
			_, err := shakeHands(t, raw).Write(make([]byte, headerSize))
			if err != nil || !<-admitted {
				t.Errorf("it was not admitted over a round trip of %v: %v", roundTrip, err)
			}
		})
	}
}

func TestAPeerIsAdmittedHoweverDistant(t *testing.T) {
	knownbug.Expect(t, "peers-beyond-five-seconds", `i/o timeout`, func(t *testing.T) {
		synctest.Test(t, func(t *testing.T) {
			raw, admitted := knockFrom(t, 6*time.Second)
			_, err := shakeHands(t, raw).Write(make([]byte, headerSize))
			if err != nil || !<-admitted {
				t.Errorf("it was not admitted: %v", err)
			}
		})
	})
}

func TestAConnectionThatIsNotTakenIntoUseIsGivenUp(t *testing.T) {
	const roundTrip = 4 * time.Second
	for name, c := range map[string]struct {
		begin func(*testing.T, net.Conn)
		after time.Duration
	}{
		"a silent stranger": {begin: func(*testing.T, net.Conn) {}, after: 10 * time.Second},
		"a stranger that begins TLS": {after: 10 * time.Second, begin: func(_ *testing.T, raw net.Conn) {
			time.Sleep(roundTrip)
			raw.Write([]byte{22, 3, 1})
		}},
		"a peer": {begin: func(t *testing.T, raw net.Conn) { shakeHands(t, raw) }, after: 2*roundTrip + 10*time.Second},
	} {
		synctest.Test(t, func(t *testing.T) {
			began := time.Now()
			raw, admitted := knockFrom(t, roundTrip)
			c.begin(t, raw)
			if <-admitted || time.Since(began) != c.after {
				t.Errorf("%s held its connection for %v, and not for %v", name, time.Since(began), c.after)
			}
		})
	}
}

// A tickedLink was made with no delay. It passes ticks by hand, and answers each heartbeat a round trip later.
type tickedLink struct {
	*peer
	now, roundTrip int
	echoes         [lanes]map[int]bool // By the tick at which they come.
	cut            [lanes]bool
}

func newTickedLink(t *testing.T) *tickedLink {
	l := &tickedLink{peer: unstarted(t, 0).peer(1), roundTrip: 1, echoes: [lanes]map[int]bool{{}, {}}}
	l.connected.Store(true)
	for lane := range lanes {
		l.out[lane].current.Store(&outbound{lane: lane})
	}
	return l
}

func (l *tickedLink) pass() {
	l.now++
	for lane := range lanes {
		out := l.out[lane].current.Load()
		if l.echoes[lane][l.now] && !l.cut[lane] {
			out.heard()
		}
		if silence := out.silence.Add(1); lane == Urgent || silence == heartbeatTicks[Bulk] {
			l.echoes[lane][l.now+l.roundTrip] = true
		}
	}
}

// failsAfter returns after how many ticks calls first fail, or zero if they do not within so many.
func (l *tickedLink) failsAfter(most int) int {
	for ticks := 1; ticks <= most; ticks++ {
		l.pass()
		if !l.callable() {
			return ticks
		}
	}
	return 0
}

func TestCallsGoOnWhenTheRoundTripHasGrown(t *testing.T) {
	for _, roundTrip := range []int{28, 49} {
		l := newTickedLink(t)
		for l.roundTrip < roundTrip { // The bulk lane is busy meanwhile, so none of its heartbeats meets the longer way.
			l.roundTrip++
			l.out[Bulk].current.Load().heard()
			l.pass()
		}
		if l.failsAfter(1000) != 0 {
			t.Errorf("calls fail over a round trip that has grown to %d ticks", roundTrip)
		}

		l = newTickedLink(t)
		l.roundTrip = roundTrip
		for range roundTrip { // Nothing comes for so long, just as if the link were cut.
			l.pass()
		}
		if l.failsAfter(1000) != 0 {
			t.Errorf("calls fail over a round trip that has jumped to %d ticks", roundTrip)
		}
	}
}

func TestCallsFailOnceThePeerNoLongerHearsUs(t *testing.T) {
	for name, c := range map[string]struct {
		cut      [lanes]bool
		distance int32
		ticks    int
	}{
		"both lanes to a distant peer": {cut: [lanes]bool{Urgent: true, Bulk: true}, distance: 28, ticks: 50},
		"both lanes":                   {cut: [lanes]bool{Urgent: true, Bulk: true}, ticks: 22},
		"the bulk lane":                {cut: [lanes]bool{Bulk: true}, ticks: 72},
	} {
		l := newTickedLink(t)
		l.cut = c.cut
		l.out[Bulk].current.Load().distance = c.distance
		if got := l.failsAfter(1000); got != c.ticks {
			t.Errorf("with %s cut, calls fail after %d ticks, and not %d", name, got, c.ticks)
		}
	}
}

// A failed call begins again from nothing. On a thin link that falls silent now and then, no long reply would ever arrive.
func TestOnlyAReplyThatIsUnderWayOutlastsASilence(t *testing.T) {
	for name, c := range map[string]struct {
		underWay, closed bool
		ticks            int
		want             error
	}{
		"a call with no reply yet":        {ticks: callTicks, want: ErrDown},
		"a reply under way":               {underWay: true, ticks: stallTicks, want: ErrStalled},
		"a reply from a peer that closed": {underWay: true, closed: true, ticks: 1, want: ErrDown},
	} {
		l := newTickedLink(t)
		l.cut = [lanes]bool{Urgent: true, Bulk: true}
		open, fail := context.WithCancelCause(t.Context())
		ours := &call{fail: fail}
		l.begin(ours)
		if c.underWay {
			l.progress(ours)
		}
		l.connected.Store(!c.closed)
		for open.Err() == nil {
			l.pass()
			l.silence.Add(1)
			l.tickCalls()
		}
		if l.now != c.ticks || context.Cause(open) != c.want {
			t.Errorf("%s ended after %d ticks, and not %d: %v", name, l.now, c.ticks, context.Cause(open))
		}
	}
}

func TestACallIsToldOfEveryByteAndWaitsWhileItsWatcherSaysSo(t *testing.T) {
	near, far := net.Pipe()
	defer far.Close()
	go far.Write(make([]byte, 2*stallTicks))
	l, socket := newTickedLink(t), &corked{Conn: near}
	newOutbound(&l.out[Bulk], socket, nil)
	open, fail := context.WithCancelCause(t.Context())
	l.begin(&call{fail: fail, watch: func(all, fromPeer int) bool { return all == 1 && fromPeer == 1 }})
	for open.Err() == nil {
		if l.pass(); l.now <= 2*stallTicks {
			socket.Read(make([]byte, 1))
		}
		l.tickCalls()
	}
	if l.now != 3*stallTicks || context.Cause(open) != ErrStalled {
		t.Errorf("the call ended after %d ticks: %v", l.now, context.Cause(open))
	}
}

// A thin link may take longer than callTicks for a first chunk, and the peer's heartbeats wait behind it.
func TestCallsGoOnWhileOnlyBulkArrives(t *testing.T) {
	l := newTickedLink(t)
	l.cut[Urgent] = true
	for range farthestTicks {
		l.out[Bulk].current.Load().heard()
		l.pass()
		l.silence.Add(1)
		if !l.callable() {
			t.Fatalf("calls fail after %d ticks, though bytes of a reply came in each", l.now)
		}
	}
}

// Six peers that share 0.3 Mbit/s each need over 2 s for a TLS record, and a silent connection is replaced sooner than that.
func TestPartOfARecordEndsTheSilenceOfTheBulkLane(t *testing.T) {
	near, far := net.Pipe()
	defer far.Close()
	socket := &corked{Conn: near}
	out := newOutbound(&unstarted(t, 0).peer(1).out[Bulk], socket, nil)
	out.silence.Store(out.timeout())
	go far.Write([]byte{23})
	if _, err := socket.Read(make([]byte, recordSize)); err != nil || out.silent() {
		t.Errorf("the lane is still silent after a byte has come: %v", err)
	}
}

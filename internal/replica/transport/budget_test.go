package transport

import (
	"bufio"
	"errors"
	"net"
	"testing"
	"time"

	"golang.org/x/net/http2"

	"korvane.example/korvane/internal/base/host"
	"korvane.example/korvane/internal/base/overhead"
)

func TestABudgetChargesForWorkAndNotForWaiting(t *testing.T) {
	const cores = 0.001
	for _, bytes := range []int{1, shortMessage + 1} {
		b := newBudget(cores)
		for range 5 {
			if wait := b.spend(host.Host{}, bytes, func() { time.Sleep(maxElapsed) }); wait > 0 {
				t.Errorf("handlers of %d bytes that only slept made their sender wait %v", bytes, wait)
			}
		}
		wait := b.spend(host.Host{}, bytes, func() {
			for until := host.ThreadTime() + maxSaved + 200*time.Millisecond; host.ThreadTime() < until; {
			}
		})
		if wait < 100*time.Second {
			t.Errorf("a sender of %d bytes that is 200 ms over a budget of %v cores waits only %v", bytes, cores, wait)
		}
	}
}

func TestMessagesThatNoHandlerTakesAreChargedToo(t *testing.T) {
	b := newBudget(0.001)
	for range maxSaved / (MaxMessage * byteCharge) {
		b.spend(host.Host{}, MaxMessage, func() {})
	}
	if wait := b.spend(host.Host{}, 2*MaxMessage, func() {}); wait <= 0 {
		t.Error("a sender has used more than its budget, and need not wait")
	}
}

// These tests set only a least time, which a busy host cannot make them miss.
func TestAPeerPaysForItsPings(t *testing.T) {
	t.Parallel()
	p := newPair(t)
	b := p.start(p.config(1))
	a, err := New(p.config(0))
	if err != nil {
		t.Fatal(err)
	}
	defer a.Close()
	out, err := a.peer(1).out[Bulk].dial(t.Context(), a.peer(1).Address, new(handshakeTurn))
	if err != nil {
		t.Fatal(err)
	}
	began := time.Now()
	b.peer(0).budgets.messages[Bulk].take(maxSaved)
	w := bufio.NewWriter(out.secure)
	framer := http2.NewFramer(w, bufio.NewReader(out.secure))
	writeFrame(w, frame{kind: kindHeartbeat})
	_, err = w.WriteString(http2.ClientPreface)
	err = errors.Join(err, framer.WriteSettings())
	const rounds, pings = 300, 1000
	for range rounds {
		for range pings {
			err = errors.Join(err, framer.WritePing(false, [8]byte{}))
		}
		err = errors.Join(err, w.Flush())
		for answered := 0; answered < pings && err == nil; {
			var f http2.Frame
			f, err = framer.ReadFrame()
			if err == nil && f.Header().Type == http2.FramePing {
				answered++
			}
		}
		if err != nil {
			t.Fatal(err)
		}
	}
	if took := time.Since(began); took < 2*time.Second {
		t.Errorf("%d pings took only %v", rounds*pings, took)
	}
}

func TestHandshakesWithThePeerPortAreRationed(t *testing.T) {
	t.Parallel()
	p := newPair(t)
	a := p.start(p.config(0))
	began := time.Now()
	for range overhead.SavedTurns + overhead.TurnsPerSecond {
		c, err := net.Dial("tcp", a.listener.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		c.(*net.TCPConn).SetLinger(0)
		_, err = c.Write([]byte("not TLS"))
		for err == nil {
			_, err = c.Read(make([]byte, 64))
		}
		c.Close()
	}
	if took := time.Since(began); took < time.Second*9/10 {
		t.Errorf("the handshakes took only %v", took)
	}
}

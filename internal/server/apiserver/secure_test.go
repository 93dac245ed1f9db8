package apiserver

import (
	"bufio"
	"crypto/ed25519"
	"crypto/tls"
	"errors"
	"io"
	"log"
	"net"
	"net/http"
	"testing"
	"time"

	"golang.org/x/net/http2"

	"korvane.example/korvane/internal/base/overhead"
	"korvane.example/korvane/internal/base/serving"
	"korvane.example/korvane/internal/base/tlspin"
)

// securePort serves nothing but what net/http does by itself, and returns a function that dials it.
func securePort(t *testing.T) (*overhead.Turnstile, func() *tls.Conn) {
	port, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	l := newSecureListener(serving.NewPort(port, portLimits), tlspin.Server(ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), ""), NewScheduler(nil).Cores(Greeting))
	server := &http.Server{Handler: http.NotFoundHandler(), Protocols: bothProtocols(), ReadHeaderTimeout: time.Minute}
	go server.Serve(l)
	t.Cleanup(func() { server.Close() })
	return l.turnstile, func() *tls.Conn {
		config := tlspin.Anyone()
		config.NextProtos = []string{"h2"}
		conn, err := tls.Dial("tcp", port.Addr().String(), config)
		if err != nil {
			t.Fatal(err)
		}
		return conn
	}
}

// spendBurst takes the turns that were saved, and returns a moment at which none was left.
func spendBurst(t *testing.T, turnstile *overhead.Turnstile) time.Time {
	began := time.Now()
	for range overhead.SavedTurns {
		if err := turnstile.Wait(t.Context(), "somebody"); err != nil {
			t.Fatal(err)
		}
	}
	return began
}

// These tests set only a least time, which a busy host cannot make them miss.
func TestHandshakesWithTheAPIAreRationed(t *testing.T) {
	t.Parallel()
	turnstile, dial := securePort(t)
	began := spendBurst(t, turnstile)
	for range overhead.TurnsPerSecond {
		dial().Close()
	}
	if took := time.Since(began); took < time.Second*9/10 {
		t.Errorf("%d handshakes took only %v", overhead.TurnsPerSecond, took)
	}
}

func TestPingsToTheAPIAreRationed(t *testing.T) {
	t.Parallel()
	turnstile, dial := securePort(t)
	conn := dial()
	defer conn.Close()
	began := spendBurst(t, turnstile)
	out := bufio.NewWriter(conn)
	framer := http2.NewFramer(out, bufio.NewReader(conn))
	_, err := out.WriteString(http2.ClientPreface)
	err = errors.Join(err, framer.WriteSettings())
	const rounds, pings = 150, 1000
	for range rounds {
		for range pings {
			err = errors.Join(err, framer.WritePing(false, [8]byte{}))
		}
		err = errors.Join(err, out.Flush())
		for answered := 0; answered < pings && err == nil; {
			var frame http2.Frame
			frame, err = framer.ReadFrame()
			if err == nil && frame.Header().Type == http2.FramePing {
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

func TestAMemberCannotHaveTheCouncilsConnectionToAWorkerClosed(t *testing.T) {
	t.Parallel()
	port, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	l := newSecureListener(serving.NewPort(port, serving.Limits{Strangers: portLimits.Strangers, Known: serving.Room{Connections: 2}}), tlspin.Server(key, ""), NewScheduler(nil).Cores(Greeting))
	served := make(chan *serving.Conn, 1)
	server := &http.Server{ConnContext: withConnection, Protocols: bothProtocols(), ReadHeaderTimeout: time.Minute, ErrorLog: log.New(io.Discard, "", 0)}
	server.Handler = http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		c := r.Context().Value(connectionKey{}).(*secureConnection).below
		c.BelongsTo("mallory")
		served <- c
	})
	go server.Serve(l)
	defer server.Close()
	call := func(config *tls.Config) *serving.Conn {
		client := &http.Client{Transport: &http.Transport{TLSClientConfig: config, ForceAttemptHTTP2: true}}
		response, err := client.Get("https://" + port.Addr().String())
		if err != nil {
			return nil
		}
		response.Body.Close()
		return <-served
	}

	council, own := call(tlspin.Sibling(key)), call(tlspin.Anyone())
	call(tlspin.Anyone())
	call(tlspin.Anyone())
	if council.Open.Err() != nil || own.Open.Err() == nil {
		t.Errorf("the council's connection has met %v, and the member's oldest %v", council.Open.Err(), own.Open.Err())
	}
	_, otherKey, _ := ed25519.GenerateKey(nil)
	impostor := tlspin.Sibling(otherKey)
	impostor.VerifyConnection = nil
	if call(impostor) != nil {
		t.Error("another key has passed for the node's own")
	}
}

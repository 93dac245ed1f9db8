package overhead

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"encoding/binary"
	"io"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/net/http2"

	"korvane.example/korvane/internal/base/tlspin"
)

func TestFramesAreCountedHoweverTheyAreSplit(t *testing.T) {
	sent := bytes.NewBufferString(http2.ClientPreface)
	framer := http2.NewFramer(sent, nil)
	_ = framer.WriteSettings()
	_ = framer.WriteHeaders(http2.HeadersFrameParam{StreamID: 1, BlockFragment: []byte("HTTP/1.")})
	_ = framer.WriteData(1, true, make([]byte, 70_000))
	_ = framer.WritePing(false, [8]byte{})
	for _, size := range []int{1, 5, 9, 10, 4096, 1 << 20} {
		meter := FromClient()
		var cost time.Duration
		for read := range slices.Chunk(sent.Bytes(), size) {
			cost += meter.Cost(read) - readCost
		}
		if cost != 4*frameCost+requestCost {
			t.Errorf("in reads of %d bytes, the frames cost %v", size, cost)
		}
	}
	meter := FromClient()
	if cost := meter.Cost(bytes.Repeat([]byte("GET / HTTP/1.1\r\n\r\n"), 3)); cost != readCost+3*requestCost {
		t.Errorf("three requests in HTTP/1 cost %v", cost)
	}
}

func TestAFloodFromOneAddressIsRationedAndDelaysNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, stop := context.WithCancel(t.Context())
		turnstile := NewTurnstile()
		var turns atomic.Int64
		for range 1000 {
			go func() {
				for turnstile.Wait(ctx, "flooder") == nil {
					turns.Add(1)
				}
			}()
		}
		time.Sleep(10 * time.Second)
		if got := turns.Load(); got > SavedTurns+10*TurnsPerSecond {
			t.Errorf("the flood had %d turns in 10 s", got)
		}
		began := time.Now()
		if err := turnstile.Wait(ctx, "newcomer"); err != nil || time.Since(began) > 3*time.Second/TurnsPerSecond {
			t.Errorf("another address waited %v, and got %v", time.Since(began), err)
		}
		stop()
		synctest.Wait()
		if len(turnstile.byAddress) > 0 {
			t.Error("an address that has gone is remembered")
		}
	})
}

// A script is a connection that gives these reads.
type script struct {
	net.Conn
	reads [][]byte
}

func (s *script) Read(b []byte) (int, error) {
	if len(s.reads) == 0 {
		return 0, io.EOF
	}
	n := copy(b, s.reads[0])
	s.reads = s.reads[1:]
	return n, nil
}

func TestRecordsThatBringNoPlainTextAreCharged(t *testing.T) {
	record := func(contents int) []byte {
		header := binary.BigEndian.AppendUint16([]byte{23, 3, 3}, uint16(contents+sealSize))
		return append(header, make([]byte, contents+sealSize)...)
	}
	sent := slices.Concat(bytes.Repeat(record(keyUpdateSize), 15), record(0), record(0), record(1000))
	for _, size := range []int{1, 4, 5, 27, 100, len(sent)} {
		var cost time.Duration
		below := &records{Conn: &script{reads: slices.Collect(slices.Chunk(sent, size))}, charge: func(d time.Duration) error {
			cost += d
			return nil
		}}
		buffer := make([]byte, len(sent))
		for left := len(sent); left > 0; {
			n, _ := below.Read(buffer)
			left -= n
		}
		below.unseen -= 1000 // The last record is plain text.
		_, _ = below.Read(buffer)
		if want := 15*keyUpdateCost + 2*emptyRecordCost; cost != want {
			t.Errorf("in reads of %d bytes, the records cost %v, and not %v", size, cost, want)
		}
	}
}

func TestPlainTextIsNotChargedBelowTLS(t *testing.T) {
	near, far := net.Pipe()
	defer near.Close()
	var cost time.Duration
	server := Server(near, tlspin.Server(ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), ""), func(d time.Duration) error {
		cost += d
		return nil
	})
	go func() {
		defer far.Close()
		client := tls.Client(far, tlspin.Anyone())
		for size := range 200 {
			_, _ = client.Write(make([]byte, 1+size*size))
		}
	}()
	if _, err := server.Read(make([]byte, 1)); err != nil {
		t.Fatal(err)
	}
	handshake := cost
	for err := error(nil); err == nil; {
		_, err = server.Read(make([]byte, 999))
	}
	if cost != handshake {
		t.Errorf("it cost %v", cost-handshake)
	}
}

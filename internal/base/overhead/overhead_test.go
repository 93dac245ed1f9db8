package overhead

import (
	"bytes"
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/net/http2"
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

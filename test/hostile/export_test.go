//go:build long

package hostile

import (
	"context"
	"sync"
	"testing"
	"time"

	"korvane.example/korvane/api"
	pb "korvane.example/korvane/api/korvane/v1"
	"korvane.example/korvane/internal/replica/config"
	"korvane.example/korvane/protocol"
)

// A call to sign for an audit record that is far off waits, and so holds its place.
func TestOneOperatorsCallsForAuditLogsKeepNoOtherOut(t *testing.T) {
	t.Parallel()
	const allowed = 16
	c := start(t)
	l := c.dial(t, authority, binary)
	var authTokens [2]*pb.Pass
	for i := range authTokens {
		name := protocol.OperatorName(i)
		c.keys[name] = must(config.ReadKey(c.OperatorKeyPath(i)))
		authTokens[i] = c.authToken(name, protocol.Council)
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	var flood sync.WaitGroup
	defer flood.Wait()
	defer cancel()
	hold := func(calls int) {
		for range calls {
			flood.Go(func() {
				for ctx.Err() == nil {
					_, err := l.SignTape(ctx, &pb.SignTapeRequest{Pass: authTokens[0], Frames: new(uint64(1 << 60))})
					if api.ReasonOf(err) == protocol.RetryLater {
						pause(ctx, 10*time.Millisecond)
					}
				}
			})
		}
	}
	read := func(authToken *pb.Pass) error {
		stream := must(l.ReadTape(ctx, &pb.ReadTapeRequest{Pass: authToken, Frames: 1 << 60}))
		defer stream.Close()
		_, err := stream.Receive()
		return err
	}

	hold(4 * allowed)
	for api.ReasonOf(read(authTokens[0])) != protocol.RetryLater {
		if !pause(ctx, 10*time.Millisecond) {
			t.Fatalf("an operator is let in with more than %d calls under way", allowed)
		}
	}
	must(l.SignTape(ctx, &pb.SignTapeRequest{Pass: authTokens[1]}))
	refused(t, "the other operator's ReadTape, of more than there is", read(authTokens[1]), protocol.NotReady)
}

//go:build long

package hostile

import (
	"fmt"
	"slices"
	"sync"
	"testing"

	pb "korvane.example/korvane/api/korvane/v1"
	"korvane.example/korvane/protocol"
)

// Each call waits a second for its batch. Together they would take the room for all other reads twice over, and so would have to take turns.
func TestCallsThatWaitForOverrunsKeepNobodyOut(t *testing.T) {
	t.Parallel()
	const members, callsEach = 16, 4
	var league []string
	for i := range members {
		league = append(league, fmt.Sprint("league", i))
	}
	c := start(t, league...)
	l := c.dial(t, authority, binary)
	must(l.GetInfo(t.Context(), &pb.GetInfoRequest{})) // The calls then share one connection.
	never := slices.Repeat([]uint64{1 << 60}, c.net.Shards)

	var calls sync.WaitGroup
	for _, member := range league {
		request := &pb.GetOverrunsRequest{Pass: c.authToken(member, protocol.Council), ToBatches: never}
		for range callsEach {
			calls.Go(func() {
				_, err := l.GetOverruns(t.Context(), request)
				refused(t, "a call for a batch that does not exist", err, protocol.NotReady)
			})
		}
	}
	calls.Wait()
}

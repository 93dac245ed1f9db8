//go:build long

package hostile

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"korvane.example/korvane/api"
	pb "korvane.example/korvane/api/korvane/v1"
	rpc "korvane.example/korvane/api/korvane/v1/korvanev1connect"
	"korvane.example/korvane/protocol"
)

func leagueOf(size int) (names []string) {
	for i := range size {
		names = append(names, fmt.Sprint("league", i))
	}
	return names
}

// claim starts a call that says that it has so many bytes, and sends only enough to show its auth token.
// It returns the response, if there is ever one.
func claim(ctx context.Context, l *line, authToken *pb.Pass, size int, sent func()) (string, error) {
	head := binary.encode(&pb.SubmitRequest{Pass: authToken, Obligations: []*pb.Obligation{{Isin: strings.Repeat("x", 2<<10)}}})
	// The transport closes the pipe when the node resets the call, and could not end a read of anything else.
	body, writer := io.Pipe()
	defer context.AfterFunc(ctx, func() { writer.CloseWithError(ctx.Err()) })()
	go func() {
		_, _ = writer.Write(head)
		sent()
	}()
	request := must(http.NewRequestWithContext(ctx, http.MethodPost, l.url+rpc.ClearingServiceSubmitProcedure, body))
	request.Header.Set("Content-Type", l.contentType)
	request.ContentLength = int64(size)
	response, err := l.http.Do(request)
	if err != nil {
		return "", err
	}
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	return string(text), err
}

// Twenty members claim 400 MB of a node's 256, in calls of every size, so that not even a gap is left.
func TestALeagueCannotFillTheMemoryForRequests(t *testing.T) {
	t.Parallel()
	league := leagueOf(20)
	c := start(t, league...)
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	var ended atomic.Int64
	for _, size := range []int{4 << 20, 4 << 20, 4 << 20, 4 << 20, 2 << 20, 1 << 20, 256 << 10, 64 << 10, 4 << 10} {
		for _, member := range league {
			l, sent := c.dial(t, authority, binary), make(chan struct{}, 2)
			go func() {
				_, _ = claim(ctx, l, c.authToken(member, protocol.Council), size, func() { sent <- struct{}{} })
				ended.Add(1)
				sent <- struct{}{}
			}()
			<-sent
		}
	}
	for ended.Load() == 0 && pause(ctx, 10*time.Millisecond) {
	}

	request := &pb.SubmitRequest{Pass: c.authToken(ada, protocol.Council)}
	for i := range api.MaxRows {
		request.Obligations = append(request.Obligations, api.FromObligation(new(c.signTrade(c.trade(ada, bob, i), ada, bob))))
	}
	response, err := c.dial(t, authority, binary).Submit(ctx, request)
	check(t, err)
	refusedRow(t, "Ada's obligation", response.Answers[0].Refusal, protocol.OK)
}

func TestALeagueCannotFillTheStreamsOfVerdicts(t *testing.T) {
	t.Parallel()
	const all, perMember = 8192, 128
	league := leagueOf(all/perMember + 2)
	c := start(t, league...)
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	watch := func(l *line, authToken *pb.Pass, from uint64) rpc.LedgerServiceWatchVerdictsClientStream {
		stream, err := l.WatchVerdicts(ctx, &pb.WatchVerdictsRequest{Pass: authToken, FromCycle: from})
		check(t, err)
		return stream
	}
	early := watch(c.dial(t, cashier, binary), c.authToken(bob, protocol.ReserveLedger), 1)
	_, err := early.Receive()
	check(t, err)

	// The league waits for a cycle that never comes, so a stream ends only if it is refused or pushed out.
	var refusals, lost atomic.Int64
	for _, member := range league {
		l, authToken := c.dial(t, cashier, binary), c.authToken(member, protocol.ReserveLedger)
		must(l.GetInfo(ctx, &pb.GetInfoRequest{})) // The streams then share its connection.
		streams, before := perMember, refusals.Load()
		if member == league[0] {
			streams += 3
		}
		for range streams {
			go func() {
				stream, err := l.WatchVerdicts(ctx, &pb.WatchVerdictsRequest{Pass: authToken, FromCycle: 1 << 40})
				if err == nil {
					_, err = stream.Receive()
				}
				if api.ReasonOf(err) == protocol.RetryLater {
					refusals.Add(1)
				} else {
					lost.Add(1)
				}
			}()
		}
		for refusals.Load()-before < int64(streams-perMember) && pause(ctx, 10*time.Millisecond) {
		}
	}
	surplus := int64(len(league)*perMember + 1 - all)
	for lost.Load() < surplus && pause(ctx, 10*time.Millisecond) {
	}
	if refusals.Load() != 3 || lost.Load() != surplus {
		t.Errorf("%d streams were refused and %d pushed out, want 3 and %d", refusals.Load(), lost.Load(), surplus)
	}

	next := c.net.Due(time.Now()) + 1
	_, err = watch(c.dial(t, cashier, binary), c.authToken(ada, protocol.ReserveLedger), next).Receive()
	check(t, err)
	for cycle := uint64(0); cycle < next; {
		verdict, err := early.Receive()
		check(t, err)
		cycle = verdict.Cycle
	}
}

// Three authorities are paused, so nothing that is let in ends, and Mallory's calls fill the window and her place in the queue.
func TestACallWithNoChanceIsRefusedBeforeItIsRead(t *testing.T) {
	t.Parallel()
	c := start(t)
	l, authToken := c.dial(t, authority, binary), c.authToken(mallory, protocol.Council)
	good := c.signTrade(c.trade(mallory, trudy, "good"), mallory, trudy)
	full := &pb.SubmitRequest{Pass: authToken, Obligations: append(slices.Repeat([]*pb.Obligation{{}}, api.MaxRows-1), api.FromObligation(&good))}
	check(t, c.WaitReady(t.Context(), authority))
	for i := range 3 {
		check(t, c.Pause(protocol.Council.Node(i)))
	}
	ctx, stop := context.WithTimeout(t.Context(), 2*time.Minute)
	defer stop()
	for range 8 {
		go func() {
			for pause(ctx, 10*time.Millisecond) {
				_, _ = l.Submit(ctx, full)
			}
		}()
	}
	// A call that comes at a moment when there is a place waits for its body, so it is given up and made again.
	for got := ""; !strings.Contains(got, string(protocol.RetryLater)) || !strings.Contains(got, "google.rpc.RetryInfo"); {
		check(t, ctx.Err())
		call, hangUp := context.WithTimeout(ctx, time.Second)
		got, _ = claim(call, l, authToken, 1<<20, func() {})
		hangUp()
	}
}

//go:build long

package hostile

import (
	"bytes"
	"context"
	"crypto/tls"
	"io"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"korvane.example/korvane/api"
	pb "korvane.example/korvane/api/korvane/v1"
	rpc "korvane.example/korvane/api/korvane/v1/korvanev1connect"
	"korvane.example/korvane/internal/base/tlspin"
	"korvane.example/korvane/protocol"
)

// memoryLimit is for a node under siege. Each attack would take a gigabyte or more if it could.
const memoryLimit = 400 << 20

// stalling is the end of a body that never comes.
type stalling struct {
	ctx     context.Context
	reached func()
}

func (s stalling) Read([]byte) (int, error) {
	s.reached()
	<-s.ctx.Done()
	return 0, s.ctx.Err()
}

// stall starts calls whose bodies stop after these bytes, and returns once each has
// stopped or ended. It counts those that were told to retry later.
func stall(ctx context.Context, l *line, calls int, body []byte) (retries *atomic.Int32) {
	retries = new(atomic.Int32)
	var started sync.WaitGroup
	for range calls {
		started.Add(1)
		reached := sync.OnceFunc(started.Done)
		go func() {
			defer reached()
			got, _ := l.post(ctx, rpc.ClearingServiceSubmitProcedure, io.MultiReader(bytes.NewReader(body), stalling{ctx, reached}))
			if strings.Contains(got, string(protocol.RetryLater)) {
				retries.Add(1)
			}
		}()
	}
	started.Wait()
	return retries
}

// deaf makes calls on a connection that has no room for any answer's body.
func deaf(ctx context.Context, t *testing.T, c *cluster, procedure string, calls uint32, body []byte) {
	info := c.net.Node(authority)
	settings := tlspin.Client(info.LinkKey)
	settings.NextProtos = []string{"h2"}
	conn, err := tls.Dial("tcp", info.APIAddress, settings)
	check(t, err)
	context.AfterFunc(ctx, func() { conn.Close() })

	var frames, headers bytes.Buffer
	for _, field := range [][2]string{
		{":method", "POST"}, {":scheme", "https"}, {":authority", info.APIAddress},
		{":path", procedure}, {"content-type", binary.contentType},
	} {
		check(t, hpack.NewEncoder(&headers).WriteField(hpack.HeaderField{Name: field[0], Value: field[1], Sensitive: true}))
	}
	framer := http2.NewFramer(&frames, conn)
	frames.WriteString(http2.ClientPreface)
	check(t, framer.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize}))
	for stream := uint32(1); stream < 2*calls; stream += 2 {
		check(t, framer.WriteHeaders(http2.HeadersFrameParam{StreamID: stream, BlockFragment: headers.Bytes(), EndHeaders: true}))
		check(t, framer.WriteData(stream, true, body))
	}
	go frames.WriteTo(conn)
	for answered := map[uint32]bool{}; len(answered) < int(calls); {
		frame, err := framer.ReadFrame()
		if check(t, err); frame.Header().Type == http2.FrameHeaders || frame.Header().Type == http2.FrameRSTStream {
			answered[frame.Header().StreamID] = true
		}
	}
	go io.Copy(io.Discard, conn)
}

func TestANodeUnderSiegeStillServes(t *testing.T) {
	t.Parallel()
	c := start(t)
	regular := c.dial(t, authority, binary)
	authToken := binary.encode(&pb.SubmitRequest{Pass: c.authToken(mallory, protocol.Council)})
	long := binary.encode(&pb.SubmitRequest{Obligations: []*pb.Obligation{{Isin: strings.Repeat("x", api.MaxRequestBytes-200)}}})
	emptyRows := bytes.Repeat([]byte{0x12, 0}, api.MaxRequestBytes/2-100)

	for i, attack := range []struct {
		name string
		do   func(ctx context.Context, t *testing.T)
	}{
		{"nothing", func(context.Context, *testing.T) {}},
		{"rows that grow when they are decoded", func(ctx context.Context, t *testing.T) {
			l := c.dial(t, authority, binary)
			var calls sync.WaitGroup
			for _, body := range slices.Repeat([][]byte{emptyRows, slices.Concat(authToken, emptyRows)}, 3) {
				calls.Go(func() {
					if got, err := l.post(ctx, rpc.ClearingServiceSubmitProcedure, bytes.NewReader(body)); !strings.Contains(got, string(protocol.TooLarge)) {
						t.Errorf("got %q and %v", got, err)
					}
				})
			}
			calls.Wait()
		}},
		{"an unauthenticated client's long bodies that never end", func(ctx context.Context, t *testing.T) {
			stall(ctx, c.dial(t, authority, binary), 200, long[:len(long)-1])
		}},
		{"a member's long bodies that never end", func(ctx context.Context, t *testing.T) {
			retries := stall(ctx, c.dial(t, authority, binary), 200, slices.Concat(authToken, long[:len(long)-1]))
			for retries.Load() < 190 && pause(ctx, 10*time.Millisecond) {
			}
			if retries.Load() < 190 {
				t.Errorf("only %d of 200 were told to retry later", retries.Load())
			}
		}},
		{"calls with no body", func(ctx context.Context, t *testing.T) {
			for range 50 {
				l := c.dial(t, authority, binary)
				must(l.GetInfo(ctx, &pb.GetInfoRequest{})) // The rest then share its connection.
				stall(ctx, l, 1000, nil)
			}
		}},
		{"answers that are never read", func(ctx context.Context, t *testing.T) {
			for range 40 {
				deaf(ctx, t, c, rpc.ClearingServiceGetStatusProcedure, 1000, binary.encode(&pb.GetStatusRequest{Pass: c.authToken(mallory, protocol.Council), Identities: []*pb.Identity{{}}}))
			}
		}},
		{"idle connections", func(ctx context.Context, t *testing.T) {
			info := c.net.Node(authority)
			for i := range 9000 {
				raw, err := new(net.Dialer).DialContext(ctx, "tcp", info.APIAddress)
				check(t, err)
				secure := tls.Client(raw, tlspin.Client(info.LinkKey))
				if i%100 == 0 {
					check(t, secure.HandshakeContext(ctx)) // This keeps the dials behind the node's accepts.
				}
				context.AfterFunc(ctx, func() { raw.Close() })
				go func() {
					_, _ = io.Copy(io.Discard, raw) // until the node closes it
					raw.Close()
				}()
			}
		}},
	} {
		t.Run(attack.name, func(t *testing.T) {
			ctx, stop := context.WithTimeout(t.Context(), 3*time.Minute)
			defer stop()
			attack.do(ctx, t)
			began := time.Now()
			for who, l := range map[string]*line{"connected before": regular, "a newcomer": c.dial(t, authority, binary)} {
				trade := c.signTrade(c.trade(ada, bob, who+string(rune('0'+i))), ada, bob)
				response, err := l.Submit(ctx, &pb.SubmitRequest{Pass: c.authToken(ada, protocol.Council), Obligations: []*pb.Obligation{api.FromObligation(&trade)}})
				if err != nil || response.Answers[0].Refusal != nil {
					t.Errorf("Ada, %s, gets %v and %v", who, response, err)
				}
			}
			peak := c.Usage(authority).PeakRSS
			if t.Logf("two calls took %v, and the node's peak is %d MB", time.Since(began), peak>>20); peak > memoryLimit {
				t.Errorf("the node has grown to %d MB", peak>>20)
			}
		})
	}
}

// While a ledger is down, every reservation on it stays open. A member who hangs up on
// each call must not be able to pile them up until nobody else can make one.
func TestHangingUpFreesNoQuota(t *testing.T) {
	t.Parallel()
	c, ctx := start(t), t.Context()
	for i := range protocol.Replicas {
		check(t, c.Kill(protocol.ReserveLedger.Node(i)))
	}
	l, authToken := c.dial(t, authority, binary), c.authToken(mallory, protocol.Council)
	call := func(number int) error {
		request := &pb.ReserveRequest{Pass: authToken}
		for i := range api.MaxRequests {
			request.Requests = append(request.Requests, api.FromRequest(c.signRequest(margin(mallory, trudy, number*api.MaxRequests+i), mallory)))
		}
		waiting, hangUp := context.WithCancel(ctx)
		defer hangUp()
		go func() {
			for pause(waiting, 20*time.Millisecond) {
				got, _ := l.GetReservation(waiting, &pb.GetReservationRequest{Pass: authToken, Member: mallory, Id: request.Requests[0].Id})
				if got.GetState() == pb.GetReservationResponse_STATE_LOCKING {
					hangUp()
				}
			}
		}()
		_, err := l.Reserve(waiting, request)
		return err
	}
	calls := 0
	for ; api.ReasonOf(call(calls)) != protocol.RetryLater; calls++ {
		if calls == 4 {
			t.Fatalf("Mallory has %d requests open, and can go on", (calls+1)*api.MaxRequests)
		}
	}

	onBonds := margin(ada, bob, "bonds")
	onBonds.Asset = bond
	response, err := l.Reserve(ctx, &pb.ReserveRequest{Pass: c.authToken(ada, protocol.Council), Requests: []*pb.ReservationRequest{api.FromRequest(c.signRequest(onBonds, ada))}})
	check(t, err)
	refusedRow(t, "Ada's reservation on the other ledger", response.Results[0].Refusal, protocol.OK)

	for i := range protocol.Replicas {
		check(t, c.StartNode(protocol.ReserveLedger.Node(i)))
	}
	// The room comes back with the ledger.
	for err = call(0); api.ReasonOf(err) == protocol.RetryLater; err = call(0) {
		pause(ctx, 100*time.Millisecond)
	}
	c.holds(t, mallory, uint64(opening-calls*api.MaxRequests), uint64(calls*api.MaxRequests), opening)
}

// Each call is as large as a call may be, and cheap to make and to answer, since all its rows are empty.
func TestAnswersThatAreNeverReadKeepNobodyElseOut(t *testing.T) {
	t.Parallel()
	league := strings.Split("abcde", "")
	c := start(t, league...)
	emptyRows := bytes.Repeat([]byte{0x12, 0}, api.MaxRows)
	for _, member := range league {
		body := slices.Concat(binary.encode(&pb.SubmitRequest{Pass: c.authToken(member, protocol.Council)}), emptyRows)
		for range 5 {
			deaf(t.Context(), t, c, rpc.ClearingServiceSubmitProcedure, 1, body)
		}
	}
	trade := c.signTrade(c.trade(ada, bob, "beside"), ada, bob)
	request := &pb.SubmitRequest{Pass: c.authToken(ada, protocol.Council), Obligations: []*pb.Obligation{api.FromObligation(&trade)}}
	response, err := c.dial(t, authority, binary).Submit(t.Context(), request)
	check(t, err)
	refusedRow(t, "Ada's obligation", response.Answers[0].Refusal, protocol.OK)
}

// A league leaves as many responses unread as a node will keep, each shorter than Ada's. So she has the most as soon as hers is made.
func TestALeaguesUnreadAnswersCannotPushOutALongerOne(t *testing.T) {
	t.Parallel()
	league := leagueOf(32)
	c := start(t, league...)
	submit := func(member string, rows int) *pb.SubmitRequest {
		return &pb.SubmitRequest{Pass: c.authToken(member, protocol.Council), Obligations: slices.Repeat([]*pb.Obligation{{}}, rows)}
	}
	reserve := func(member string, rows int) *pb.ReserveRequest {
		return &pb.ReserveRequest{Pass: c.authToken(member, protocol.Council), Requests: slices.Repeat([]*pb.ReservationRequest{{}}, rows)}
	}
	for _, member := range league {
		deaf(t.Context(), t, c, rpc.ClearingServiceSubmitProcedure, 1, binary.encode(submit(member, api.MaxRows-1)))
		deaf(t.Context(), t, c, rpc.ClearingServiceReserveProcedure, 1, binary.encode(reserve(member, api.MaxRequests-1)))
	}
	l := c.dial(t, authority, binary)
	if _, err := l.Submit(t.Context(), submit(ada, api.MaxRows)); err != nil {
		t.Errorf("Ada's full call to Submit ended with %v", err)
	}
	if _, err := l.Reserve(t.Context(), reserve(ada, api.MaxRequests)); err != nil {
		t.Errorf("Ada's full call to Reserve ended with %v", err)
	}
}

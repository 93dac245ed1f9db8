//go:build long

package hostile

import (
	"bytes"
	"context"
	"errors"
	"flag"
	"fmt"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"korvane.example/korvane/api"
	pb "korvane.example/korvane/api/korvane/v1"
	rpc "korvane.example/korvane/api/korvane/v1/korvanev1connect"
	"korvane.example/korvane/client"
	"korvane.example/korvane/internal/lab/generate"
	"korvane.example/korvane/internal/lab/localnet"
	"korvane.example/korvane/internal/lab/replay"
	"korvane.example/korvane/protocol"
	"korvane.example/korvane/test/harness"
)

var floodCycles = flag.Int("flood-cycles", 4, "how many cycles of a second each flood lasts")

// A flood is one member's calls, to every node of some groups.
type flood struct {
	name      string
	procedure string
	groups    []protocol.Group
	// request makes the call with this number. Calls are sent again once fresh ones are used up.
	request func(c *cluster, number int) proto.Message
	fresh   int
	// small says that calls may be answered so fast that none has to be turned away.
	small bool
}

var atCouncil = []protocol.Group{protocol.Council}

// trades offset each other, so that they settle without funds and leave the workload's cycles as they were.
func trades(spoil bool) func(*cluster, int) proto.Message {
	return func(c *cluster, number int) proto.Message {
		request := &pb.SubmitRequest{}
		for i := range api.MaxRows {
			buyer, seller := []string{mallory, trudy}[i%2], []string{trudy, mallory}[i%2]
			o := c.signTrade(c.trade(buyer, seller, number*api.MaxRows+i), buyer, seller)
			if spoil {
				o.Cash++
			}
			request.Obligations = append(request.Obligations, api.FromObligation(&o))
		}
		return request
	}
}

var floods = []flood{
	{"good rows", rpc.ClearingServiceSubmitProcedure, atCouncil, trades(false), 1 << 20, false},
	{"bad signatures", rpc.ClearingServiceSubmitProcedure, atCouncil, trades(true), 1, false},
	{"retries", rpc.ClearingServiceSubmitProcedure, atCouncil, trades(false), 1, false},
	{"reads", rpc.ClearingServiceGetStatusProcedure, atCouncil, func(c *cluster, _ int) proto.Message {
		request := &pb.GetStatusRequest{}
		for i := range api.MaxRows {
			request.Identities = append(request.Identities, api.FromIdentity(c.trade(mallory, trudy, i).Identity))
		}
		return request
	}, 1, false},
	{"reads of a cycle", rpc.ClearingServiceGetCycleProcedure, atCouncil, func(c *cluster, _ int) proto.Message {
		return &pb.GetCycleRequest{Cycle: max(1, c.net.Due(time.Now()))}
	}, 1, true},
	{"reservations", rpc.ClearingServiceReserveProcedure, atCouncil, func(c *cluster, number int) proto.Message {
		request := &pb.ReserveRequest{}
		for i := range api.MaxRequests {
			request.Requests = append(request.Requests, api.FromRequest(c.signRequest(margin(mallory, trudy, number*api.MaxRequests+i), mallory)))
		}
		return request
	}, 1 << 20, false},
	{"transfers", rpc.LedgerServicePlaceOrdersProcedure, []protocol.Group{protocol.ReserveLedger}, func(c *cluster, number int) proto.Message {
		request := &pb.PlaceOrdersRequest{}
		for i := range api.MaxRequests {
			request.Orders = append(request.Orders, api.FromTransaction(c.signTransaction(transfer(mallory, trudy, number*api.MaxRequests+i), mallory)))
		}
		return request
	}, 1 << 20, false},
}

// run keeps many calls under way at each node until ctx ends, and counts their answers.
func (f flood) run(ctx context.Context, t *testing.T, c *cluster, taken, retries *atomic.Int64) {
	// A refused call waits only long enough that the test's own process leaves the nodes some cores.
	const callsPerNode = 24
	rest := 3 * time.Second / time.Duration(runtime.GOMAXPROCS(0))
	var numbers atomic.Int64
	var made sync.Map
	next := func(g protocol.Group) []byte {
		number := int(numbers.Add(1)) % f.fresh
		build := sync.OnceValue(func() []byte { return binary.encode(f.request(c, number)) })
		if f.fresh == 1 {
			first, _ := made.LoadOrStore(g, build)
			build = first.(func() []byte)
		}
		return build()
	}
	signing := make(chan struct{}, max(1, runtime.GOMAXPROCS(0)/8))
	var callers sync.WaitGroup
	for _, id := range localnet.All() {
		if !slices.Contains(f.groups, id.Group()) {
			continue
		}
		l := c.dial(t, id, binary)
		must(l.GetInfo(t.Context(), &pb.GetInfoRequest{}))
		authToken := binary.encode(&pb.SubmitRequest{Pass: c.authTokenFor(mallory, id)}) // Every kind of request begins so.
		var body atomic.Pointer[[]byte]
		for range callsPerNode {
			callers.Go(func() {
				for ctx.Err() == nil {
					// Fresh rows are signed as fast as a few cores can. Callers that cannot have any repeat the last.
					select {
					case signing <- struct{}{}:
						body.Store(new(slices.Concat(authToken, next(id.Group()))))
						<-signing
					default:
					}
					if body.Load() == nil {
						pause(ctx, rest)
						continue
					}
					switch got, _ := l.post(ctx, f.procedure, bytes.NewReader(*body.Load())); {
					case strings.HasPrefix(got, "200 "):
						taken.Add(1)
					case strings.Contains(got, string(protocol.RetryLater)+": "+protocol.RetryLater.Advice()):
						retries.Add(1)
						pause(ctx, rest)
					case ctx.Err() == nil:
						t.Errorf("the flood gets %.200q from %s", got, id)
						return
					}
				}
			})
		}
	}
	callers.Wait()
}

// A probe is an honest member, outside the workload, who asks one node once. It gets an
// answer to every call, and notes how long the slowest took.
func (c *cluster) probe(ctx context.Context, t *testing.T) (slowest time.Duration, err error) {
	council, ledger := c.dial(t, authority, binary), c.dial(t, cashier, binary)
	authToken, ledgerAuthToken := c.authToken(ada, protocol.Council), c.authToken(ada, protocol.ReserveLedger)
	for i := 0; pause(ctx, 50*time.Millisecond); i++ {
		there, back := c.signTrade(c.trade(ada, bob, i), ada, bob), c.signTrade(c.trade(bob, ada, i), bob, ada)
		began, ctx := time.Now(), t.Context()
		switch i % 4 {
		case 0:
			_, err = council.Submit(ctx, &pb.SubmitRequest{Pass: authToken, Obligations: []*pb.Obligation{api.FromObligation(&there), api.FromObligation(&back)}})
		case 1:
			_, err = council.GetStatus(ctx, &pb.GetStatusRequest{Pass: authToken, Identities: []*pb.Identity{api.FromIdentity(there.Identity)}})
		case 2:
			_, err = council.Reserve(ctx, &pb.ReserveRequest{Pass: authToken, Requests: []*pb.ReservationRequest{api.FromRequest(c.signRequest(margin(ada, bob, i), ada))}})
		default:
			_, err = ledger.PlaceOrders(ctx, &pb.PlaceOrdersRequest{Pass: ledgerAuthToken, Orders: []*pb.Order{api.FromTransaction(c.signTransaction(transfer(ada, bob, i), ada))}})
		}
		if slowest = max(slowest, time.Since(began)); err != nil {
			return slowest, fmt.Errorf("Ada's call %d: %w", i, err)
		}
	}
	return slowest, nil
}

// The flood goes on until the workload's cycles are final, so if it could starve their
// members or hold up a cut-off, the test would never end.
func TestAFloodStarvesNobody(t *testing.T) {
	t.Parallel()
	if testing.Short() {
		t.Skip("it runs clusters")
	}
	for _, f := range floods {
		t.Run(f.name, func(t *testing.T) {
			t.Parallel()
			var o harness.Options
			o.Adjust = func(g *protocol.Genesis, _ *localnet.Options) {
				for _, name := range []string{ada, bob, mallory, trudy} {
					g.Members = append(g.Members, protocol.MemberInfo{Name: name})
				}
			}
			var taken, retries atomic.Int64
			var slowest, latestCut time.Duration
			o.During = func(ctx context.Context, s *replay.Stage) (err error) {
				c := join(s.Local)
				defer c.sdk.Close()
				flooding, stop := context.WithCancel(ctx)
				var probed error
				var all sync.WaitGroup
				all.Go(func() { f.run(flooding, t, c, &taken, &retries) })
				all.Go(func() { slowest, probed = c.probe(flooding, t) })
				all.Go(func() { latestCut = watchCuts(flooding, c.sdk, s) })
				for n := 1; err == nil && (n <= *floodCycles || taken.Load() == 0 || retries.Load() == 0 && !f.small); n++ {
					_, _, err = s.AwaitCycle(ctx, n)
				}
				stop()
				all.Wait()
				return errors.Join(err, probed)
			}
			run := harness.Play(t, harness.Workload(t, generate.Margin, func(o *generate.Options) { o.Cycles = *floodCycles }), o)
			t.Logf("%d calls taken, %d told to retry; latest cut %v, slowest probe %v; finality %+v, acknowledgement %+v, reservation %+v; peak %d MB",
				taken.Load(), retries.Load(), latestCut.Round(time.Millisecond), slowest.Round(time.Millisecond),
				run.Finality, run.Acknowledgement, run.Reservation, run.Processes[authority].PeakBytes>>20)
		})
	}
}

// watchCuts returns the longest that it took, after a cut-off, for one authority to report the cut.
func watchCuts(ctx context.Context, sdk *client.Client, s *replay.Stage) (latest time.Duration) {
	for next := s.CyclesBefore + 1; pause(ctx, max(time.Until(s.Network.Cutoff(next)), 5*time.Millisecond)); {
		if info, err := sdk.UnconfirmedInfo(ctx, authority); err == nil && info.ClosedCycle >= next {
			latest, next = max(latest, time.Since(s.Network.Cutoff(next))), next+1
		}
	}
	return latest
}

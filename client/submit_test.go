package client

import (
	"context"
	"errors"
	"fmt"
	"math"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"korvane.example/korvane/api"
	pb "korvane.example/korvane/api/korvane/v1"
	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/protocol"
)

const council = protocol.Council

var everyone = upTo(protocol.Authorities)

func forging(change func(*pb.Answer)) vice {
	return byzantine(func(m *pb.SubmitResponse) { change(m.Answers[0]) })
}

func TestSubmitOutlastsTwoFaultyAuthorities(t *testing.T) {
	t.Parallel()
	for name, v := range map[string]vice{
		"honest":                 nil,
		"silent":                 silent,
		"slow":                   slow(400 * time.Millisecond),
		"busy":                   refusing(protocol.RetryLater),
		"catching up":            refusing(protocol.NotReady),
		"refuses the auth token": refusing(protocol.BadPass),
		"refuses a row":          forging(func(a *pb.Answer) { a.Attestation, a.Refusal = nil, api.Refusal(protocol.BadSignature, "") }),
		"defers a row":           forging(func(a *pb.Answer) { a.Attestation, a.Refusal = nil, api.Refusal(protocol.RetryLater, "") }),
		"forges a conflict":      forging(func(a *pb.Answer) { a.Refusal = api.Refusal(protocol.Conflict, "") }),
		"gives no proof":         forging(func(a *pb.Answer) { a.Attestation = nil }),
		"wrong cycle":            forging(func(a *pb.Answer) { a.Cycle++ }),
		"wild attestation":       forging(func(a *pb.Answer) { a.Attestation = proto.Uint32(math.MaxUint32) }),
		"wild index":             forging(func(a *pb.Answer) { a.Index = math.MaxUint32 }),
		"ragged path":            forging(func(a *pb.Answer) { a.Path = append(a.Path, 1) }),
		"too few rows":           byzantine(func(m *pb.SubmitResponse) { m.Answers = m.Answers[1:] }),
		"too many rows":          byzantine(func(m *pb.SubmitResponse) { m.Answers = append(m.Answers, m.Answers...) }),
		"countless rows":         byzantine(func(m *pb.SubmitResponse) { m.Answers = make([]*pb.Answer, 100_000) }),
		"enormous":               byzantine(func(m *pb.SubmitResponse) { m.Attestations = append(m.Attestations, make([]byte, 9<<20)) }),
		"no attestation":         byzantine(func(m *pb.SubmitResponse) { m.Attestations = nil }),
		"four signatures": byzantine(func(m *pb.SubmitResponse) {
			for i, b := range m.Attestations {
				a, _ := wire.Parse(b, protocol.ReadAttestation)
				a.Shares = a.Shares[:4]
				m.Attestations[i] = a.Append(nil)
			}
		}),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t)
			w.give(v, council, 2, 3)
			rows := []protocol.Obligation{w.obligation("good"), w.obligation("conflict"), w.obligation("empty")}
			rows[2].Quantity = 0
			want := []protocol.Answer{{Cycle: 3}, {Reason: protocol.Conflict, Differs: protocol.TermCash}, {Reason: protocol.BadAmount}}
			w.eachTurn(council, func() {
				answers, err := w.alice.Submit(w.ctx, rows...)
				w.must(err)
				for i, a := range answers {
					if !a.Answered || a.Answer != want[i] || a.Saved() != (i == 0) {
						t.Fatalf("row %d: %+v", i, a)
					}
				}
				w.must(w.Network().VerifyAnswer(&rows[0], answers[0].Answer, answers[0].Proof))
			})
		})
	}
}

// patient rules out hedging, for tests that count calls or must not lean on it.
func (w *world) patient() {
	for _, p := range []*pace{&w.submitPace, &w.readPace} {
		p.mean.Store(int64(time.Hour))
	}
}

func (w *world) rowsSent() (rows int64) {
	for _, f := range w.fakes {
		rows += f.rows.Load()
	}
	return rows
}

func TestOnlyRefusedRowsGoToOthers(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	w.patient()
	rows := []protocol.Obligation{w.obligation("a"), w.obligation("b"), w.obligation("c")}
	rows[1].Quantity = 0
	_, err := w.alice.Submit(w.ctx, rows...)
	if w.must(err); w.rowsSent() != 3+1+1 {
		t.Errorf("%d rows were sent", w.rowsSent())
	}
}

func TestSubmitSplitsAndRefusesWhatCannotTravel(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	rows := make([]protocol.Obligation, 2*api.MaxRows+10)
	template := w.obligation("")
	for i := range rows {
		rows[i] = template
		rows[i].TradeID = fmt.Sprint(i)
	}
	rows[1].TradeID, rows[2].Buyer, rows[3].ISIN = "\xff", strings.Repeat("x", 5<<20), "\xc0"
	want := map[int]protocol.Reason{1: protocol.BadID, 2: protocol.UnknownMember, 3: protocol.BadISIN}
	answers, err := w.alice.Submit(w.ctx, rows...)
	w.must(err)
	for i, a := range answers {
		if !a.Answered || a.Reason != want[i] {
			t.Fatalf("row %d: %+v", i, a)
		}
	}
	if answers, err := w.alice.Submit(w.ctx); len(answers) != 0 || err != nil {
		t.Errorf("no rows: %v, %v", answers, err)
	}
}

func TestCallsAreSpreadAndAvoidBadNodes(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	w.give(forging(func(a *pb.Answer) { a.Cycle++ }), council, 0)
	w.give(silent, council, 1)
	o, start := w.obligation("a"), time.Now()
	for range 70 {
		_, err := w.alice.Submit(w.ctx, o)
		w.must(err)
	}
	// A fair share would be ten. The silent one also gets probes.
	most := []int64{3 + int64(time.Since(start)/disgrace), 3 + int64(time.Since(start)/probeInterval)}
	for i, f := range w.fakes[:protocol.Authorities] {
		if calls := f.calls.Load(); i < 2 && calls > most[i] || i >= 2 && calls == 0 {
			t.Errorf("%s had %d calls", f.id, calls)
		}
	}

	w.give(nil, council, 1)
	for w.seat(1).standing(time.Now(), false) != healthy {
		_, err := w.alice.Submit(w.ctx, o)
		w.must(err)
		time.Sleep(10 * time.Millisecond)
	}
}

func TestHedgingLeavesTheFirstCallRunning(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	var calls atomic.Int64
	hedged := make(chan struct{})
	w.give(func(ctx context.Context, m proto.Message) error {
		switch calls.Add(1) {
		case 1:
			<-hedged
			return ctx.Err()
		case 2:
			close(hedged)
		}
		return silent(ctx, m)
	}, council, everyone...)
	_, err := w.alice.Submit(w.ctx, w.obligation("a"))
	w.must(err)
}

func TestDeadNodesAreReplacedWithoutHedging(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	w.patient()
	for _, f := range w.fakes[:6] {
		f.server.Close()
	}
	w.eachTurn(council, func() {
		p := poll[bool]{client: w.Client, group: council, pace: &w.readPace, rows: 1, need: 1, same: equal[bool],
			ask: func(ctx context.Context, n *node, _ []int) ([]ballot[bool], error) {
				_, err := w.UnconfirmedInfo(ctx, n.id)
				return []ballot[bool]{{need: 1}}, err
			}}
		_, err := p.run(w.ctx)
		if w.must(err); p.hedges != 0 {
			t.Errorf("it waited for %d hedges", p.hedges)
		}
	})
}

func TestBusyGroupIsAskedSparingly(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	w.give(refusing(protocol.RetryLater), council, everyone...)
	o := w.obligation("a")
	if _, err := w.alice.Submit(w.briefly(), o); !errors.Is(err, context.DeadlineExceeded) || w.rowsSent() > 12 {
		t.Errorf("%d calls, and then %v", w.rowsSent(), err)
	}
	time.AfterFunc(100*time.Millisecond, func() { w.give(nil, council, 5) })
	_, err := w.alice.Submit(w.ctx, o)
	w.must(err)
}

func TestErrorSaysWhetherAnythingMayBeSaved(t *testing.T) {
	t.Parallel()
	check := func(w *world, ctx context.Context, cause error, maybe bool) {
		t.Helper()
		answers, err := w.alice.Submit(ctx, w.obligation("a"))
		if e, ok := errors.AsType[*UnansweredError](err); !ok || e.MaybeSaved != maybe || !errors.Is(err, cause) || answers[0].Answered {
			t.Errorf("%+v, %v", answers, err)
		}
	}
	w := newWorld(t)
	ctx, cancel := context.WithCancel(w.ctx)
	w.give(func(context.Context, proto.Message) error { cancel(); return errors.New("lost") }, council, everyone...)
	check(w, ctx, context.Canceled, true)

	// Each address leads to a node with another key, which must be told nothing.
	g := w.Network().Genesis
	g.Authorities = append([]protocol.NodeInfo(nil), g.Authorities...)
	for i := range g.Authorities {
		g.Authorities[i].APIAddress = g.TitleNet.Replicas[0].APIAddress
	}
	misled, err := protocol.NewNetwork(g)
	w.must(err)
	w.alice = New(misled).As("alice", key("alice"))
	check(w, w.briefly(), context.DeadlineExceeded, false)
	w.alice = New(misled, FailFast()).As("alice", key("alice"))
	check(w, w.ctx, ErrUnreachable, false)
}

func TestWholeCallIsRefusedOnlyByThree(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	_, err := w.As("alice", key("mallory")).Submit(w.ctx, w.obligation("a"))
	if e, ok := errors.AsType[*UnansweredError](err); !ok || !e.MaybeSaved || e.Refusal != protocol.BadPass || w.rowsSent() < 3 {
		t.Errorf("after %d calls: %v", w.rowsSent(), err)
	}
}

// A node refuses an auth token that expires too far ahead, so one that was signed by the wrong clock must not be kept.
func TestAHandleWorksAgainOnceItsClockIsSetBack(t *testing.T) {
	w := newWorld(t)
	w.clockOffset = 24 * time.Hour
	for _, n := range w.seats(protocol.Council) {
		_, err := w.alice.authToken(n)
		w.must(err)
	}
	w.clockOffset = 0
	_, err := w.alice.Submit(w.ctx, w.obligation("1"))
	w.must(err)
}

type brokenSigner struct{}

var errBroken = errors.New("the module is unplugged")

func (brokenSigner) Public() (k [32]byte)            { return k }
func (brokenSigner) Sign([32]byte) ([64]byte, error) { return [64]byte{}, errBroken }

func TestSignerErrorsEndACall(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	o := w.obligation("a")
	if _, err := w.As("alice", brokenSigner{}).Submit(w.ctx, o); !errors.Is(err, errBroken) {
		t.Error(err)
	}
	if w.As("carol", key("carol")).SignObligation(&o) == nil {
		t.Error("a stranger signed")
	}
}

// BenchmarkSubmit includes the node's cost of decoding and encoding, but not of answering.
func BenchmarkSubmit(b *testing.B) {
	for _, size := range []int{1, 64, 4096} {
		b.Run(fmt.Sprint(size), func(b *testing.B) {
			w := newWorld(b)
			rows, request := make([]protocol.Obligation, size), &pb.SubmitRequest{}
			for i := range rows {
				rows[i] = w.obligation(fmt.Sprint(i))
				request.Obligations = append(request.Obligations, api.FromObligation(&rows[i]))
			}
			response := w.fakes[0].answer(request)
			for _, f := range w.fakes {
				f.submit = func(*pb.SubmitRequest) *pb.SubmitResponse { return response }
			}
			for b.Loop() {
				_, err := w.alice.Submit(w.ctx, rows...)
				w.must(err)
			}
			b.ReportMetric(float64(b.N*size)/b.Elapsed().Seconds(), "rows/s")
		})
	}
}

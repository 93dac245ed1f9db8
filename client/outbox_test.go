package client

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"korvane.example/korvane/api"
	pb "korvane.example/korvane/api/korvane/v1"
	"korvane.example/korvane/protocol"
)

// fillWindow makes Alice's next rows wait in her outbox, as they would behind calls that are under way, until open is called.
func (w *world) fillWindow() (waitFor func(rows int), open func()) {
	o := &w.alice.outbox
	l := &lane{window: window{size: firstWindow, rows: firstWindow, calls: 1}}
	o.lanes = []*lane{l}
	waitFor = func(rows int) {
		for waiting, _ := o.backlog(); int(waiting) != rows; waiting, _ = o.backlog() {
			w.must(w.ctx.Err())
			time.Sleep(time.Millisecond)
		}
	}
	open = func() {
		o.mu.Lock()
		defer o.mu.Unlock()
		l.window.ended(firstWindow)
		w.alice.pump(l)
	}
	return waitFor, open
}

func (w *world) answerWith(submit func(*fake, *pb.SubmitRequest) *pb.SubmitResponse) {
	for _, f := range w.fakes {
		f.submit = func(r *pb.SubmitRequest) *pb.SubmitResponse { return submit(f, r) }
	}
}

func TestSmallSubmissionsShareACallInTheOrderInWhichTheyWereMade(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	const rows = 40
	w.answerWith(func(f *fake, r *pb.SubmitRequest) *pb.SubmitResponse {
		for i, o := range r.Obligations {
			if len(r.Obligations) != rows || o.TradeId != fmt.Sprint(i) {
				t.Errorf("row %d of a call of %d is trade %s", i, len(r.Obligations), o.TradeId)
			}
		}
		return f.answer(r)
	})
	waitFor, open := w.fillWindow()
	var calls sync.WaitGroup
	for i := range rows {
		o := w.obligation(fmt.Sprint(i))
		calls.Go(func() {
			answers, err := w.alice.Submit(w.ctx, o)
			if err != nil || w.Network().VerifyAnswer(&o, answers[0].Answer, answers[0].Proof) != nil {
				t.Errorf("trade %d gets %+v and %v", i, answers, err)
			}
		})
		waitFor(i + 1)
	}
	open()
	calls.Wait()
}

func TestRowsThatAreWithdrawnBeforeTheirTurnAreNeverSent(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	waitFor, open := w.fillWindow()
	ctx, cancel := context.WithCancel(w.ctx)
	go func() {
		waitFor(1)
		cancel()
	}()
	_, err := w.alice.Submit(ctx, w.obligation("withdrawn"))
	if e, ok := errors.AsType[*UnansweredError](err); !ok || e.MaybeSaved || !errors.Is(err, context.Canceled) {
		t.Errorf("got %v", err)
	}
	w.answerWith(func(f *fake, r *pb.SubmitRequest) *pb.SubmitResponse {
		if len(r.Obligations) != 1 || r.Obligations[0].TradeId != "next" {
			t.Errorf("a call has %v", r.Obligations)
		}
		return f.answer(r)
	})
	open()
	_, err = w.alice.Submit(w.ctx, w.obligation("next"))
	w.must(err)
}

// A counterparty at its obligation limit can keep a row waiting for a whole cycle.
func TestARowThatIsPutOffHoldsUpNeitherItsCallNorTheWindow(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	w.answerWith(func(f *fake, r *pb.SubmitRequest) *pb.SubmitResponse {
		response := f.answer(r)
		for i, o := range r.Obligations {
			if o.TradeId == "limited" {
				response.Answers[i] = &pb.Answer{Refusal: api.Refusal(protocol.ObligationLimit, "")}
			}
		}
		return response
	})
	waitFor, open := w.fillWindow()
	limited, giveUp := context.WithCancel(w.ctx)
	var stuck sync.WaitGroup
	stuck.Go(func() {
		_, err := w.alice.Submit(limited, w.obligation("limited"))
		if e, ok := errors.AsType[*UnansweredError](err); !ok || !e.MaybeSaved || e.Last == nil {
			t.Errorf("the row that was put off gets %v", err)
		}
	})
	waitFor(1)
	go func() {
		waitFor(2)
		open()
	}()
	answers, err := w.alice.Submit(w.ctx, w.obligation("beside it"))
	w.must(err)
	w.alice.outbox.mu.Lock()
	if got := w.alice.outbox.lanes[0].window; !answers[0].Saved() || got.calls > 0 || got.rows > 0 {
		t.Errorf("the other row gets %+v, and the window is %+v", answers, got)
	}
	w.alice.outbox.mu.Unlock()
	waitFor(1) // The backlog still has the row that is put off.
	giveUp()
	stuck.Wait()
}

func TestAnAuthorityIsLeftAloneForAsLongAsItAsksWithinReason(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	w.patient()
	var calls atomic.Int64
	w.give(func(context.Context, proto.Message) error {
		if calls.Add(1) <= protocol.Authorities {
			return api.RetryLater(time.Hour)
		}
		return nil
	}, council, everyone...)
	began := time.Now()
	_, err := w.alice.Submit(w.ctx, w.obligation("a"))
	if w.must(err); time.Since(began) < maxStayAway {
		t.Errorf("it came back after %v", time.Since(began))
	}
}

func TestOnlyTheFirstTriesAskForAPromptAnswer(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	var impatient atomic.Int64
	w.answerWith(func(f *fake, r *pb.SubmitRequest) *pb.SubmitResponse {
		if !r.OnlyIfPrompt {
			return f.answer(r)
		}
		impatient.Add(1)
		return &pb.SubmitResponse{Answers: []*pb.Answer{{Refusal: api.Refusal(protocol.RetryLater, "")}}}
	})
	_, err := w.alice.Submit(w.ctx, w.obligation("a"))
	if w.must(err); impatient.Load() > 2 {
		t.Errorf("%d calls asked for a prompt answer", impatient.Load())
	}
}

// round fills a window with calls, and answers each. Queued says how long a call waited at each authority.
func (w *window) round(queued func(authority int) time.Duration) {
	var calls []int
	for rows, _ := w.next(1<<30, 0, time.Time{}); rows > 0; rows, _ = w.next(1<<30, 0, time.Time{}) {
		w.sent(rows, time.Time{})
		calls = append(calls, rows)
	}
	for i, rows := range calls {
		w.answered(rows, queued(i%protocol.Authorities))
	}
	for _, rows := range calls {
		w.ended(rows)
	}
}

func TestTheWindowFollowsTheQueuesAndNotTwoByzantineAuthorities(t *testing.T) {
	w := window{size: firstWindow}
	for range 10 {
		w.round(func(int) time.Duration { return 3 * targetQueueing })
	}
	if w.size != minWindow {
		t.Errorf("after ten rounds of long queues the window has %.0f rows", w.size)
	}
	for range 20 {
		w.round(func(authority int) time.Duration {
			if authority < 2 {
				return time.Hour
			}
			return 0
		})
	}
	if w.size < maxWindow*9/10 {
		t.Errorf("with five authorities idle the window has grown only to %.0f rows", w.size)
	}
}

func TestATrickleOfRowsMakesFewCalls(t *testing.T) {
	const usual = 200 * time.Millisecond
	w, now := window{size: firstWindow}, time.Unix(1, 0)
	if rows, _ := w.next(1, usual, now); rows != 1 {
		t.Fatal("an idle member's row has to wait")
	}
	waiting := 0
	for range smallCall - 1 {
		waiting++
		if rows, _ := w.next(waiting, usual, now); rows > 0 {
			w.sent(rows, now)
			waiting -= rows
		}
		now = now.Add(10 * time.Millisecond)
	}
	if w.calls != smallCallsAtOnce {
		t.Errorf("%d calls are under way", w.calls)
	}
}

// One full call can be a small authority's whole window, whose stages then take turns.
func TestCallsAreSmallerForAsLongAsTheyQueue(t *testing.T) {
	w := window{size: firstWindow}
	for _, c := range []struct {
		queued time.Duration
		rows   int
	}{{queued: 0, rows: api.MaxRows}, {queued: targetQueueing / 2, rows: congestedCall}, {queued: 0, rows: api.MaxRows}} {
		for range 3 {
			w.round(func(int) time.Duration { return c.queued })
		}
		if got := w.fullCall(); got != c.rows {
			t.Errorf("while calls queue for %v, a full one has %d rows, want %d", c.queued, got, c.rows)
		}
	}
}

func TestAWindowOpensWhileNothingQueuesHoweverLittleIsSent(t *testing.T) {
	for queued, want := range map[time.Duration]float64{0: maxWindow, congestedFrom: firstWindow} {
		w := window{size: firstWindow}
		for range 2000 {
			w.sent(smallCall, time.Time{})
			w.answered(smallCall, queued)
			w.ended(smallCall)
		}
		if w.size != want {
			t.Errorf("after calls that queued for %v it has %.0f rows", queued, w.size)
		}
	}
}

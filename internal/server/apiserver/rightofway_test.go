package apiserver

import (
	"context"
	"fmt"
	"path"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	pb "korvane.example/korvane/api/korvane/v1"
	"korvane.example/korvane/api/korvane/v1/korvanev1connect"
	"korvane.example/korvane/internal/base/idle"
	"korvane.example/korvane/internal/lab/sim/cast"
	"korvane.example/korvane/protocol"
)

// running returns the scheduler of a process with four cores, and a cycle whose cut-off is 20 s away.
func running(t *testing.T) (_ *Scheduler, cycle uint64, cutoff time.Time) {
	s, net := newScheduler(nil, 4), cast.New().Net
	cycle, cutoff = 5, time.Now().Add(20*time.Second)
	keepCalling(t, 1, func(ctx context.Context, _ int) {
		s.rightOfWay.run(ctx, func() *protocol.Network { return net }, func() time.Time { return net.Cutoff(cycle).Add(time.Since(cutoff)) })
	})
	return s, cycle, cutoff
}

func TestNewsOfAnEarlierCycleUnsettlesNoLaterOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, began := new(rightOfWay), time.Now()
		r.settled(5)
		r.settled(4)
		r.yield(t.Context(), &yielding{cycle: 5, limit: began.Add(time.Second), over: make(chan struct{})})
		if waited := time.Since(began); waited > 0 {
			t.Errorf("floods gave way to a settled cycle for %v", waited)
		}
	})
}

func TestOperatorsAndIssuersAreNeverHeld(t *testing.T) {
	for caller, held := range map[string]bool{"mallory": true, protocol.Watcher: false, protocol.OperatorName(0): false, "": false} {
		synctest.Test(t, func(t *testing.T) {
			s, _, cutoff := running(t)
			for time.Now().Before(cutoff) {
				s.rightOfWay.floods.exceeded(caller, submitProcedure)
				time.Sleep(100 * time.Millisecond)
			}
			v := &visit{admissionFilter: &admissionFilter{scheduler: s}, procedure: submitProcedure}
			v.giveWay(t.Context(), caller)
			if (v.yielded > 0) != held {
				t.Errorf("a flood by %q waited for %v", caller, v.yielded)
			}
		})
	}
}

// A slowLog takes 10,000 rows a second, one call's after another.
type slowLog struct {
	turn           chan struct{}
	waiting, taken atomic.Int64
}

func (l *slowLog) take(ctx context.Context, rows int) {
	l.waiting.Add(int64(rows))
	l.turn <- struct{}{}
	idle.For(ctx, time.Duration(rows)*100*time.Microsecond)
	<-l.turn
	l.waiting.Add(-int64(rows))
	l.taken.Add(int64(rows))
}

// A write takes a member's rows through a log, and returns how long they waited for their turn.
type write func(ctx context.Context, member string, rows int) (time.Duration, error)

// eachWrite runs a test for each way into a log, on a fake clock.
func eachWrite(t *testing.T, test func(t *testing.T, send write, log *slowLog, cutoff time.Time)) {
	for procedure, room := range map[string]Room{
		submitProcedure: Obligations, korvanev1connect.ClearingServiceReserveProcedure: CashRequests, korvanev1connect.LedgerServicePlaceOrdersProcedure: Transactions,
	} {
		t.Run(path.Base(procedure), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s, _, cutoff := running(t)
				enter, log := entrance(s, room), &slowLog{turn: make(chan struct{}, 1)}
				test(t, func(ctx context.Context, member string, rows int) (time.Duration, error) {
					v, began := &visit{procedure: procedure, admissionFilter: &admissionFilter{scheduler: s}}, time.Now()
					v.giveWay(ctx, member)
					leave, err := enter(context.WithValue(ctx, visitKey{}, v), member, rows)
					waited := time.Since(began)
					if err == nil {
						log.take(ctx, rows)
						v.responseSent()
						leave()
					}
					return waited, err
				}, log, cutoff)
			})
		})
	}
}

// entrance returns the way into a room.
func entrance(s *Scheduler, room Room) func(context.Context, string, int) (func(), error) {
	if room != Obligations {
		g := s.Queue(room)
		return func(ctx context.Context, member string, rows int) (func(), error) {
			visitOf(ctx).ordered.Store(true)
			return g.enter(ctx, visitOf(ctx), member, rows)
		}
	}
	q := submissionsOf(s)
	return func(ctx context.Context, member string, rows int) (func(), error) {
		turn, err := q.turnFor(ctx, &pb.SubmitRequest{Pass: &pb.Pass{Member: member}, Obligations: make([]*pb.Obligation, rows)}, false)
		if err != nil {
			return nil, err
		}
		turn.Ordered = rows
		return turn.Leave, nil
	}
}

// flood has so many members keep so many calls of 32 rows under way, in all.
func (send write) flood(t *testing.T, members, calls int) {
	keepCalling(t, calls, func(ctx context.Context, call int) {
		if _, err := send(ctx, fmt.Sprint(call%members), 32); err != nil {
			idle.For(ctx, maxRetryAfter/2)
		}
	})
}

// A flood keeps the log busy until shortly before a cut-off, and has none of its rows in the way when that comes.
func TestAFloodLeavesTheLogClearForACut(t *testing.T) {
	eachWrite(t, func(t *testing.T, send write, log *slowLog, cutoff time.Time) {
		send.flood(t, 600, 600)
		time.Sleep(time.Until(cutoff))
		if waiting, taken := log.waiting.Load(), log.taken.Load(); waiting > 0 || taken < 195_000 {
			t.Errorf("at the cut-off %d rows wait in the log, which has taken %d in 20 s", waiting, taken)
		}
	})
}

func TestAFloodMakesNobodyElseMissACutOff(t *testing.T) {
	for _, league := range []int{1, 20, 600} {
		eachWrite(t, func(t *testing.T, send write, _ *slowLog, cutoff time.Time) {
			send.flood(t, league, 600)
			for time.Until(cutoff) > 2*time.Second {
				_, _ = send(t.Context(), "ada", 1)
				time.Sleep(100 * time.Millisecond)
			}
			time.Sleep(time.Until(cutoff) - 30*time.Millisecond)
			for _, rows := range []int{1, 100, 1000, 1} { // The last is sent after the cut-off.
				if waited, err := send(t.Context(), "ada", rows); waited > 0 || err != nil {
					t.Errorf("beside a league of %d, Ada's %d rows waited for %v: %v", league, rows, waited, err)
				}
			}
		})
	}
}

func TestABurstForWhichThereIsRoomIsNeverHeld(t *testing.T) {
	eachWrite(t, func(t *testing.T, send write, _ *slowLog, cutoff time.Time) {
		var calls sync.WaitGroup
		for i := 0; time.Since(cutoff) < time.Second; i++ {
			calls.Go(func() {
				if waited, err := send(t.Context(), fmt.Sprint("venue", i%4), 950); waited > 0 || err != nil {
					t.Errorf("%v before the cut-off a call waited for %v: %v", time.Until(cutoff), waited, err)
				}
			})
			time.Sleep(100 * time.Millisecond)
		}
		calls.Wait()
	})
}

func TestARoomInTheLogGrowsBackAfterAnOutage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := NewScheduler(nil).Queue(CashRequests)
		var takes atomic.Int64
		takes.Store(int64(50 * time.Millisecond))
		keepCalling(t, 16, func(ctx context.Context, member int) {
			v := new(visit)
			v.ordered.Store(true)
			leave, err := g.enter(ctx, v, fmt.Sprint(member), 256)
			idle.For(ctx, time.Duration(takes.Load()))
			if err == nil {
				v.responseSent()
				leave()
			}
		})
		for _, step := range []struct {
			takes, lasts time.Duration
			want         int
		}{{takes: 20 * time.Second, lasts: 5 * time.Minute, want: leastLogRoom}, {takes: 50 * time.Millisecond, lasts: 30 * time.Second, want: rooms[CashRequests].size}} {
			takes.Store(int64(step.takes))
			time.Sleep(step.lasts)
			g.mu.Lock()
			if int(g.fair.window) != step.want {
				t.Errorf("while calls take %v the room is for %d rows, want %d", step.takes, int(g.fair.window), step.want)
			}
			g.mu.Unlock()
		}
	})
}

// Each of the league's members comes round to this authority every four seconds.
func TestALeagueThatIsSpreadOverTheAuthoritiesIsAFloodWhileItLasts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFloods()
		rounds := func(count, from int) {
			for range count {
				for member := from; member < 400; member++ {
					f.exceeded(fmt.Sprint(member), submitProcedure)
					time.Sleep(10 * time.Millisecond)
				}
			}
		}
		if rounds(floodCalls, 0); !f.includes("0", submitProcedure) {
			t.Error("a member of the league is no part of a flood")
		}
		if rounds(3, 1); f.includes("0", submitProcedure) {
			t.Error("a member that has left the league is still part of its flood")
		}
		if time.Sleep(floodLapses); f.includes("399", submitProcedure) {
			t.Error("a flood that has ended still counts")
		}
	})
}

func TestARoomWhoseFirstCallsAreAFloodsStillShrinks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := NewScheduler(nil)
		s.Due(1, time.Minute, 5*time.Millisecond, 0)
		q := s.Queue(CashRequests).fair
		for range 16 {
			q.finish(q.join("mallory", 1024, time.Now()), 1024, time.Now().Add(time.Second))
		}
		if q.window != leastLogRoom {
			t.Errorf("calls take 200 times as long as a block, and the room is still for %v rows", q.window)
		}
	})
}

func TestAMemberThatCallsNowAndThenIsNoPartOfASmallLeaguesFlood(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFloods()
		for call := range 3000 {
			f.exceeded(fmt.Sprint(call%20), submitProcedure)
			if call%400 == 0 { // The league keeps her waiting, and leaves her an equal part of a few rows.
				f.exceeded("ada", submitProcedure)
			}
			if f.includes("ada", submitProcedure) {
				t.Fatal("a call every four seconds makes Ada part of a flood by members who each make five a second")
			}
			time.Sleep(10 * time.Millisecond)
		}
		if !f.includes("0", submitProcedure) {
			t.Error("the league is no flood")
		}
	})
}

// A balance check seems to take no time if the log orders it with its cut, as after a stall. It then counts for eight cycles.
func TestARoomDoesNotShrinkForTheDistanceAlone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const distance = 150 * time.Millisecond
		s := NewScheduler(nil)
		s.Due(1, time.Minute, time.Microsecond, distance)
		q := s.Queue(CashRequests).fair
		for range 16 {
			q.finish(q.join("ada", 1024, time.Now()), 1024, time.Now().Add(8*distance))
		}
		if q.window != firstLogRoom {
			t.Errorf("calls take eight round trips, and the room is for %v rows", q.window)
		}
	})
}

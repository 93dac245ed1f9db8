package apiserver

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	pb "korvane.example/korvane/api/korvane/v1"
	"korvane.example/korvane/internal/base/idle"
	"korvane.example/korvane/internal/base/monitor"
	"korvane.example/korvane/internal/lab/sim/cast"
	"korvane.example/korvane/protocol"
)

// running returns the scheduler of a process with four cores, and a cycle whose cut-off is 20 s away.
func running(t *testing.T) (_ *Scheduler, cycle uint64, cutoff time.Time) {
	p, net := newProcessor(4), cast.New().Net
	s := &Scheduler{processor: p, rightOfWay: &rightOfWay{processor: p}}
	cycle, cutoff = 5, time.Now().Add(20*time.Second)
	keepCalling(t, 1, func(ctx context.Context, _ int) {
		s.rightOfWay.run(ctx, func() *protocol.Network { return net }, func() time.Time { return net.Cutoff(cycle).Add(time.Since(cutoff)) })
	})
	return s, cycle, cutoff
}

func TestMembersGiveWayOnlyAtABusyProcessAndOnlyBriefly(t *testing.T) {
	const ms = time.Millisecond
	for name, c := range map[string]struct {
		busyCores          int
		settledAfter, want time.Duration
	}{
		"not at a quiet process":      {settledAfter: 200 * ms},
		"until the cycle is settled":  {busyCores: 1, settledAfter: 200 * ms, want: 200 * ms},
		"no longer than the limit":    {busyCores: 1, settledAfter: time.Minute, want: 750 * ms},
		"not if it is settled before": {busyCores: 1, settledAfter: -2 * time.Second},
	} {
		synctest.Test(t, func(t *testing.T) {
			s, cycle, cutoff := running(t)
			keepCalling(t, c.busyCores, func(ctx context.Context, _ int) {
				_ = s.Cores(Reading).Do(ctx, "mallory", func() { time.Sleep(10 * ms) })
			})
			defer time.AfterFunc(time.Until(cutoff)+c.settledAfter, func() { s.Settled(cycle) }).Stop()
			time.Sleep(time.Until(cutoff))
			s.Settled(cycle - 1)
			filter := &admissionFilter{scheduler: s}
			for _, exempt := range []string{protocol.Watcher, ""} {
				(&visit{admissionFilter: filter}).giveWay(t.Context(), exempt)
			}
			_ = s.Cores(ServingTerms).Do(t.Context(), "", func() {})
			if waited := time.Since(cutoff); waited > 0 {
				t.Errorf("%s: the node's operator, an issuer or the cycle itself waited for %v", name, waited)
			}
			checked := make(chan time.Duration, 1)
			go func() { _ = s.Cores(Checking).Do(t.Context(), "ada", func() { checked <- time.Since(cutoff) }) }()
			v := &visit{admissionFilter: filter}
			v.giveWay(t.Context(), "ada")
			if check := <-checked; check != c.want || v.yielded != c.want || v.patience() != maxQueueing-c.want {
				t.Errorf("%s: a call waited for %v and a check for %v, want %v", name, v.yielded, check, c.want)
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

// A flood keeps the log busy until shortly before a cut-off, and has none of its rows in the way when that comes.
func TestAFloodLeavesTheLogClearForACut(t *testing.T) {
	const rows = 32
	inRoom := func(room Room) func(*Scheduler) func(context.Context, string) (func(), error) {
		return func(s *Scheduler) func(context.Context, string) (func(), error) {
			g := s.Limiter(room)
			return func(ctx context.Context, member string) (func(), error) {
				visitOf(ctx).ordered.Store(true)
				return g.admit(ctx, visitOf(ctx), member, rows)
			}
		}
	}
	inQueue := func(s *Scheduler) func(context.Context, string) (func(), error) {
		q := &Queue{meter: new(monitor.IntakeMeter), rightOfWay: s.rightOfWay, fair: newFairQueue()}
		return func(ctx context.Context, member string) (func(), error) {
			turn, err := q.awaitTurn(ctx, &pb.SubmitRequest{Pass: &pb.Pass{Member: member}, Obligations: make([]*pb.Obligation, rows)}, false)
			if err != nil {
				return nil, err
			}
			turn.Ordered = rows
			return turn.Leave, nil
		}
	}
	for name, open := range map[string]func(*Scheduler) func(context.Context, string) (func(), error){
		"obligations": inQueue, "reservations": inRoom(CashRequests), "transfers": inRoom(Transactions),
	} {
		synctest.Test(t, func(t *testing.T) {
			s, _, cutoff := running(t)
			enter, log := open(s), &slowLog{turn: make(chan struct{}, 1)}
			keepCalling(t, 600, func(ctx context.Context, member int) {
				v := new(visit)
				leave, err := enter(context.WithValue(ctx, visitKey{}, v), fmt.Sprint(member))
				if err != nil {
					idle.For(ctx, maxRetryAfter/2)
					return
				}
				log.take(ctx, rows)
				v.responseSent()
				leave()
			})
			time.Sleep(time.Until(cutoff))
			if waiting, taken := log.waiting.Load(), log.taken.Load(); waiting > 0 || taken < 195_000 {
				t.Errorf("at the cut-off %d %s wait in the log, which has taken %d in 20 s", waiting, name, taken)
			}
		})
	}
}

func TestARoomInTheLogGrowsBackAfterAnOutage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := NewScheduler(nil).Limiter(CashRequests)
		var takes atomic.Int64
		takes.Store(int64(50 * time.Millisecond))
		keepCalling(t, 16, func(ctx context.Context, member int) {
			v := new(visit)
			v.ordered.Store(true)
			leave, err := g.admit(ctx, v, fmt.Sprint(member), 256)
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
			g.quota.mu.Lock()
			if g.quota.size != step.want {
				t.Errorf("while calls take %v the room is for %d rows, want %d", step.takes, g.quota.size, step.want)
			}
			g.quota.mu.Unlock()
		}
	})
}

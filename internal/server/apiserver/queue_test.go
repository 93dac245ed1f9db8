package apiserver

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"korvane.example/korvane/api"
	pb "korvane.example/korvane/api/korvane/v1"
	"korvane.example/korvane/internal/base/idle"
	"korvane.example/korvane/internal/base/monitor"
	"korvane.example/korvane/protocol"
)

func submissionsOf(s *Scheduler) *Submissions {
	q := &Submissions{Queue: s.Queue(Obligations)}
	q.meter = new(monitor.IntakeMeter)
	q.fair = newFairQueue(submitBounds(1))
	return q
}

func roomOf(size, share int) *Queue {
	return &Queue{rightOfWay: NewScheduler(nil).rightOfWay, fair: newFairQueue(memoryBounds(size, share))}
}

// Promise 19: each member that wants more gets an equal number of rows, whatever its client says.
// That holds just after a start, later, and just after an outage.
func TestAFalseBacklogWinsNoLargerShare(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := submissionsOf(NewScheduler(nil))
		ctx, stop := context.WithCancel(t.Context())
		var callers sync.WaitGroup
		defer callers.Wait()
		defer stop()
		log := make(chan struct{}, 1) // It takes one call at a time.
		flood := func(member string, backlog time.Duration) *atomic.Int64 {
			request := &pb.SubmitRequest{Pass: &pb.Pass{Member: member}, Obligations: make([]*pb.Obligation, 512), BacklogMs: uint32(backlog.Milliseconds())}
			served := new(atomic.Int64)
			for range 16 {
				callers.Go(func() {
					for ctx.Err() == nil {
						v := new(visit)
						turn, err := q.turnFor(context.WithValue(ctx, visitKey{}, v), request, false)
						if err != nil {
							idle.For(ctx, minRetryAfter)
							continue
						}
						log <- struct{}{}
						idle.For(ctx, 100*time.Millisecond)
						<-log
						served.Add(1)
						turn.Ordered = len(request.Obligations)
						v.responseSent()
						turn.Leave()
					}
				})
			}
			return served
		}
		honest, liar := flood("honest", 0), flood("liar", time.Hour)
		wantEqualShares := func(when string) {
			idle.For(ctx, 10*time.Second)
			honest.Store(0)
			liar.Store(0)
			idle.For(ctx, time.Minute)
			if ratio := float64(liar.Load()) / float64(honest.Load()); ratio < 0.9 || ratio > 1.1 {
				t.Errorf("%s, the member that reports a long wait is served %.1f times as much as the other", when, ratio)
			}
		}
		wantEqualShares("after a start")
		idle.For(ctx, 2*time.Minute)
		wantEqualShares("later")
		log <- struct{}{}
		idle.For(ctx, 10*time.Second)
		<-log
		wantEqualShares("after an outage")
	})
}

// Promise T11. The calls in progress never end, so no turn comes.
func TestNoCallWaitsOverASecondAndAHalfForItsTurn(t *testing.T) {
	const promised = 1500 * time.Millisecond
	t.Run("Submit", func(t *testing.T) {
		synctest.Test(t, func(t *testing.T) {
			q := submissionsOf(NewScheduler(nil))
			for member := 0; ; member++ {
				request := &pb.SubmitRequest{Pass: &pb.Pass{Member: fmt.Sprint(member)}, Obligations: make([]*pb.Obligation, 512)}
				began := time.Now()
				_, err := q.turnFor(context.WithValue(t.Context(), visitKey{}, new(visit)), request, false)
				if err == nil {
					continue
				}
				if waited := time.Since(began); waited != promised || api.ReasonOf(err) != protocol.RetryLater {
					t.Errorf("after %v the call ended with: %v", waited, err)
				}
				return
			}
		})
	})
	t.Run("any other call", func(t *testing.T) {
		synctest.Test(t, func(t *testing.T) {
			r := roomOf(6400, 6400)
			began := time.Now()
			for member := 0; ; member++ {
				if _, err := r.enter(t.Context(), new(visit), fmt.Sprint(member), api.MaxRows); err != nil {
					break
				}
				began = time.Now()
			}
			if waited := time.Since(began); waited != promised {
				t.Errorf("the call was refused after %v", waited)
			}
		})
	})
}

func (q *Submissions) turnFor(ctx context.Context, request *pb.SubmitRequest, isVenue bool) (*Turn, error) {
	rows, err := api.RowsOf(request)
	if err != nil {
		return nil, err
	}
	return q.awaitTurn(ctx, request, rows, isVenue)
}

package apiserver

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	pb "korvane.example/korvane/api/korvane/v1"
	"korvane.example/korvane/internal/base/idle"
	"korvane.example/korvane/protocol"
	"korvane.example/korvane/test/knownbug"
)

const brakedCycle = 5 * time.Second

type evenCycles struct{ origin time.Time }

func (c evenCycles) Due(now time.Time) uint64      { return uint64(now.Sub(c.origin) / brakedCycle) }
func (c evenCycles) Opened(cycle uint64) time.Time { return c.Cutoff(cycle - 1) }
func (c evenCycles) Cutoff(cycle uint64) time.Time {
	return c.origin.Add(time.Duration(cycle) * brakedCycle)
}

// An overload has some members send 20,000 rows a second together, and another send ten, to a process whose cycles take a time for each row.
type overload struct {
	evenCycles
	rows                  [1000]atomic.Int64 // by cycle
	settled               atomic.Uint64
	lightRows, lightWaits atomic.Int64
}

// overloadFor runs that for so many cycles. Stall says how much longer a cycle takes.
func overloadFor(t *testing.T, cycles uint64, perRow time.Duration, stall func(cycle uint64) time.Duration) *overload {
	return overloadInCallsOf(t, 500, cycles, perRow, stall)
}

func overloadInCallsOf(t *testing.T, callRows int, cycles uint64, perRow time.Duration, stall func(cycle uint64) time.Duration) *overload {
	o, s := &overload{evenCycles: evenCycles{origin: time.Now()}}, NewScheduler(nil)
	q := submissionsOf(s)
	q.brake = &brake{schedule: func() schedule { return o }, now: time.Now, rows: map[uint64]int{}}
	ctx, stop := context.WithDeadline(t.Context(), o.Cutoff(cycles))
	defer stop()
	submit := func(member string, rows int) (queued time.Duration, saved bool) {
		v := new(visit)
		defer v.responseSent()
		turn, err := q.turnFor(context.WithValue(ctx, visitKey{}, v), &pb.SubmitRequest{Pass: &pb.Pass{Member: member}, Obligations: make([]*pb.Obligation, rows)}, false)
		if err != nil {
			return 0, false
		}
		time.Sleep(10 * time.Millisecond)
		o.rows[o.Due(time.Now())+1].Add(int64(rows))
		turn.Ordered = rows
		turn.Leave()
		return turn.Queued, true
	}
	var all sync.WaitGroup
	for i := range 2000 / callRows {
		all.Go(func() {
			for idle.For(ctx, 90*time.Millisecond) == nil {
				submit(fmt.Sprint("heavy", i), callRows)
			}
		})
	}
	all.Go(func() {
		for idle.For(ctx, 90*time.Millisecond) == nil {
			o.lightRows.Add(1)
			if queued, saved := submit("light", 1); queued > 0 || !saved {
				o.lightWaits.Add(1)
			}
		}
	})
	for cycle := uint64(1); idle.For(ctx, time.Until(o.Cutoff(cycle))) == nil; cycle++ {
		if idle.For(ctx, stall(cycle)+perRow*time.Duration(o.rows[cycle].Load())) == nil {
			o.settled.Store(cycle)
			s.Settled(cycle)
		}
	}
	all.Wait()
	time.Sleep(maxHold)
	return o
}

func TestIntakeSlowsUntilSettlementHasCaughtUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const cycles = 200
		o := overloadFor(t, cycles, 100*time.Microsecond, func(uint64) time.Duration { return 0 }) // It settles half of what is offered.
		if behind := cycles - o.settled.Load(); behind > 8 {
			t.Errorf("settlement is %d cycles behind", behind)
		}
		var saved int64
		for i := range o.rows {
			saved += o.rows[i].Load()
		}
		if capacity := int64(cycles * 50_000); saved < capacity/2 {
			t.Errorf("%d rows were let in, and %d could have been settled", saved, capacity)
		}
		if waits := o.lightWaits.Load(); waits > 0 {
			t.Errorf("%d of a light member's %d calls have waited", waits, o.lightRows.Load())
		}
	})
}

func TestIntakeSlowsThoughEveryCallerIsALightOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const cycles = 40
		o := overloadInCallsOf(t, lightRows, cycles, 100*time.Microsecond, func(uint64) time.Duration { return 0 })
		if behind := cycles - o.settled.Load(); behind > 8 {
			t.Errorf("settlement is %d cycles behind", behind)
		}
	})
}

func TestAnOutageOfSettlementSlowsNoIntake(t *testing.T) {
	for name, test := range map[string]struct {
		perRow time.Duration
		from   int
	}{"with room to spare": {perRow: 10 * time.Microsecond, from: 2}, "that comes in an overload": {perRow: 100 * time.Microsecond, from: 20}} {
		synctest.Test(t, func(t *testing.T) {
			o := overloadFor(t, 60, test.perRow, func(cycle uint64) time.Duration {
				return map[uint64]time.Duration{4: time.Duration(20+2*test.from) * brakedCycle}[cycle]
			})
			for cycle := test.from; cycle < 60; cycle++ {
				if rows := o.rows[cycle].Load(); rows < 90_000 {
					t.Fatalf("around an outage %s, cycle %d has %d of its 100,000 rows", name, cycle, rows)
				}
			}
		})
	}
}

func TestABacklogClearsThoughEvenEmptyCyclesAreTooSlow(t *testing.T) {
	knownbug.Expect(t, "backlog-never-clears", `cycles behind`, func(t *testing.T) {
		synctest.Test(t, func(t *testing.T) {
			o := overloadFor(t, 60, 0, func(uint64) time.Duration { return 2 * brakedCycle })
			if behind := 60 - o.settled.Load(); behind > 8 {
				t.Errorf("settlement is %d cycles behind", behind)
			}
		})
	})
}

// braked returns a room whose brake has just come on at its least rate, for a long time.
func braked() (*Submissions, evenCycles) {
	cycles, q := evenCycles{origin: time.Now()}, submissionsOf(NewScheduler(nil))
	q.brake = &brake{schedule: func() schedule { return cycles }, now: time.Now, rows: map[uint64]int{}}
	q.brake.apply(0, time.Hour)
	return q, cycles
}

func TestLightCallersCannotUseUpWhatTheBrakeLeaves(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q, _ := braked()
		ctx, stop := context.WithTimeout(t.Context(), time.Minute)
		defer stop()
		flood := func(member string, rows int) (saved int) {
			for idle.For(ctx, 10*time.Millisecond) == nil {
				v := new(visit)
				request := &pb.SubmitRequest{Pass: &pb.Pass{Member: member}, Obligations: make([]*pb.Obligation, rows)}
				if turn, err := q.turnFor(context.WithValue(ctx, visitKey{}, v), request, false); err == nil {
					turn.Ordered = rows
					turn.Leave()
					saved += rows
				}
				v.responseSent()
			}
			return saved
		}
		go flood("light", lightRows)
		if saved := flood("bulk", 1000); saved < 60*leastRate/2 {
			t.Errorf("a bulk caller has had %d rows in a minute", saved)
		}
		time.Sleep(2 * maxHold)
	})
}

func TestTheBrakeCountsEachPartOfAShapedTrade(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const trades = 200
		q, _ := braked()
		ctx, stop := context.WithTimeout(t.Context(), 5*time.Minute)
		defer stop()
		request := &pb.SubmitRequest{Pass: &pb.Pass{Member: "ada"}, Obligations: slices.Repeat([]*pb.Obligation{{Shape: protocol.MaxParts}}, trades)}
		saved := 0
		for idle.For(ctx, 10*time.Millisecond) == nil {
			v := new(visit)
			if turn, err := q.turnFor(context.WithValue(ctx, visitKey{}, v), request, false); err == nil {
				turn.Ordered = trades
				turn.Leave()
				saved += trades * protocol.MaxParts
			}
			v.responseSent()
		}
		if saved > 330*leastRate {
			t.Errorf("%d obligations were let in, in 300 s", saved)
		}
		time.Sleep(2 * maxHold)
	})
}

func TestTheBrakeLetsGoThoughFinalityTakesALittleOverACycle(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q, cycles := braked()
		time.Sleep(time.Until(cycles.Cutoff(2)) + time.Second)
		if q.brake.settled(1); q.brake.limit() != 0 {
			t.Error("it is still on")
		}
	})
}

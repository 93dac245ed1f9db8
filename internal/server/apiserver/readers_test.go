package apiserver

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"korvane.example/korvane/protocol"
)

// crowdOfReaders has some members connect and read without a pause. It returns the processor time that they have had so far.
func crowdOfReaders(t *testing.T, s *Scheduler, members int) func() time.Duration {
	var had atomic.Int64
	t.Cleanup(func() { time.Sleep(2 * crowdWindow) }) // The probe ends.
	keepCalling(t, members, func(ctx context.Context, member int) {
		name := fmt.Sprint(member)
		if s.Cores(Greeting).admit(ctx, name, nil, callTime) == nil {
			had.Add(int64(callTime))
		}
		(&visit{admissionFilter: &admissionFilter{scheduler: s}}).giveWay(ctx, name)
		had.Add(int64(callTime))
		_ = s.Cores([]Class{Reading, Paging}[member%2]).Do(ctx, name, func() {
			time.Sleep(time.Millisecond)
			had.Add(int64(time.Millisecond))
		})
	})
	return func() time.Duration { return time.Duration(had.Load()) }
}

func TestACrowdOfReadersAllButStopsUntilACycleIsSettled(t *testing.T) {
	const ms = time.Millisecond
	for name, c := range map[string]struct{ comesBefore, settledAfter, hushed time.Duration }{
		"until the cycle is settled": {comesBefore: 2 * time.Second, settledAfter: 400 * ms, hushed: 500 * ms},
		"however suddenly it comes":  {comesBefore: 10 * ms, settledAfter: 400 * ms, hushed: 500 * ms},
		"no longer than the limit":   {comesBefore: 2 * time.Second, settledAfter: time.Minute, hushed: maxHush},
		"not if it is settled early": {comesBefore: 2 * time.Second, settledAfter: -time.Second},
	} {
		synctest.Test(t, func(t *testing.T) {
			s, cycle, cutoff := running(t)
			defer time.AfterFunc(time.Until(cutoff)+c.settledAfter, func() { s.Settled(cycle) }).Stop()
			time.Sleep(time.Until(cutoff) - c.comesBefore)
			had := crowdOfReaders(t, s, 600)
			time.Sleep(time.Until(cutoff))
			s.Settled(cycle - 1)
			before := had()
			time.Sleep(c.hushed - ms)
			if took := had() - before; took > c.hushed/10 {
				t.Errorf("%s: readers had %v in the %v after the cut-off", name, took, c.hushed)
			}
			time.Sleep(time.Second / 2)
			before = had()
			time.Sleep(time.Second)
			if took := had() - before; took < 2*time.Second || took > 3200*ms {
				t.Errorf("%s: in a second soon after, readers had %v of four cores", name, took)
			}
		})
	}
}

func TestAHushHoldsNoWriteNoOperatorAndNoLoneReader(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, _, cutoff := running(t)
		filter := &admissionFilter{scheduler: s}
		time.Sleep(time.Until(cutoff))
		for range 15 {
			(&visit{admissionFilter: filter}).giveWay(t.Context(), "ada")
			_ = s.Cores(Reading).Do(t.Context(), "ada", func() {})
		}
		crowdOfReaders(t, s, 600)
		synctest.Wait()
		for _, exempt := range []string{protocol.Watcher, "", protocol.OperatorName(0)} {
			(&visit{admissionFilter: filter}).giveWay(t.Context(), exempt)
		}
		(&visit{admissionFilter: filter, procedure: submitProcedure}).giveWay(t.Context(), "0")
		_ = s.Cores(ServingTerms).Do(t.Context(), "", func() {})
		_ = s.Cores(Checking).Do(t.Context(), "0", func() {})
		if waited := time.Since(cutoff); waited > 0 {
			t.Errorf("a lone reader, an operator, an issuer, a write or the cycle itself waited for %v", waited)
		}
	})
}

func TestOneReadersFloodLeavesOthersTheirTurnInAHush(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, _, cutoff := running(t)
		filter := &admissionFilter{scheduler: s}
		time.Sleep(time.Until(cutoff) - time.Second)
		keepCalling(t, 500, func(ctx context.Context, _ int) { (&visit{admissionFilter: filter}).giveWay(ctx, "mallory") })
		time.Sleep(2 * time.Second)
		began := time.Now()
		(&visit{admissionFilter: filter}).giveWay(t.Context(), "ada")
		if waited := time.Since(began); waited > 30*time.Millisecond {
			t.Errorf("beside 500 calls of one member, Ada waited for %v", waited)
		}
	})
}

func TestOnAHostThatIsShortOfCoresOnlyACrowdIsSlowed(t *testing.T) {
	for members, want := range map[int]struct{ least, most time.Duration }{
		8:   {least: 2 * time.Second, most: 3200 * time.Millisecond},
		600: {least: 30 * time.Millisecond, most: 100 * time.Millisecond},
	} {
		synctest.Test(t, func(t *testing.T) {
			s := newScheduler(nil, 4)
			s.processor.throng.slowHost = probeLate
			had := crowdOfReaders(t, s, members)
			time.Sleep(5 * time.Second)
			before := had()
			time.Sleep(time.Second)
			if took := had() - before; took < want.least || took > want.most {
				t.Errorf("%d readers had %v in a second", members, took)
			}
		})
	}
}

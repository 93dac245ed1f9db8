package shards

import (
	"runtime"
	"testing"
	"weak"

	"korvane.example/korvane/internal/core/council"
	"korvane.example/korvane/internal/core/intake"
)

// An obligation's index says how it fares: it is carried index/2 times, and then settles, or is rejected if the index is odd.
func TestAStatusCallHoldsOneCyclesOutcomesAtATime(t *testing.T) {
	const settled, perCycle = 20, 6
	var refs []intake.Ref
	for _, cycle := range []uint64{9, 1, 2, 22, 15, 19, 20} {
		for index := range uint32(perCycle) {
			refs = append(refs, intake.Ref{Cycle: cycle, Index: index})
		}
	}
	exceptions := func(cycle uint64) (list council.Outcomes) {
		for first := max(cycle, 3) - 2; first <= cycle; first++ {
			for index := range uint32(perCycle) {
				outcome := council.Outcome{Ref: intake.Ref{Cycle: first, Index: index}, Status: council.Status{Cycle: cycle}}
				switch last := first + uint64(index/2); {
				case cycle < last:
					outcome.State = council.Carried
				case cycle == last && index%2 == 1:
					outcome.State = council.Rejected
				case cycle == last && cycle > first:
					outcome.State = council.Settled
				default:
					continue
				}
				list = append(list, outcome)
			}
		}
		return list
	}

	loaded := map[uint64]weak.Pointer[council.Outcome]{}
	statuses, err := followCycles(refs, settled, func(cycle uint64) (council.Outcomes, error) {
		runtime.GC()
		for earlier, list := range loaded {
			if earlier == cycle || list.Value() != nil {
				t.Errorf("cycle %d is loaded again, or while the list of cycle %d is held", cycle, earlier)
			}
		}
		list := exceptions(cycle)
		loaded[cycle] = weak.Make(&list[0])
		return list, nil
	})
	if err != nil {
		t.Fatal(err)
	}
	for i, ref := range refs {
		want := council.StatusOf(ref, settled, func(cycle uint64) (council.Status, bool) { return exceptions(cycle).Find(ref) })
		if statuses[i] != want {
			t.Errorf("%+v has the status %+v, and should have %+v", ref, statuses[i], want)
		}
	}
}

//go:build long

package faults

import (
	"slices"
	"testing"

	"korvane.example/korvane/internal/lab/generate"
	"korvane.example/korvane/internal/lab/workload"
	"korvane.example/korvane/protocol"
	"korvane.example/korvane/test/harness"
)

// Sixty separate clients have a large backlog when all the authorities come back from a crash. However fast
// the host is, that is an overload, because nothing could be saved while the rows fell due.
//
// The test asserts an order of events and no times. Members that send little must get through ahead of the
// largest one, and the largest one's rows must be answered roughly oldest first.
func TestAnOverloadIsWorkedOffFairlyAndInOrder(t *testing.T) {
	t.Parallel()
	const rows, downMs, upMs = 200_000, 500, 4000
	w := harness.Workload(t, generate.Brief, func(o *generate.Options) {
		o.Obligations = rows
		o.Cycles = 1
		o.CycleMs = 5000
		o.CarryCycles = 0
		o.Short = 0
		o.Skew = 2
	})
	w.Events = nil
	bought := map[workload.Member]int{}
	for i := range w.Trades {
		w.Trades[i].AtMs = float64(1000 + i*2000/rows)
		bought[w.Trades[i].Buyer]++
	}
	for _, fault := range []workload.Fault{{AtMs: downMs, Action: workload.Kill}, {AtMs: upMs, Action: workload.Start}} {
		for i := range protocol.Authorities {
			fault.Targets = []workload.Target{{Group: protocol.Council.String(), Node: i}}
			w.Faults = append(w.Faults, fault)
		}
	}
	var o harness.Options
	o.Clients = len(w.Members)
	run := harness.Play(t, w, o)

	largest := w.Trades[0].Buyer
	for member, count := range bought {
		if count > bought[largest] {
			largest = member
		}
	}
	var light, heavy []float64
	for _, outcome := range run.Record.Outcomes {
		if buyer := w.Trades[outcome.Row-1].Buyer; buyer == largest {
			heavy = append(heavy, outcome.AnsweredMs)
		} else if bought[buyer] < rows/500 {
			light = append(light, outcome.AnsweredMs)
		}
	}
	median := func(ms []float64) float64 { return slices.Sorted(slices.Values(ms))[len(ms)/2] }
	first, last := median(heavy[:len(heavy)/4]), median(heavy[len(heavy)*3/4:])
	t.Logf("%d rows of light members were answered at %.0f ms; of the largest member's %d, the first quarter at %.0f ms and the last at %.0f ms",
		len(light), median(light), len(heavy), first, last)
	if median(light) >= last {
		t.Error("members that send little waited behind the largest")
	}
	if first >= last {
		t.Error("the largest member's oldest rows waited behind its newest")
	}
}

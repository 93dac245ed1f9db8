//go:build long

package faults

import (
	"slices"
	"testing"
	"time"

	"korvane.example/korvane/client"
	"korvane.example/korvane/internal/lab/workload"
	"korvane.example/korvane/protocol"
)

// The council processes, and so the log, run throughout.
func TestAnOutageOfWorkersIsMeasuredAndHoldsADaysLastCut(t *testing.T) {
	t.Parallel()
	tellAlmanac(t, 1, 1, func(a *almanac) {
		hurtWorkers := func(action workload.Action) {
			for _, id := range authorities[:3] {
				a.hurt(action, id, 1)
			}
		}
		a.patiently(a.doBusiness)
		hurtWorkers(workload.Pause)
		a.sleep(3 * time.Second)
		a.letPass(1)
		a.await("five authorities to hold the cut", func() bool {
			return len(slices.DeleteFunc(slices.Clone(authorities), func(id protocol.NodeID) bool { return a.logged(id, "a cut waits") == 0 })) >= 5
		})
		if slices.ContainsFunc(a.infos(authorities), func(info client.Info) bool { return info.ClosedCycle > 0 }) {
			a.failf("the day is cut while no row can be sent")
		}
		hurtWorkers(workload.Resume)
		a.awaitLast(everyone)
		if a.lastDisturbed != 1 {
			a.failf("the cycle is not called disturbed")
		}
		a.patiently(a.checkEverything)
	})
}

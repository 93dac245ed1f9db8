package harness

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/procfs"
)

// A virtual host may get far fewer cores than it shows, because its neighbours take them. One that showed 32 got 11,
// and eight clusters on it fell ever further behind their cut-offs. So places beyond the first few open one by one,
// and only for as long as the host gets the time that it asks for.
const (
	// surePlaces are always open, so that the suites end in good time on any host.
	surePlaces = 3
	// mostStolen is the share of the time that it asks for which a calm host may lose.
	mostStolen = 0.15
	// calmPerPlace is how long the host must have been calm for each further place.
	calmPerPlace = 3 * time.Second
)

// calmPeriods counts those since the host last lost too much. Where that cannot be read, every period is calm.
var calmPeriods = sync.OnceValue(func() *atomic.Int64 {
	calm := new(atomic.Int64)
	go func() {
		before := processorTimes()
		for range time.Tick(calmPerPlace) {
			now := processorTimes()
			if starved(before, now) {
				calm.Store(0)
			} else {
				calm.Add(1)
			}
			before = now
		}
	}()
	return calm
})

func processorTimes() procfs.CPUStat {
	fs, err := procfs.NewDefaultFS()
	if err != nil {
		return procfs.CPUStat{}
	}
	stat, _ := fs.Stat() // It is zero after an error.
	return stat.CPUTotal
}

func starved(before, now procfs.CPUStat) bool {
	asked := func(s procfs.CPUStat) float64 { return s.User + s.Nice + s.System + s.IRQ + s.SoftIRQ + s.Steal }
	return now.Steal-before.Steal > mostStolen*(asked(now)-asked(before))
}

// openPlaces returns how many of the host's places a new cluster may look among.
func openPlaces(all int) int { return min(all, surePlaces+int(calmPeriods().Load())) }

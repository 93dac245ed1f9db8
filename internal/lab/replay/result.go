package replay

import (
	"fmt"
	"strings"

	"korvane.example/korvane/internal/lab/localnet"
	"korvane.example/korvane/internal/lab/workload"
	"korvane.example/korvane/internal/replica/config"
	"korvane.example/korvane/protocol"
)

// fallenBehindMs is the lateness from which a result warns of it.
const fallenBehindMs = 100

// A Result is what a replay saw.
type Result struct {
	Record *workload.Record `json:"-"`
	workload.Figures
	AttemptsPerCycle float64 `json:"attempts_per_cycle"`
	MostAttempts     int     `json:"most_attempts"`
	// Lateness is by how much calls left later than the replay's pace had them. It is part of the wait for
	// acknowledgements, and if it is large then the drivers were measured and not the cluster.
	Lateness workload.Spread `json:"driver_lateness"`
	// DriverMicrosPerRow is the processor time of the replay and its SDK while it played.
	DriverMicrosPerRow float64 `json:"driver_cpu_us_per_row"`
	// Feeds is nil unless feeds were attached.
	Feeds *FeedFigures `json:"feeds,omitempty"`
	// Processes is empty unless the cluster was local.
	Processes []Process `json:"processes,omitempty"`
}

// A Process says what one node used. Its processor time runs from time 0 until
// the last obligation was decided, and its peak memory is that of its whole life.
type Process struct {
	Node       string  `json:"node"`
	CPUSeconds float64 `json:"cpu_seconds"`
	// CPUMicrosPerObligation is given for authorities only.
	CPUMicrosPerObligation float64 `json:"cpu_us_per_obligation,omitempty"`
	PeakBytes              int64   `json:"peak_bytes"`
}

// usage returns what each local process has used so far.
func (r *replay) usage() map[config.WorkerID]localnet.Usage {
	all := map[config.WorkerID]localnet.Usage{}
	for _, name := range r.processes() {
		p, _ := r.Local.Process(name)
		all[name] = p.Usage()
	}
	return all
}

// processes lists the nodes' own processes by NodeID, and then the workers.
func (r *replay) processes() []config.WorkerID {
	var own, workers []config.WorkerID
	if r.Local != nil {
		for _, id := range localnet.All() {
			all := r.Local.Processes(id)
			own = append(own, all[0])
			workers = append(workers, all[1:]...)
		}
	}
	return append(own, workers...)
}

func (r *replay) result(rec *workload.Record, before, after map[config.WorkerID]localnet.Usage) *Result {
	result := &Result{Record: rec, Figures: workload.Summarize(r.w, rec), Lateness: workload.SpreadOf(r.lateMs)}
	for _, a := range rec.Attempts {
		result.AttemptsPerCycle = float64(len(rec.Attempts)) / float64(a.Cycle)
		result.MostAttempts = max(result.MostAttempts, a.Attempt)
	}
	last := r.usage()
	for _, id := range r.processes() {
		p := Process{Node: id.String(), CPUSeconds: (after[id].CPU - before[id].CPU).Seconds(), PeakBytes: last[id].PeakRSS}
		if id.Node.Group() == protocol.Council && result.Obligations > 0 {
			p.CPUMicrosPerObligation = 1e6 * p.CPUSeconds / float64(result.Obligations)
		}
		result.Processes = append(result.Processes, p)
	}
	return result
}

// String lays the result out for a terminal.
func (r *Result) String() string {
	var b strings.Builder
	fmt.Fprintf(&b, "%s%-24s%.2f on average, %d at most\n", r.Figures, "Attempts a cycle", r.AttemptsPerCycle, r.MostAttempts)
	fmt.Fprintf(&b, "%-24sp99 %.1f ms, worst %.1f ms\n", "Driver lateness", r.Lateness.P99Ms, r.Lateness.WorstMs)
	if f := r.Feeds; f != nil {
		fmt.Fprintf(&b, "%-24s%d agree, with %d outcomes; whole %.0f ms after a cut-off, p99 %.0f ms\n", "Feeds", f.Feeds, f.Outcomes, f.Lag.P50Ms, f.Lag.P99Ms)
	}
	if r.Lateness.P99Ms > fallenBehindMs {
		b.WriteString("The replay itself fell behind, and that is in the wait for acknowledgements. Give it more cores or drivers.\n")
	}
	if len(r.Processes) > 0 {
		fmt.Fprintf(&b, "\n%-14s%10s%15s%22s\n", "Process", "CPU", "Peak memory", "CPU an obligation")
	}
	for _, p := range r.Processes {
		fmt.Fprintf(&b, "%-14s%8.1f s%12d MB", p.Node, p.CPUSeconds, p.PeakBytes/1e6)
		if p.CPUMicrosPerObligation > 0 {
			fmt.Fprintf(&b, "%19.1f µs", p.CPUMicrosPerObligation)
		}
		b.WriteByte('\n')
	}
	return b.String()
}

package monitor

import "time"

// putOffGap is for how long rows that a limit has put off are counted. The SDK brings them back to each authority sooner than this.
const putOffGap = 12 * time.Second

// A Fill is the fullest shard's intake.Fill, which describes the fields.
type Fill = struct{ Obligations, Dated, Sides uint32 }

func fuller(a, b Fill) Fill {
	return Fill{Obligations: max(a.Obligations, b.Obligations), Dated: max(a.Dated, b.Dated), Sides: max(a.Sides, b.Sides)}
}

// MeasureFill gives the meter a way to read the fill of each shard that the process runs.
func (m *IntakeMeter) MeasureFill(fills func() []Fill) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.fills = fills
}

// PutOff notes that a limit has put off some of a call's rows, and what its member says of its backlog. Its auth token must have been verified.
func (m *IntakeMeter) PutOff(member string, rows uint32, wait time.Duration) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.putOff == nil {
		m.putOff = map[string]refusalRun{}
	}
	m.putOff[member] = refusalRun{last: time.Now(), reportedRows: rows, reportedWait: wait}
}

// addLimits adds to a backlog what the limits keep out. It needs the meter's lock.
func (m *IntakeMeter) addLimits(b *Backlog, now time.Time) {
	for member, run := range m.putOff {
		if now.Sub(run.last) >= putOffGap {
			delete(m.putOff, member)
			continue
		}
		b.ReportedRows += uint64(run.reportedRows - min(run.reportedRows, m.refusals[member].reportedRows))
		b.ReportedWait = max(b.ReportedWait, run.reportedWait)
	}
	if m.fills == nil {
		return
	}
	for _, fill := range m.fills() {
		b.Fill = fuller(b.Fill, fill)
	}
}

func (m *Monitor) exportFill() {
	for total, percent := range map[string]func(Fill) uint32{
		"obligation_total": func(f Fill) uint32 { return f.Obligations },
		"dated_total":      func(f Fill) uint32 { return f.Dated },
		"side_total":       func(f Fill) uint32 { return f.Sides },
	} {
		m.Gauge("common_part_used_ratio", "How much of a total's common part is used, in the fullest shard that this process runs. From 1, members have only their reserved quotas.", func() float64 {
			return float64(percent(m.Intake.Backlog().Fill)) / 100
		}, "total", total)
	}
}

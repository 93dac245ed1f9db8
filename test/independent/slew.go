package main

import (
	"time"

	"korvane.example/korvane/internal/base/steadyclock"
)

// A slewMeter measures how far the host's wall clock moves against its running time. The record goes by the first. A node
// goes by the second from its start, and follows a correction only slowly, so its times may be that far from the record's.
type slewMeter struct {
	first       steadyclock.Reading
	least, most time.Duration
}

func (m *slewMeter) note(r steadyclock.Reading) {
	if m.first.Wall.IsZero() {
		m.first = r
	}
	gained := r.Wall.Sub(m.first.Wall) - (r.Running - m.first.Running)
	m.least = min(m.least, gained)
	m.most = max(m.most, gained)
}

// spread leaves out the noise of reading two clocks, so it is zero on a host whose clock is left alone.
func (m *slewMeter) spread() time.Duration { return (m.most - m.least).Truncate(10 * time.Millisecond) }

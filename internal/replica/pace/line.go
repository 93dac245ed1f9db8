package pace

import "time"

const (
	// A reply crawls if it is still arriving after crawlTime. It says something of the line from its leastChunks on.
	crawlTime   = 4 * time.Second
	leastChunks = 3
	// lineMemory is how long that counts.
	lineMemory = 5 * time.Minute
	// thinChunks is how many chunks a thin line carries in the shortest timeout. So much may still be on its way from
	// calls that were cancelled, and a new reply waits behind it.
	thinChunks = 64
)

// A Group is peers of whom at most Faults are Byzantine. Its ID tells it from other groups.
type Group struct{ ID, Faults int }

// A crossing is what one peer's replies have shown of this node's line.
type crossing struct {
	group Group
	// perChunk is how long the line took for each chunk, from whichever peer, while the last of them was arriving.
	perChunk sample
	crawled  time.Time
}

// noteCrossing needs m.mu.
func (d *Download) noteCrossing() {
	if d.chunks < leastChunks {
		return
	}
	m := d.meter
	took := d.last.Sub(d.began)
	c := m.crossings[d.Peer]
	c.group = d.group
	c.perChunk = sample{took: took / time.Duration(m.fullChunks-d.fullBefore), at: d.last}
	if took >= crawlTime {
		c.crawled = d.last
	}
	m.crossings[d.Peer] = c
}

// Patience returns the shortest timeout that this node's line allows, or zero unless the line is known to be thin.
func (m *Meter) Patience() time.Duration {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.patience()
}

// patience takes the line to be thin once an honest peer's reply must have crawled, and goes by the best that
// any reply has seen of it. Byzantine peers can thus neither make it seem thin nor thinner. It needs m.mu.
func (m *Meter) patience() time.Duration {
	crawlers := map[Group]int{}
	thin := false
	best := time.Hour
	for _, c := range m.crossings {
		if time.Since(c.perChunk.at) < lineMemory {
			best = min(best, c.perChunk.took)
		}
		if time.Since(c.crawled) < lineMemory {
			crawlers[c.group]++
			thin = thin || crawlers[c.group] > c.group.Faults
		}
	}
	if !thin {
		return 0
	}
	return thinChunks * best
}

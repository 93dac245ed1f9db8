package pace

import (
	"slices"
	"time"
)

const (
	// A reply crawls if it is still arriving after crawlTime. It says something of the line from its leastChunks on.
	crawlTime   = 4 * time.Second
	leastChunks = 3
	// That counts for lineMemory, or for as long as the line needs for rememberedChunks. They are ten long replies, among
	// which there will be enough peers' to show again that it is thin.
	lineMemory       = 5 * time.Minute
	rememberedChunks = 10 * thinChunks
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
	perChunk reading
	// crawl is how long each chunk took in the last of them that crawled, leaving out its longest wait. A stall
	// is one such wait, and says nothing of the line. A thin line is slow with the other chunks too.
	crawl reading
}

// A reading is a time for each chunk, which counts until some moment.
type reading struct {
	took  time.Duration
	until time.Time
}

func (r reading) counts() bool { return time.Now().Before(r.until) }

func (r *reading) forgetBy(latest time.Time) {
	if r.until.After(latest) {
		r.until = latest
	}
}

// noteCrossing needs m.mu.
func (d *Download) noteCrossing() {
	if d.chunks < leastChunks {
		return
	}
	m := d.meter
	took := d.last.Sub(d.began)
	perChunk := took / time.Duration(m.fullChunks-d.fullBefore)
	until := d.last.Add(max(lineMemory, rememberedChunks*perChunk))
	// No older reading may outlast this one, or a line that has become fast would seem thin again.
	for peer, older := range m.crossings {
		older.perChunk.forgetBy(until)
		older.crawl.forgetBy(until)
		m.crossings[peer] = older
	}
	c := m.crossings[d.Peer]
	c.group = d.group
	c.perChunk = reading{took: perChunk, until: until}
	if took >= crawlTime {
		// Neither the chunk that ended that wait counts, nor the last, which may be short.
		c.crawl = reading{took: (took - d.longestWait) / time.Duration(d.chunks-2), until: until}
	}
	m.crossings[d.Peer] = c
}

// Patience returns the shortest timeout that this node's line allows, or zero unless the line is known to be thin.
func (m *Meter) Patience() time.Duration {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.patience()
}

// patience takes the line to be no thinner than an honest peer's crawling reply must have shown, nor than the best that
// any reply has seen of it. Byzantine peers can thus neither make it seem thin nor thinner. It needs m.mu.
func (m *Meter) patience() time.Duration {
	crawls := map[Group][]time.Duration{}
	best := time.Hour
	for _, c := range m.crossings {
		if c.perChunk.counts() {
			best = min(best, c.perChunk.took)
		}
		if c.crawl.counts() {
			crawls[c.group] = append(crawls[c.group], c.crawl.took)
		}
	}
	var shown time.Duration
	for group, perChunk := range crawls {
		if len(perChunk) > group.Faults {
			slices.Sort(perChunk)
			shown = max(shown, perChunk[len(perChunk)-1-group.Faults])
		}
	}
	return thinChunks * min(shown, best)
}

// An excuse is what a thin line explains of a download's slowness.
type excuse struct {
	timeout  time.Duration // The shortest that the line allows.
	perChunk time.Duration // What the line needs for each chunk.
	behind   time.Duration // How long cancelled replies may have been in the way.
}

// excuseFor judges downloads of one thing, oldest first. While all of them may be Byzantine, no timeout is longer. They
// may keep the line's pace if it has just carried a long reply, and wait for what was cancelled on it. It needs m.mu.
func (m *Meter) excuseFor(downloads []*Download) excuse {
	patience := m.patience()
	began := downloads[0].began
	switch {
	case IncludeHonest(downloads):
		return excuse{timeout: patience}
	case began.Sub(m.won) >= memory: // The line may be fast again, and only another peer can show that.
		return excuse{}
	}
	drained := min(max(began.Sub(m.overtook), 0), patience)
	return excuse{perChunk: patience / thinChunks, behind: patience - drained}
}

// IncludeHonest reports whether more peers of some group have been asked than can be Byzantine.
func IncludeHonest(downloads []*Download) bool {
	asked := map[Group][]int{}
	for _, d := range downloads {
		if !slices.Contains(asked[d.group], d.Peer) {
			asked[d.group] = append(asked[d.group], d.Peer)
		}
		if len(asked[d.group]) > d.group.Faults {
			return true
		}
	}
	return false
}

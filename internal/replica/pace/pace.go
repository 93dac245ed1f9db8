// Package pace decides when a download is too slow to wait for alone, so that another peer should
// be asked as well. Asking too soon fills a thin link with copies of one reply. Asking too late lets
// a Byzantine peer hold up a node by sending a little now and then.
//
// A download is judged by its chunks, which all have one size, and against what the other peers have
// lately achieved. A link that is slow for everybody therefore makes nobody look slow. On one that is known
// to be thin, a reply may also wait behind cancelled ones, or the copies of one reply would make the next seem slow, without end.
package pace

import (
	"slices"
	"sync"
	"time"
)

const (
	// chunksPerTimeout is how many chunks are expected in each timeout, unless the peers have lately been slower.
	chunksPerTimeout = 8
	// quickChunksPerTimeout takes its place once the peers' pace is known. All chunks that the link has carried count
	// towards it, since a download that shares the link is slow through no fault of its peer.
	quickChunksPerTimeout = 32
	// jitter is how much longer than leniency allows any reply may take.
	jitter = 20 * time.Millisecond
	// leniency is how many times slower than the typical peer a download may be.
	leniency = 3
	// longest is how many timeouts a download has to itself, however well it is going. Its bytes
	// cannot be checked until the end, and may be padding.
	longest = 30
	// maxLatency is the longest wait for a first chunk that is taken to be the network's doing.
	maxLatency = time.Second
	// memory is how long a peer's last download is held for or against it.
	memory = time.Minute
	// A peer that has wasted our time is asked last for demotionFactor times as long, and for memory at least.
	// A Byzantine peer can therefore hold up a node for only that small a part of the time.
	demotionFactor = 200
	maxDemotion    = 2 * time.Hour
	// Each long download needs chunksLately of what the link has lately carried, which is 2 Mbit/s. While no
	// reply is arriving, the peers are only far away or silent, and another download may begin after a stagger for each that is open.
	chunksLately = 32
	lately       = 4 * time.Second
	stagger      = 500 * time.Millisecond
)

// A Meter remembers how fast each peer has been. Its zero value is ready, and it is safe for concurrent use.
type Meter struct {
	mu         sync.Mutex
	chunks     int                         // Of all downloads.
	fullChunks int                         // Those that were followed by another.
	arrivals   [8 * chunksLately]time.Time // Of the latest chunks, by their number.
	flowed     time.Time                   // When a chunk last came.
	won        time.Time                   // When a long reply was last found good.
	overtook   time.Time                   // When a reply last made others needless, which were then cancelled.
	latency    map[int]sample              // To the first chunk.
	perChunk   map[int]sample
	crossings  map[int]crossing
	trickles   map[int]trickle
	demoted    map[int]time.Time // Until when each peer is asked last.
}

type sample struct {
	took time.Duration
	at   time.Time
}

// A Download is one reply on its way.
type Download struct {
	Peer int

	meter              *Meter
	group              Group
	began, first, last time.Time
	longestWait        time.Duration // For any one chunk.
	chunks             int
	before, fullBefore int // The meter's chunks and full chunks when it began.
	traffic
}

// Begin notes that a peer has just been asked.
func (m *Meter) Begin(peer int, of Group) *Download {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.latency == nil {
		m.latency = map[int]sample{}
		m.perChunk = map[int]sample{}
		m.crossings = map[int]crossing{}
		m.trickles = map[int]trickle{}
		m.demoted = map[int]time.Time{}
	}
	now := time.Now()
	return &Download{Peer: peer, meter: m, group: of, began: now, last: now, traffic: traffic{asOf: now}, before: m.chunks, fullBefore: m.fullChunks}
}

// Progress notes that a chunk has arrived.
func (d *Download) Progress() {
	d.meter.mu.Lock()
	defer d.meter.mu.Unlock()
	now := time.Now()
	d.longestWait = max(d.longestWait, now.Sub(d.last))
	d.last = now
	if d.chunks == 0 {
		d.first = d.last
	}
	d.chunks++
	d.fromPeer = 0
	d.meter.chunks++
	d.meter.arrivals[d.meter.chunks%len(d.meter.arrivals)] = d.last
	d.meter.flowed = d.last
	if d.chunks > 1 {
		d.meter.fullChunks++
	}
	d.noteCrossing()
}

// HasRoom reports whether the link has lately carried enough to bear another long download beside so many. On a thin link they
// would each seem slow and be asked for again, and all the copies would share it. The newest of them began so long ago.
func (m *Meter) HasRoom(downloads int, newest time.Duration) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	needed := min(downloads*chunksLately, len(m.arrivals))
	if needed == 0 || m.chunks >= needed && time.Since(m.arrivals[(m.chunks+1-needed)%len(m.arrivals)]) < lately {
		return true
	}
	if m.won.IsZero() { // Until a long reply has come, silence may as well mean that the line is too thin for the first chunks.
		return false
	}
	patience := m.patience()
	return time.Since(m.flowed) >= max(lately, patience) && newest >= max(time.Duration(downloads)*stagger, patience)
}

// Silence returns how long it is since the last chunk, or else since the request.
func (d *Download) Silence() time.Duration {
	d.meter.mu.Lock()
	defer d.meter.mu.Unlock()
	return time.Since(d.last)
}

// AllSlow reports whether another peer should be asked for what these downloads are fetching. The
// timeout is how long a nearby peer may be silent. Each further download doubles the time that all
// of them are given to finish, since they may be slow only because they share a link.
// While all of them may be Byzantine, that does not lift the limit of longest timeouts.
func (m *Meter) AllSlow(timeout time.Duration, downloads ...*Download) bool {
	if len(downloads) == 0 {
		return true
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	thin := m.excuseFor(downloads)
	timeout = max(timeout, thin.timeout)
	usual := max(typical(m.perChunk), thin.perChunk)
	perChunk := max(timeout/chunksPerTimeout, leniency*usual)
	perCarried := max(timeout/quickChunksPerTimeout, leniency*usual)
	timeout += 2 * max(min(typical(m.latency), maxLatency), thin.perChunk)
	together := 0
	for _, d := range downloads {
		together += d.chunks
	}
	for _, d := range downloads {
		carried := m.chunks - d.before
		forOthers := max(0, carried-together) // Two slow rivals must not excuse each other.
		transfer := min(time.Duration(d.chunks)*perChunk, time.Duration(d.chunks+forOthers)*perCarried)
		if usual == 0 { // Nothing has finished yet, so the link may be full. All that it has carried counts.
			transfer = time.Duration(carried) * perChunk
		}
		earned := min(timeout+transfer, longest*timeout) << (len(downloads) - 1)
		if !IncludeHonest(downloads) {
			earned = min(earned, longest*timeout)
		}
		silence := timeout
		if d.chunks > 0 {
			silence += perChunk
		}
		behind := min(thin.behind, time.Since(d.began)-d.vacant)
		if time.Since(d.last) < silence+behind && time.Since(d.began) < earned+behind {
			return false
		}
	}
	return true
}

// typical is the median over the peers, so that a minority cannot choose it.
func typical(samples map[int]sample) time.Duration {
	recent := make([]time.Duration, 0, 16)
	for _, s := range samples {
		if time.Since(s.at) < memory {
			recent = append(recent, s.took)
		}
	}
	return median(recent)
}

func median(times []time.Duration) time.Duration {
	if len(times) == 0 {
		return 0
	}
	slices.Sort(times)
	return times[(len(times)-1)/2]
}

// typicalOfOthers is the median over all but one peer. Old samples count, since fetches may be rare.
func typicalOfOthers(samples map[int]sample, peer int) (took time.Duration, known bool) {
	others := make([]time.Duration, 0, 16)
	for other, s := range samples {
		if other != peer {
			others = append(others, s.took)
		}
	}
	return median(others), len(others) > 0
}

// demoteIfSlow demotes a peer whose reply has just ended, if the other peers would have been much quicker. It
// could otherwise answer truly, or say that it has nothing, at the slowest pace that is waited for. It needs m.mu.
func (d *Download) demoteIfSlow() {
	m := d.meter
	latency, latencyKnown := typicalOfOthers(m.latency, d.Peer)
	perChunk, rateKnown := typicalOfOthers(m.perChunk, d.Peer)
	if !latencyKnown || !rateKnown && d.chunks > 2 {
		return
	}
	expected := latency + time.Duration(m.chunks-d.before)*perChunk
	if took := time.Since(d.began); took > leniency*expected+jitter {
		m.demote(d.Peer, took-expected)
	}
}

// Won notes that the reply was checked and found good, while these rivals for the same thing were still open.
func (d *Download) Won(rivals ...*Download) {
	m := d.meter
	m.mu.Lock()
	defer m.mu.Unlock()
	d.demoteIfSlow()
	if d.chunks > 0 {
		m.latency[d.Peer] = sample{took: d.first.Sub(d.began), at: d.last}
	}
	if d.chunks > 2 { // Fewer say nothing of the rate, since the last may be short.
		m.perChunk[d.Peer] = sample{took: d.last.Sub(d.first) / time.Duration(d.chunks-1), at: d.last}
		m.won = time.Now()
	}
	for _, rival := range rivals {
		m.overtook = time.Now()
		if rival.began.Before(d.began) {
			m.demote(rival.Peer, d.began.Sub(rival.began))
		}
	}
}

// Failed notes that the reply has ended, and was of no use. An honest peer that has nothing says so in one chunk.
// A Byzantine one could send padding for as long as it is waited for, and then stop before it is overtaken.
func (d *Download) Failed() {
	d.meter.mu.Lock()
	defer d.meter.mu.Unlock()
	if d.chunks > 1 {
		d.meter.demote(d.Peer, time.Since(d.began))
	} else {
		d.demoteIfSlow()
	}
}

// demote needs m.mu.
func (m *Meter) demote(peer int, wasted time.Duration) {
	until := time.Now().Add(min(max(demotionFactor*wasted, memory), maxDemotion))
	if until.After(m.demoted[peer]) {
		m.demoted[peer] = until
	}
}

// Demotion returns for how much longer a peer should be asked last, or zero. That follows when it
// loses to a peer that was asked after it, sends a long reply that is of no use, or is much slower than the others.
func (m *Meter) Demotion(peer int) time.Duration {
	m.mu.Lock()
	defer m.mu.Unlock()
	return max(0, time.Until(m.demoted[peer]))
}

package pace

import "time"

// Chunks do not show what else is on a line. So a download is also told of all the bytes that arrive.
const (
	chunkBytes = 32 << 10
	// A reply trickles if it has had no chunk for trickleAfter, though its peer has sent trickleBytes more. That is more than heartbeats bring.
	trickleAfter = 10 * time.Second
	trickleBytes = 4 << 10
)

// traffic is what a download knows of those bytes.
type traffic struct {
	asOf time.Time
	// vacant is for how long the line has had room for its reply, since nothing else was on it.
	vacant   time.Duration
	fromPeer int // since the reply last trickled
}

// A trickle is when a peer's reply last did so.
type trickle struct {
	group Group
	at    time.Time
}

// Traffic notes how many more bytes the line has carried, and how many of them were in this peer's replies. It reports whether the reply
// should be waited for afresh. That is so if it trickles, and an honest peer's has too: the line is then so thin that a call which was given up would only leave its bytes in the way of the next.
func (d *Download) Traffic(all, fromPeer int) (arriving bool) {
	m := d.meter
	m.mu.Lock()
	defer m.mu.Unlock()
	now := time.Now()
	busy := time.Duration(leniency * float64(all) / (thinChunks * chunkBytes) * float64(m.patience()))
	d.vacant = max(0, d.vacant+now.Sub(d.asOf)-busy)
	d.asOf = now
	d.fromPeer += fromPeer
	if d.fromPeer < trickleBytes || now.Sub(d.last) < trickleAfter {
		return false
	}
	d.fromPeer = 0
	m.trickles[d.Peer] = trickle{group: d.group, at: now}
	peers := 0
	for _, t := range m.trickles {
		if t.group == d.group && now.Sub(t.at) < max(lineMemory, m.patience()) {
			peers++
		}
	}
	return peers > d.group.Faults
}

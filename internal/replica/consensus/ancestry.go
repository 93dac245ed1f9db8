package consensus

import (
	"encoding/binary"
	"fmt"
	"time"
)

// No parent can be checked across pruned blocks. So before a node skips any, it asks its peers for the fingerprint of its own last one.

// ancestryPatience is how long it waits for peers that do not say.
const ancestryPatience = 2 * time.Second

// genealogist is the driver's state for that.
type genealogist struct {
	askedAbout uint64
	askedSince time.Time
}

// maySkip reports whether the blocks that peers have beyond a gap can be taken for this node's own history.
func (d *driver) maySkip() bool {
	height := d.top()
	if height == 0 {
		return true
	}
	if d.askedAbout != height {
		d.askedAbout = height
		d.askedSince = time.Now()
	}
	sharing, unheard := 0, 0
	for i := range d.members() {
		p := &d.known[i]
		if !d.reachable(i) {
			continue
		}
		if p.ancestry == nil || p.ancestry.number != height {
			p.ancestry = &inquiry{kind: kindPrint, number: height}
			p.print = unknown
		}
		d.inquire(i, p.ancestry)
		if !p.ancestry.answered {
			unheard++
		} else if p.height > height && p.print == d.store.fingerprint(height) {
			sharing++
		}
	}
	return sharing > d.chain.faults || d.forkedAt == 0 && (unheard == 0 || time.Since(d.askedSince) >= ancestryPatience)
}

func (d *driver) onAncestry(from int, height uint64, fields [][]byte) {
	if len(fields) != 1 || len(fields[0]) != 8 || height != d.top() {
		return
	}
	own, theirs := d.store.fingerprint(height), fingerprint(binary.BigEndian.Uint64(fields[0]))
	d.known[from].print = theirs
	if theirs == unknown || theirs == own {
		return
	}
	d.known[from].suspect(height)
	strays := 0
	for _, p := range d.members() {
		if p.print == theirs {
			strays++
		}
	}
	if strays > d.chain.faults && d.forkedAt == 0 {
		d.noteFork(height, fmt.Sprintf("its group has two histories: its own block %d begins %016x, and %d peers have gone on from %016x instead. It keeps its own", height, own, strays, theirs))
	}
}

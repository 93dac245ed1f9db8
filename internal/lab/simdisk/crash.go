package simdisk

import (
	"maps"
	"math/rand/v2"
	"slices"
)

// AfterKill returns the disk as the next process would find it if this one were killed now: nothing is lost or
// synced, and nothing is locked. It also serves to keep a copy. The copy has the same size and no other fault
// set. Whoever uses the original goes on doing so, and cannot reach the copy.
func (d *Disk) AfterKill() *Disk {
	d.mu.Lock()
	defer d.mu.Unlock()
	copies := map[*inode]*inode{nil: nil}
	var copyOf func(*inode) *inode
	copyNames := func(to, from map[string]*inode) {
		for name, n := range from {
			to[name] = copyOf(n)
		}
	}
	copyOf = func(n *inode) *inode {
		if known, ok := copies[n]; ok {
			return known
		}
		c := &inode{seen: n.seen.clone(), stored: n.stored.clone(), dirty: maps.Clone(n.dirty)}
		if n.isFolder() {
			c = newFolder()
		}
		c.links = n.links
		c.modified = n.modified
		copies[n] = c
		copyNames(c.names, n.names)
		copyNames(c.storedNames, n.storedNames)
		return c
	}
	next := New(d.random)
	next.root = copyOf(d.root)
	next.used = d.used
	next.size = d.size
	for _, c := range d.unsynced {
		var same change
		for _, e := range c {
			same = append(same, edit{folder: copyOf(e.folder), name: e.name, to: copyOf(e.to)})
		}
		next.unsynced = append(next.unsynced, same)
	}
	return next
}

// AfterPowerCut is AfterKill for a machine that loses its power. Of what was not synced, it may keep nothing, a little,
// half or nearly all, and draws that apart for names and for bytes.
func (d *Disk) AfterPowerCut() *Disk {
	next := d.AfterKill()
	nameSurvives, pageSurvives := next.drawLuck(), next.drawLuck()
	for _, c := range next.unsynced {
		if nameSurvives() {
			c.store()
		}
	}
	next.unsynced = nil
	next.used = 0
	found := map[*inode]bool{}
	var restore func(n *inode)
	restore = func(n *inode) {
		if found[n] {
			n.links++
			return
		}
		found[n] = true
		n.links = 1
		n.cutPower(next.random, pageSurvives)
		next.used += n.seen.allocated()
		for _, name := range n.sortedNames() {
			restore(n.names[name])
		}
	}
	restore(next.root)
	return next
}

func (d *Disk) drawLuck() (survives func() bool) {
	chance := []float64{0, 0, 0.1, 0.5, 0.9}[d.random.IntN(5)]
	return func() bool { return d.random.Float64() < chance }
}

func (n *inode) dirtyPages() []int { return slices.Sorted(maps.Keys(n.dirty)) }

// cutPower leaves only what is stored, and whatever else happened to get there.
func (n *inode) cutPower(random *rand.Rand, survives func() bool) {
	if n.isFolder() {
		n.names = maps.Clone(n.storedNames)
		return
	}
	size := n.stored.size
	if size != n.seen.size && survives() {
		size = n.seen.size
		if grown := size - n.stored.size; grown > 0 && random.IntN(2) == 0 {
			size -= random.Int64N(grown)
		}
	}
	n.stored.resize(max(n.stored.size, n.seen.size))
	for _, i := range n.dirtyPages() {
		if i < len(n.stored.pages) && survives() {
			n.stored.pages[i] = tear(random, n.stored.pages[i], n.seen.page(i))
		}
	}
	n.stored.resize(size)
	n.seen = n.stored.clone()
	clear(n.dirty)
}

// tear returns the new page, or now and then a mixture of its sectors and the old one's.
func tear(random *rand.Rand, old, fresh *page) *page {
	if random.IntN(4) > 0 {
		return fresh
	}
	torn, other := old.value(), fresh.value()
	for at := 0; at < pageSize; at += sectorSize {
		if random.IntN(2) == 0 {
			copy(torn.bytes[at:at+sectorSize], other.bytes[at:])
		}
	}
	return &torn
}

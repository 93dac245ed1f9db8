// Package simdisk is a disk in memory that keeps no more than POSIX promises, and fails when it is told to.
//
// Like Linux, it has what programs see and what is stored. Syncing a file stores its bytes and length, and syncing a
// folder stores its names. A power cut keeps any of the rest, a sector or a name at a time.
//
// The same seed and calls give the same results. It starts no goroutine, and sleeps with no lock held, so it can
// be used in a testing/synctest bubble.
package simdisk

import (
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"korvane.example/korvane/internal/storage/vfs"
)

// defaultSize is the size of a disk that SetRoom has not limited.
const defaultSize = 1 << 40

// A Disk is safe for concurrent use.
type Disk struct {
	mu       sync.Mutex
	random   *rand.Rand
	root     *inode
	unsynced []change // oldest first
	// used and size are in bytes.
	used, size int64
	faults     faults
}

// An inode is a file or a folder.
type inode struct {
	// A folder has names, and a file has none.
	names, storedNames map[string]*inode

	seen, stored contents
	dirty        map[int]bool // the pages that the next sync will store
	links        int
	modified     time.Time
	locked       bool
}

func newFile() *inode { return &inode{dirty: map[int]bool{}, modified: time.Now()} }

func newFolder() *inode {
	return &inode{names: map[string]*inode{}, storedNames: map[string]*inode{}, modified: time.Now()}
}

func (n *inode) isFolder() bool { return n.names != nil }

func (n *inode) sortedNames() []string { return slices.Sorted(maps.Keys(n.names)) }

// An edit gives a name in a folder to an inode, or to none.
type edit struct {
	folder *inode
	name   string
	to     *inode
}

func (e edit) apply(names map[string]*inode) {
	if e.to == nil {
		delete(names, e.name)
	} else {
		names[e.name] = e.to
	}
}

// A change is stored whole or not at all.
type change []edit

func (c change) store() {
	for _, e := range c {
		e.apply(e.folder.storedNames)
	}
}

// New returns an empty disk, whose seed it draws.
func New(random *rand.Rand) *Disk {
	return &Disk{random: rand.New(rand.NewPCG(random.Uint64(), random.Uint64())), root: newFolder(), size: defaultSize}
}

// Mount makes the disk the contents of an absolute folder, for all who use package vfs. A folder that a program must
// make or sync goes within that one.
func (d *Disk) Mount(dir string) (unmount func()) {
	return vfs.Mount(dir, &view{disk: d, top: d.root, name: dir, prefix: dir + "/"})
}

// change makes a change that programs see at once.
func (d *Disk) change(edits ...edit) {
	for _, e := range edits {
		if e.to != nil {
			e.to.links++
		}
	}
	for _, e := range edits {
		if old := e.folder.names[e.name]; old != nil {
			old.links--
			if old.links == 0 {
				d.used -= old.seen.allocated()
			}
		}
		e.apply(e.folder.names)
		e.folder.modified = time.Now()
	}
	d.unsynced = append(d.unsynced, edits)
}

// storeNames stores a folder's changes. One that also touches another folder brings the earlier changes of that one.
func (d *Disk) storeNames(folder *inode) {
	folders := map[*inode]bool{folder: true}
	var due, rest []change
	for _, c := range slices.Backward(d.unsynced) {
		if !slices.ContainsFunc(c, func(e edit) bool { return folders[e.folder] }) {
			rest = append(rest, c)
			continue
		}
		due = append(due, c)
		for _, e := range c {
			folders[e.folder] = true
		}
	}
	for _, c := range slices.Backward(due) {
		c.store()
	}
	slices.Reverse(rest)
	d.unsynced = rest
}

// walk visits everything below a folder, in order of path.
func (n *inode) walk(prefix string, visit func(path string, n *inode)) {
	for _, name := range n.sortedNames() {
		visit(prefix+name, n.names[name])
		n.names[name].walk(prefix+name+"/", visit)
	}
}

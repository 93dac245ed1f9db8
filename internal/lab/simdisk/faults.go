package simdisk

import (
	"bytes"
	"syscall"
	"time"
)

// An Op is a kind of call that changes a disk.
type Op string

// These are all the kinds.
const (
	Create Op = "create" // of a file, a folder or a link
	Write  Op = "write"  // or truncate
	Sync   Op = "sync"
	Rename Op = "rename"
	Remove Op = "remove"
)

// A Call is an Op on a whole path. Size is how many bytes it writes.
type Call struct {
	Op   Op
	Path string
	Size int
}

type faults struct {
	failingSyncs int
	syncDelay    time.Duration
	countdown    int
	alarm        func()
	intercept    func(Call) error
}

func (d *Disk) set(change func(*faults)) {
	d.mu.Lock()
	defer d.mu.Unlock()
	change(&d.faults)
}

// FailSyncs fails the next n syncs with EIO. As on Linux, a file's pages then count as clean, stored or not. They
// can be read until the power is cut, and no later sync stores them.
func (d *Disk) FailSyncs(n int) { d.set(func(f *faults) { f.failingSyncs = n }) }

// SetSyncDelay has each sync take a random time, up to the longest.
func (d *Disk) SetSyncDelay(longest time.Duration) { d.set(func(f *faults) { f.syncDelay = longest }) }

// Before calls alarm before the nth next Op, counting from 1. The alarm may use the disk.
func (d *Disk) Before(n int, alarm func()) {
	d.set(func(f *faults) {
		f.countdown = n
		f.alarm = alarm
	})
}

// Intercept has a function see every Op beforehand, and fail it by returning an error. The function may use the disk.
func (d *Disk) Intercept(see func(Call) error) {
	d.set(func(f *faults) { f.intercept = see })
}

// SetRoom resizes the disk so that this many more bytes fit. A negative number lifts the limit.
func (d *Disk) SetRoom(free int64) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.size = d.used + free
	if free < 0 {
		d.size = defaultSize
	}
}

// perform does an Op, with the lock, once the faults have had their turn.
func (d *Disk) perform(call Call, do func() error) error {
	d.mu.Lock()
	d.faults.countdown--
	now := d.faults
	var delay time.Duration
	if call.Op == Sync && now.syncDelay > 0 {
		delay = time.Duration(d.random.Int64N(int64(now.syncDelay)))
	}
	d.mu.Unlock()
	if now.countdown == 0 {
		now.alarm()
	}
	if now.intercept != nil {
		if err := now.intercept(call); err != nil {
			return failure(string(call.Op), call.Path, err)
		}
	}
	if delay > 0 {
		time.Sleep(delay)
	}
	return d.look(string(call.Op), call.Path, do)
}

// look calls a function with the lock.
func (d *Disk) look(op, path string, do func() error) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	return failure(op, path, do())
}

func (d *Disk) sync(n *inode) error {
	fails := d.faults.failingSyncs > 0
	if fails {
		d.faults.failingSyncs--
	}
	switch {
	case fails && n.isFolder():
		return syscall.EIO
	case fails:
		n.store(d.drawLuck())
		return syscall.EIO
	case n.isFolder():
		d.storeNames(n)
	default:
		n.store(func() bool { return true })
	}
	return nil
}

// Rot flips a bit in one of the files whose paths on the disk match, and returns its path, or "" if there is none. Nil matches all.
func (d *Disk) Rot(match func(path string) bool) string {
	return d.spoil(match, func(p *page) {
		p.bytes[d.random.IntN(len(bytes.TrimRight(p.bytes[:], "\x00")))] ^= 1 << d.random.IntN(8)
	})
}

// MakeUnreadable is like Rot, but has a page fail every read with EIO, until all of it is written again.
func (d *Disk) MakeUnreadable(match func(path string) bool) string {
	return d.spoil(match, func(p *page) { p.unreadable = true })
}

// spoil harms a page that has more than zeros, since damage to the room that a file has set aside seldom matters.
func (d *Disk) spoil(match func(path string) bool, harm func(*page)) string {
	type victim struct {
		path  string
		file  *inode
		pages []int
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	var victims []victim
	d.root.walk("", func(path string, n *inode) {
		v := victim{path: path, file: n}
		for i, p := range n.seen.pages {
			if p != nil && p != zeros && p.bytes != zeros.bytes {
				v.pages = append(v.pages, i)
			}
		}
		if len(v.pages) > 0 && (match == nil || match(path)) {
			victims = append(victims, v)
		}
	})
	if len(victims) == 0 {
		return ""
	}
	v := victims[d.random.IntN(len(victims))]
	i := v.pages[d.random.IntN(len(v.pages))]
	spoilt := *v.file.seen.pages[i]
	harm(&spoilt)
	if v.file.stored.page(i) == v.file.seen.pages[i] {
		v.file.stored.pages[i] = &spoilt
	}
	v.file.seen.pages[i] = &spoilt
	return v.path
}

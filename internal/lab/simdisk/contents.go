package simdisk

import (
	"slices"
	"syscall"
)

const (
	pageSize = 4096
	// sectorSize is the most that a disk writes in one piece.
	sectorSize = 512
)

// A page never changes, so copies of a disk share it. Nil is a hole.
type page struct {
	bytes      [pageSize]byte
	unreadable bool
}

// zeros stands for every page of zeros that takes room. The log's files are mostly those.
var zeros = new(page)

func (p *page) value() page {
	if p == nil {
		return page{}
	}
	return *p
}

// contents are a file's bytes. Those past its size are zero.
type contents struct {
	pages []*page
	size  int64
}

func pagesFor(size int64) int { return int((size + pageSize - 1) / pageSize) }

func (c contents) clone() contents { return contents{pages: slices.Clone(c.pages), size: c.size} }

func (c contents) page(i int) *page {
	if i >= len(c.pages) {
		return nil
	}
	return c.pages[i]
}

func (c contents) allocated() (bytes int64) {
	for _, p := range c.pages {
		if p != nil {
			bytes += pageSize
		}
	}
	return bytes
}

func (c *contents) resize(size int64) {
	count := pagesFor(size)
	c.pages = append(c.pages[:min(count, len(c.pages))], make([]*page, max(0, count-len(c.pages)))...)
	if size < c.size && size%pageSize != 0 && c.pages[count-1] != nil {
		last := *c.pages[count-1]
		clear(last.bytes[size%pageSize:])
		c.pages[count-1] = &last
	}
	c.size = size
}

// read fills as much of the buffer as the file has bytes for.
func (c contents) read(buffer []byte, offset int64) (n int, _ error) {
	buffer = buffer[:max(0, min(int64(len(buffer)), c.size-offset))]
	for n < len(buffer) {
		at := offset + int64(n)
		p := c.pages[at/pageSize]
		if p == nil {
			p = zeros
		}
		if p.unreadable {
			return n, syscall.EIO
		}
		n += copy(buffer[n:], p.bytes[at%pageSize:])
	}
	return n, nil
}

// write writes a page at a time, for as long as there is room.
func (d *Disk) write(file *inode, data []byte, offset int64) (n int, _ error) {
	for n < len(data) {
		at := offset + int64(n)
		i := int(at / pageSize)
		old := file.seen.page(i)
		if old == nil && file.links > 0 {
			if d.isFull() {
				return n, syscall.ENOSPC
			}
			d.used += pageSize
		}
		next := old.value()
		count := copy(next.bytes[at%pageSize:], data[n:])
		if next.unreadable && count < pageSize {
			return n, syscall.EIO // The rest of the page would have to be read.
		}
		next.unreadable = false
		file.seen.resize(max(file.seen.size, at+int64(count)))
		file.seen.pages[i] = zeros
		if next != *zeros {
			file.seen.pages[i] = new(next)
		}
		file.dirty[i] = true
		n += count
	}
	return n, nil
}

func (d *Disk) isFull() bool { return d.used+pageSize > d.size }

func (d *Disk) truncate(file *inode, size int64) {
	for i := int(size / pageSize); i < len(file.seen.pages) && size < file.seen.size; i++ {
		file.dirty[i] = true
	}
	before := file.seen.allocated()
	file.seen.resize(size)
	if file.links > 0 {
		d.used += file.seen.allocated() - before
	}
}

// store stores the file's length, and those of its dirty pages that get through. All then count as clean.
func (n *inode) store(getsThrough func() bool) {
	n.stored.resize(n.seen.size)
	for _, i := range n.dirtyPages() {
		if i < len(n.stored.pages) && getsThrough() {
			n.stored.pages[i] = n.seen.pages[i]
		}
	}
	clear(n.dirty)
}

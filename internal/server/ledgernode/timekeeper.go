package ledgernode

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"korvane.example/korvane/internal/base/idle"
	"korvane.example/korvane/internal/core/ledger"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/internal/replica"
	"korvane.example/korvane/internal/storage/disk"
	"korvane.example/korvane/internal/storage/vfs"
)

const (
	// Readings of ledger transactions and reservations are submitted this often, so that a busy ledger has few such entries.
	readingsInterval = time.Second
	// Between a cycle's balance check and its commit they are held back for up to this long, to keep the log free for the cycle.
	busyReadingsInterval = 5 * time.Second

	// disputeWait is how long statements wait for the fourth replica, if the others' readings of a block disagree.
	disputeWait = 10 * time.Second

	// The file of readings is a ring of so many slots, each a height and a time in Unix milliseconds. That is
	// more blocks than a restart applies again, and far more than await their time while three replicas work.
	readingSlots = 1 << 14
	slotBytes    = 16
)

// A timekeeper reads this replica's clock for each block that needs a time, and has the log order the readings.
// It keeps them in a file, so that a block which is applied again after a restart keeps its first reading.
type timekeeper struct {
	node     *replica.Node
	books    *follower
	file     vfs.File
	unsynced atomic.Bool

	mu   sync.Mutex
	ring [readingSlots * slotBytes]byte // as the file has it
}

func newTimekeeper(n *replica.Node, books *follower) (*timekeeper, error) {
	path := filepath.Join(n.Config.DataDir, "readings")
	found, err := disk.ReadOrSalvage(path, n.Log)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	k := &timekeeper{node: n, books: books}
	copy(k.ring[:], found)
	// What was found may be only in the page cache, after a crash or a failed sync.
	if err := disk.WriteFile(path, k.ring[:]); err != nil {
		return nil, err
	}
	k.file, err = vfs.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return nil, err
	}
	n.Go(k.run)
	return k, nil
}

// observe reads the clock for the block that the ledger has just applied, unless it has done so before.
// If members can see the block, the reading is on the disk first. A replica that is catching up leaves that to the next beat.
func (k *timekeeper) observe(l *ledger.Ledger, visible bool) {
	if !l.NeedsTime() {
		return
	}
	height := l.Version()
	// A later block has the slot only if this one is long past.
	if slotHeight, _ := k.slot(height); slotHeight == height || slotHeight == height+readingSlots {
		return
	}
	slot := binary.BigEndian.AppendUint64(nil, height)
	slot = binary.BigEndian.AppendUint64(slot, uint64(k.node.Now().UnixMilli()))
	_, err := k.file.WriteAt(slot, offsetOf(height))
	if err == nil && visible {
		err = vfs.SyncData(k.file)
	}
	if err != nil {
		k.node.Fatal(fmt.Errorf("storing a reading of the clock: %w", err))
	}
	k.unsynced.Store(!visible)
	k.mu.Lock()
	defer k.mu.Unlock()
	copy(k.ring[offsetOf(height):], slot)
}

func offsetOf(height uint64) int64 { return int64(height%readingSlots) * slotBytes }

// slot returns what the file has in the place of a height, which may be the reading of another block.
func (k *timekeeper) slot(height uint64) (slotHeight uint64, ms int64) {
	k.mu.Lock()
	defer k.mu.Unlock()
	slot := k.ring[offsetOf(height):]
	return binary.BigEndian.Uint64(slot), int64(binary.BigEndian.Uint64(slot[8:]))
}

func (k *timekeeper) run(ctx context.Context) error {
	// Readings have been gathering since then.
	since := time.Now()
	// The log has been given the readings from this block on, and is given them again only after a while.
	submitted := uint64(math.MaxUint64)
	var disputes disputes
	for idle.Beat(ctx, replica.RetryInterval) == nil {
		if k.unsynced.Swap(false) {
			if err := vfs.SyncData(k.file); err != nil {
				return fmt.Errorf("syncing the readings of the clock: %w", err)
			}
		}
		var first, firstDisputed, endDisputed uint64
		var heights []uint64
		interval := readingsInterval
		k.books.View(func(l *ledger.Ledger) {
			first, heights = l.Unread(k.node.ID)
			firstDisputed, endDisputed = l.Disputed(k.node.ID)
			if l.Timed() < l.Settled() {
				interval = 0 // A statement may be waiting.
			} else if l.Busy() {
				interval = busyReadingsInterval
			}
		})
		if last, due := disputes.overdue(firstDisputed, endDisputed, time.Now()); due && k.node.Ready() {
			k.order(machine.Waited(k.node.ID, last))
		}
		switch {
		case len(heights) == 0 || !k.node.Ready():
			since = time.Now()
			continue
		case first == submitted:
			interval = max(interval, readingsInterval)
		case len(heights) == machine.MaxReadings:
			interval = 0
		}
		if time.Since(since) < interval {
			continue
		}
		k.submit(first, heights)
		submitted = first
		since = time.Now()
	}
	return nil
}

// submit gives the log this replica's readings of some blocks. For a block that it came to by a
// checkpoint it has none, and gives the present time: the other replicas' readings outweigh that.
func (k *timekeeper) submit(first uint64, heights []uint64) {
	readings := machine.Readings{Replica: k.node.ID, First: first}
	for _, height := range heights {
		slotHeight, ms := k.slot(height)
		if slotHeight != height {
			ms = k.node.Now().UnixMilli()
		}
		readings.UnixMS = append(readings.UnixMS, ms)
	}
	k.order(readings)
}

func (k *timekeeper) order(readings machine.Readings) {
	if share, ok := k.node.Attester.Sign(readings.Claim()); ok {
		_ = k.node.Orderer.Submit(readings.Entry(share)) // If the pool is full, a later turn tries again.
	}
}

// disputes remembers since when blocks have been waiting for a fourth reading.
type disputes struct {
	seen   []dispute // oldest first
	saidAt time.Time
}

type dispute struct {
	last  uint64 // the number of the last block that was waiting
	since time.Time
}

// overdue is given the blocks that wait now. It returns the last that has waited for disputeWait, once in each readingsInterval at most.
func (d *disputes) overdue(first, end uint64, now time.Time) (last uint64, due bool) {
	d.seen = slices.DeleteFunc(d.seen, func(s dispute) bool { return s.last < first || s.last >= end })
	if first < end && (len(d.seen) == 0 || d.seen[len(d.seen)-1].last < end-1) {
		d.seen = append(d.seen, dispute{last: end - 1, since: now})
	}
	for len(d.seen) > 1 && now.Sub(d.seen[1].since) >= disputeWait {
		d.seen = d.seen[1:]
	}
	if len(d.seen) == 0 || now.Sub(d.seen[0].since) < disputeWait || now.Sub(d.saidAt) < readingsInterval {
		return 0, false
	}
	d.saidAt = now
	return d.seen[0].last, true
}

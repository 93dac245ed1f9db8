package replica

import (
	"context"
	"errors"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"korvane.example/korvane/internal/base/idle"
	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/storage/archive"
	"korvane.example/korvane/internal/storage/disk"
	"korvane.example/korvane/internal/storage/vfs"
)

// lossFile is there while a blob that may be of a recent day is known to be lost. It is empty.
const lossFile = "lost-blob"

// An inventory lists the archived days of one state machine that are wholly on this node's disks.
// A day enters it when the node archives a day that it has, or once the scrub has read all of it.
//
// To read years of history takes days, so the list outlasts a restart. A day's blobs are spread over
// the data folder and the archive folder, and either may be lost or rolled back alone. Each folder
// therefore has a copy of the list, and a day counts only if both name it and the folders are paired.
type inventory struct {
	// copying is held, before mu, while the data folder's copy or its lossFile is read back, written or removed. It never waits for the archive folder.
	copying sync.Mutex

	mu      sync.Mutex
	days    map[uint32]bool
	unsaved bool
	// losses counts the times that blobs of unknown days were lost. What the scrub read before a loss proves nothing.
	losses uint64
	// garbled counts the blobs of unknown days that a move gave up, and sought those of them since which the scrub has read every recent day.
	garbled, sought uint64
	// repairing has the recent days for which the scrub is asking the peers.
	repairing []uint32
	// folder is the archive folder that the list is about, or nil. Only whoever saves the list uses it.
	folder fs.FileInfo
	// departures is the cold storage's count as of that folder. Another may come, take a move and go between two looks.
	departures atomic.Uint64
}

func (v *inventory) set(date uint32, whole bool) {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.setLocked(date, whole)
}

// beginCheck returns a function for the scrub to call once it has read all of a day. That enters the day, unless there has been a loss meanwhile.
func (v *inventory) beginCheck(date uint32) (confirm func() (entered bool)) {
	v.mu.Lock()
	defer v.mu.Unlock()
	losses := v.losses
	return func() bool {
		v.mu.Lock()
		defer v.mu.Unlock()
		if v.losses == losses {
			v.setLocked(date, true)
		}
		return v.losses == losses
	}
}

// beginRecentRound returns a function for the scrub to call once it has read all the days that are not archived.
func (v *inventory) beginRecentRound(lossPath string) (finish func() error) {
	v.mu.Lock()
	defer v.mu.Unlock()
	garbled := v.garbled
	return func() error {
		v.copying.Lock()
		defer v.copying.Unlock()
		v.mu.Lock()
		v.sought = garbled
		lostSince := v.garbled != garbled || len(v.repairing) > 0
		v.mu.Unlock()
		if lostSince {
			return nil
		}
		return removeIfThere(lossPath)
	}
}

// recallLoss is for a start. A loss that the last process knew of stands until the scrub has read the recent days.
func (v *inventory) recallLoss(lossPath string) {
	if _, err := vfs.Stat(lossPath); !errors.Is(err, fs.ErrNotExist) {
		v.garbled++
	}
}

func removeIfThere(path string) error {
	if err := vfs.Remove(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// beginRepair notes that a blob of a recent day is missing. The day may have been archived since the scrub's round began.
func (v *inventory) beginRepair(date uint32, lossPath string) error {
	v.copying.Lock()
	defer v.copying.Unlock()
	v.mu.Lock()
	begun := slices.Contains(v.repairing, date)
	if !begun {
		v.repairing = append(v.repairing, date)
	}
	v.setLocked(date, false)
	v.mu.Unlock()
	if begun {
		return nil
	}
	return disk.WriteFile(lossPath, nil)
}

// endRepair reports whether one had begun.
func (v *inventory) endRepair(date uint32) bool {
	v.mu.Lock()
	defer v.mu.Unlock()
	begun := slices.Contains(v.repairing, date)
	v.repairing = slices.DeleteFunc(v.repairing, func(other uint32) bool { return other == date })
	return begun
}

// enterUnlessSuspect adds a day that is being archived, unless a blob that is known to be lost may be that day's.
func (v *inventory) enterUnlessSuspect(date uint32) {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.setLocked(date, !slices.Contains(v.repairing, date) && v.sought == v.garbled)
}

// doubt takes every day off the list, and removes the data folder's copy, without which the other names no day. That needs no room for data.
func (v *inventory) doubt(path, lossPath string) error {
	v.copying.Lock()
	defer v.copying.Unlock()
	v.mu.Lock()
	v.unsaved = v.unsaved || len(v.days) > 0
	v.days = nil
	v.losses++
	v.garbled++
	v.mu.Unlock()
	if err := removeIfThere(path); err != nil {
		return err
	}
	return errors.Join(disk.SyncDir(filepath.Dir(path)), disk.WriteFile(lossPath, nil))
}

func (v *inventory) setLocked(date uint32, whole bool) {
	if v.days[date] == whole {
		return
	}
	if v.days == nil {
		v.days = map[uint32]bool{}
	}
	if whole {
		v.days[date] = true
	} else {
		delete(v.days, date)
	}
	v.unsaved = true
}

func (v *inventory) has(date uint32) bool {
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.days[date]
}

func (v *inventory) changed() bool {
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.unsaved
}

// archivedDays returns the days that belong in the archive folder, oldest first.
func archivedDays(contents archive.Contents) []archive.Shelf {
	return slices.DeleteFunc(slices.Clone(contents.Past), func(day archive.Shelf) bool { return day.Date >= contents.From })
}

// noteArchived adds the days that the node's own checkpoint is about to archive. A node has all of
// every day that is not archived yet, because it restores no checkpoint without those, unless it has found a blob lost.
func (c *checkpoints) noteArchived(before, after archive.Contents) {
	if after.From == before.From {
		return
	}
	for _, day := range archivedDays(after) {
		if day.Date >= before.From {
			c.inventory.enterUnlessSuspect(day.Date)
		}
	}
}

// inventoryPath is that of the data folder's copy of the list.
func (c *checkpoints) inventoryPath() string {
	return filepath.Join(filepath.Dir(c.dir), "archived-days")
}

func (c *checkpoints) lossPath() string { return filepath.Join(filepath.Dir(c.dir), lossFile) }

// followFolder makes the list be about the archive folder that is now there. What was known of one that has gone is void.
func (c *checkpoints) followFolder() {
	v := &c.inventory
	departures := c.fetcher.coldStorage.departures.Load() // It comes first, so that none is counted as seen too soon.
	var now fs.FileInfo
	if folder := c.fetcher.coldStorage.folder.Load(); folder != nil {
		now = folder.identity
	}
	departed := departures != v.departures.Load()
	if !departed && (now == nil && v.folder == nil || vfs.SameFile(now, v.folder)) {
		return
	}
	if departed || v.folder != nil {
		v.mu.Lock()
		v.days = nil
		v.losses++
		v.unsaved = false // The lists on the disks stay true of that folder, which may come back.
		v.mu.Unlock()
	}
	v.folder = now
	v.departures.Store(departures)
	if now != nil {
		c.loadInventory()
	}
	if now != nil && c.MissingDays() > 0 {
		c.scrubArchivedSoon()
	}
}

func (c *checkpoints) loadInventory() {
	v := &c.inventory
	folder, err := c.fetcher.coldStorage.hold(v.folder)
	if err != nil {
		return
	}
	defer folder.Close()
	if !c.fetcher.isPaired(folder) {
		return
	}
	parse := func(path string, data []byte) []uint32 {
		dates, err := parseSealed(path, data, func(r *wire.Reader) []uint32 { return wire.List(r, 1, (*wire.Reader).Uint32) })
		if err != nil {
			c.self.Fatal(err)
		}
		return dates
	}
	list, _ := readSealedIn(folder, c.name+daysSuffix) // A list that is missing or damaged names no day.
	archived := parse(filepath.Join(folder.Name(), c.name+daysSuffix), list)
	v.copying.Lock()
	defer v.copying.Unlock()
	list, _ = readSealed(c.inventoryPath(), c.self.Log)
	for _, date := range parse(c.inventoryPath(), list) {
		if _, inBoth := slices.BinarySearch(archived, date); inBoth {
			v.set(date, true)
		}
	}
}

// keepInventory saves each change of the list. It has a goroutine of its own, since the archive folder may be slow.
func (c *checkpoints) keepInventory(ctx context.Context) {
	for idle.Beat(ctx, time.Second) == nil {
		if c.inventory.changed() {
			_ = c.fetcher.coldStorage.look() // One folder's list must not be written to another. The watcher reports any failure.
		}
		c.followFolder()
		if err := c.saveInventory(); err != nil {
			c.self.Log.Error("cannot save the list of archived days, and will try again", "state_machine", c.name, "err", err)
			idle.For(ctx, coldStorageRetry)
		}
	}
}

func (c *checkpoints) saveInventory() error {
	v, path := &c.inventory, c.inventoryPath()
	if !v.changed() {
		return nil
	}
	v.copying.Lock()
	v.mu.Lock()
	dates := slices.Sorted(maps.Keys(v.days))
	v.unsaved = false
	v.mu.Unlock()
	data := wire.AppendList(nil, dates, func(date uint32, b []byte) []byte { return wire.AppendUint(b, date) })
	err := errors.Join(disk.MkdirAll(filepath.Dir(path)), writeSealed(path, data))
	v.copying.Unlock()
	err = errors.Join(err, c.saveInArchiveFolder(data))
	if err != nil {
		v.mu.Lock()
		v.unsaved = true
		v.mu.Unlock()
	}
	if errors.Is(err, errReplaced) {
		return nil // The next beat follows the other folder.
	}
	return err
}

// saveInArchiveFolder saves the list only in the folder that it is about. That may hang at any step, and another then have its path.
func (c *checkpoints) saveInArchiveFolder(list []byte) error {
	cold := c.fetcher.coldStorage
	if c.inventory.folder == nil {
		if err := disk.MkdirAll(cold.dir); err != nil {
			return err
		}
	}
	folder, err := cold.hold(c.inventory.folder)
	if err != nil {
		return err
	}
	defer folder.Close()
	return c.fetcher.saveList(folder, c.inventory.departures.Load(), c.name, list)
}

// MissingDays counts the archived days of this state machine that the node is not known to have in full.
func (c *checkpoints) MissingDays() (missing uint32) {
	for _, day := range archivedDays(c.loaded()) {
		if !c.listHolds() || !c.inventory.has(day.Date) {
			missing++
		}
	}
	return missing
}

// listHolds reports whether the list is about the folder that is open, and all of that folder can be read. Whoever keeps
// the list may not know that a folder has gone: it waits for the next to open, which takes days if the index has to be rebuilt.
func (c *checkpoints) listHolds() bool {
	cold := c.fetcher.coldStorage
	if folder := cold.folder.Load(); folder != nil && folder.store.Partial() {
		return false
	}
	return c.inventory.departures.Load() == cold.departures.Load()
}

// doubtArchivedDays is for a blob that is lost, of nobody knows which day. No day counts again until the scrub has read it, even after a crash.
func (all *Followers) doubtArchivedDays() (err error) {
	for _, c := range all.byName {
		err = errors.Join(err, c.inventory.doubt(c.inventoryPath(), c.lossPath()))
		c.scrubArchivedSoon()
	}
	return err
}

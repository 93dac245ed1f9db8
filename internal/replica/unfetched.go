package replica

import (
	"errors"
	"io/fs"
	"slices"
	"sync"
	"sync/atomic"

	"korvane.example/korvane/internal/storage/archive"
	"korvane.example/korvane/internal/storage/disk"
	"korvane.example/korvane/internal/storage/vfs"
)

// unfetchedFile is there from a state sync past archived days until the scrub has stored them all. It is empty.
const unfetchedFile = "unfetched-days"

// unfetched tells a node that has never had some archived days from one whose archive folder is only away.
type unfetched struct {
	path    string
	pending atomic.Bool

	mu sync.Mutex // held to write or remove the file
	// before is the first day that the state sync did not leave to the scrub. After a restart every round covers those.
	before uint32
}

func recallUnfetched(path string) *unfetched {
	u := &unfetched{path: path}
	_, err := vfs.Stat(path)
	u.pending.Store(!errors.Is(err, fs.ErrNotExist))
	return u
}

func (u *unfetched) any() bool { return u.pending.Load() }

// note comes before a checkpoint of the peers is saved in place of the node's own.
func (u *unfetched) note(own, theirs archive.Contents) error {
	if !slices.ContainsFunc(archivedDays(theirs), func(day archive.Shelf) bool { return day.Date >= own.Today.Date }) {
		return nil
	}
	u.mu.Lock()
	defer u.mu.Unlock()
	u.before = theirs.From
	u.pending.Store(true)
	return disk.WriteFile(u.path, nil)
}

// stored is for a round that has left none of some contents' archived days missing.
func (u *unfetched) stored(contents archive.Contents) error {
	u.mu.Lock()
	defer u.mu.Unlock()
	if !u.any() || contents.From < u.before {
		return nil
	}
	if err := removeIfThere(u.path); err != nil {
		return err
	}
	u.pending.Store(false)
	return nil
}

// daysToFetch returns the most archived days that a state machine of this process lacks and has yet to try for, or has never had and cannot store.
// A day that no peer gives, or storage that is away, would otherwise make a whole group seem down.
func (all *Followers) daysToFetch() (days uint32) {
	for _, c := range all.byName {
		if c.awaited() && (c.unfetched.any() || c.fetcher.coldStorage.mounted() && c.listHolds()) {
			missing := c.MissingDays()
			days = max(days, missing-min(missing, c.daysGivenUp.Load()))
		}
	}
	return days
}

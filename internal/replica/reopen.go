package replica

import (
	"context"
	"fmt"
	"path/filepath"
	"time"

	"korvane.example/korvane/internal/base/idle"
	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/storage/disk"
	"korvane.example/korvane/internal/storage/vfs"
)

// closureFile says whether the folder is closed to earlier releases only for a motion's sake.
const closureFile = "closed-for-motion"

// A closure is a raise of the folder's format that can be taken back, since nothing has been saved by the later version.
type closure struct {
	from   int   // the version before, or 0 if there is no closure
	lapses int64 // of the last motion that needs it
}

func readClosure(r *wire.Reader) (c closure) {
	c.from = int(r.Uint32())
	c.lapses = r.Int()
	return c
}

// keep needs f.raising.
func (f *DataFolder) keep(c closure) error {
	if c == *f.closure.Load() {
		return nil
	}
	if err := f.Write(closureFile, wire.AppendInt(wire.AppendUint(nil, c.from), c.lapses)); err != nil {
		return fmt.Errorf("noting why %s is closed: %w", f.config.DataDir, err)
	}
	f.closure.Store(&c)
	return nil
}

// CloseFor is Raise for a switch that may never come. It lapses at a time in Unix milliseconds.
func (f *DataFolder) CloseFor(version int, lapses int64) error {
	f.raising <- struct{}{}
	defer func() { <-f.raising }()
	c := *f.closure.Load()
	if c.from == 0 && version <= f.Version() {
		return nil
	}
	if c.from == 0 {
		c.from = f.Version()
	}
	if err := f.keep(closure{from: c.from, lapses: max(c.lapses, lapses)}); err != nil {
		return err
	}
	return f.raise(version)
}

// reopen takes back CloseFor, if its motions are over and no Raise has confirmed it.
func (f *DataFolder) reopen(over func(closure) bool) error {
	f.raising <- struct{}{}
	defer func() { <-f.raising }()
	c := *f.closure.Load()
	if c.from == 0 || !over(c) {
		return nil
	}
	// The marks go first, since one above the label would refuse every release.
	for version := f.Version(); version > c.from; version-- {
		if err := vfs.RemoveAll(filepath.Join(f.config.DataDir, fmt.Sprint(formatMark, formatOf(version)))); err != nil {
			return err
		}
	}
	if err := disk.SyncDir(f.config.DataDir); err != nil {
		return err
	}
	if err := f.write(formatOf(c.from)); err != nil {
		return fmt.Errorf("lowering the format of %s: %w", f.config.DataDir, err)
	}
	f.log.Info("no switch has come, so the data folder is open to earlier releases again", "protocol_version", c.from)
	return f.keep(closure{})
}

// Follow brings a worker's folder to the version of its council process's. It goes back only if no Raise has confirmed it.
func (f *DataFolder) Follow(version int) error {
	switch {
	case version > f.Version():
		return f.CloseFor(version, 0)
	case version < f.Version():
		return f.reopen(func(c closure) bool { return version <= c.from })
	}
	return nil
}

// reopenAfterLapses opens the folder again once no motion for which it was closed can bring a switch.
//
// A switch counts only before the cut at which its motion lapses, and that cut enacts it at the latest. The council and both
// ledgers take the amendment before that cycle's commit, and their Raise then ends the closure for good.
func (n *Node) reopenAfterLapses(ctx context.Context) error {
	for idle.Beat(ctx, idle.RestPeriod) == nil {
		err := n.Folder.reopen(func(c closure) bool {
			lapses := time.UnixMilli(c.lapses)
			return n.Ready() && n.Now().After(lapses) && n.Health.standing().settled > n.Net().Due(lapses)
		})
		if err != nil {
			return err
		}
	}
	return nil
}

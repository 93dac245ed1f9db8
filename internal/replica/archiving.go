package replica

import (
	"context"
	"encoding/binary"
	"errors"
	"path/filepath"
	"slices"
	"time"

	"korvane.example/korvane/internal/base/idle"
	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/storage/archive"
	"korvane.example/korvane/internal/storage/disk"
	"korvane.example/korvane/internal/storage/vfs"
	"korvane.example/korvane/protocol"
)

// unarchivedDays is how many days before the present one no rules can have archived.
const unarchivedDays = 2

// untilOutdated returns a context for work on a block or a checkpoint of some day and height. It ends if the work takes long, and the peers agree
// on a checkpoint so much later that they may have archived that day, or in which the oldest day that the work may read is archived.
// A node that is cut off may see that come true days after the work began.
func (c *checkpoints) untilOutdated(ctx context.Context, day, oldest protocol.Date, height uint64) (_ context.Context, done func()) {
	if day == 0 {
		return ctx, func() {}
	}
	working, giveUp := context.WithCancel(ctx)
	watch := time.AfterFunc(skipAfter, func() {
		for ; working.Err() == nil; idle.For(working, skipAfter) {
			if o, holders := c.agreed(ctx); len(holders) > 0 && o.height > height && (o.day > day.AddDays(unarchivedDays) || o.from > oldest) {
				giveUp()
			}
		}
	})
	return working, func() {
		watch.Stop()
		giveUp()
	}
}

// watchColdStorage opens the archive folder whenever it comes.
func (f *Fetcher) watchColdStorage(ctx context.Context) error {
	for ctx.Err() == nil {
		wait := coldStorageWatch
		if err := f.coldStorage.look(); errors.Is(err, disk.ErrUnknownFormat) {
			return err
		} else if err != nil {
			f.Log.Error("cannot open the archive folder, and will try again", "folder", f.coldStorage.dir, "err", err)
			wait = coldStorageRetry
		}
		idle.For(ctx, idle.UntilBeat(wait))
	}
	return nil
}

// pendingMoveFile has the time up to which files are to be moved, while that fails.
const pendingMoveFile = "pending-move"

// moveHistory moves old blobs to the archive folder, whenever a state machine has archived a day.
func (all *Followers) moveHistory(ctx context.Context, f *Fetcher) error {
	path := filepath.Join(all.Config.DataDir, pendingMoveFile)
	pending, err := loadSealed(path, all.Log, (*wire.Reader).Int)
	if err != nil {
		return err
	}
	if pending != 0 {
		f.coldStorage.archive(time.Unix(0, pending))
	}
	for {
		select {
		case before := <-f.coldStorage.archived:
			for err := all.move(ctx, f, before); err != nil && ctx.Err() == nil; err = all.move(ctx, f, before) {
				err = errors.Join(err, writeSealed(path, wire.AppendInt(nil, before.UnixNano())))
				f.coldStorage.moveFails.Store(true)
				all.Log.Error("cannot move history to the archive folder, and will try again", "folder", f.coldStorage.dir, "err", err)
				idle.For(ctx, coldStorageRetry)
			}
			if ctx.Err() == nil {
				_ = vfs.Remove(path) // If it stays, the next start finds nothing to move.
				f.coldStorage.moveFails.Store(false)
			}
		case <-ctx.Done():
			return nil
		}
	}
}

// move empties the files of blobs from before a time. A file's age does not prove that its blobs are of archived
// days: a rebuild writes many days at once, and the state machines of a process may be days apart.
func (all *Followers) move(ctx context.Context, f *Fetcher, before time.Time) error {
	for _, c := range all.byName {
		if err := c.awaitContents(ctx); err != nil {
			return err
		}
	}
	var lasting, current hashSet
	var earliest []protocol.Hash
	for _, c := range all.byName {
		if err := c.listAtHand(ctx, &lasting, &current); err != nil {
			return err
		}
		volume, err := c.firstToLeaveDataFolder(ctx)
		if err != nil {
			return err
		}
		earliest = append(earliest, volume...)
	}
	put := func(blobs ...[]byte) error { return f.coldStorage.add(earliest, blobs...) }
	if all.Config.ArchiveDir != "" {
		put = f.coldStorage.putIfMarked
	}
	slices.Sort(lasting)
	slices.Sort(current)
	moved, err := f.Blobs.Move(before, current.has, func(blobs map[protocol.Hash][]byte) error {
		idle.For(ctx, f.untilCalm())
		var stay, leave [][]byte
		for hash, data := range blobs {
			if lasting.has(hash) {
				stay = append(stay, data)
			} else {
				leave = append(leave, data)
			}
		}
		if err := put(leave...); err != nil {
			return err
		}
		if err := f.unpairOthers(leave); err != nil {
			return err
		}
		return f.putLasting(stay...)
	}, all.doubtArchivedDays)
	if moved > 0 {
		all.Log.Info("moved history to the archive folder", "bytes", moved)
	}
	if errors.Is(err, errStandIn) {
		for _, c := range all.byName {
			c.scrubArchivedSoon()
		}
	}
	return err
}

// firstToLeaveDataFolder returns the oldest volume of the archived days that are kept which is not in the data folder, if there is one.
func (c *checkpoints) firstToLeaveDataFolder(ctx context.Context) ([]protocol.Hash, error) {
	contents := c.loaded()
	for _, shelf := range archivedDays(contents) {
		if shelf.Date < uint32(c.keptFrom(contents.Today.Date)) {
			continue
		}
		day, err := contents.Day(shelf, c.fetch(c.about(ctx)))
		if err != nil {
			return nil, err
		}
		for _, volume := range day.SerialHashes() {
			if !c.fetcher.hasAtHand(volume) {
				return []protocol.Hash{volume}, nil
			}
		}
	}
	return nil, nil
}

// A hashSet has the first bytes of some hashes, and can be asked once it is sorted. A false hit only keeps a blob in the data folder.
type hashSet []uint64

func (s *hashSet) add(hashes ...protocol.Hash) {
	for _, hash := range hashes {
		*s = append(*s, binary.BigEndian.Uint64(hash[:]))
	}
}

func (s hashSet) has(hash protocol.Hash) bool {
	_, found := slices.BinarySearch(s, binary.BigEndian.Uint64(hash[:]))
	return found
}

// listAtHand adds the blobs that a start or a rebuild of the state machine needs. The lasting ones are the days' lists and the volumes of
// lasting records, which it always will. The current ones are all the rest of the days that are not archived, and what a state sync is gathering.
func (c *checkpoints) listAtHand(ctx context.Context, lasting, current *hashSet) error {
	current.add(c.archive.KeptInMemory()...) // Memory comes first: a hash leaves it only after the contents have it.
	c.mu.Lock()
	*current = append(*current, c.incoming...)
	contents := c.contents
	c.mu.Unlock()
	ctx = c.about(ctx)
	for _, shelf := range contents.Days() {
		day, err := contents.Day(shelf, c.fetch(ctx))
		if err != nil {
			return err
		}
		lasting.add(shelf.Hash)
		lasting.add(day.Lasting...)
		if shelf.Date >= contents.From {
			if err := c.listCurrent(ctx, day, current); err != nil {
				return err
			}
		}
	}
	return nil
}

func (c *checkpoints) listCurrent(ctx context.Context, day archive.Day, current *hashSet) error {
	for _, volume := range day.SerialHashes() {
		idle.For(ctx, c.self.untilCalm())
		kept, err := c.kept(ctx, volume)
		if err != nil {
			return err
		}
		current.add(volume)
		current.add(kept...)
	}
	return nil
}

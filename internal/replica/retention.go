package replica

import (
	"context"
	"time"

	"korvane.example/korvane/internal/base/idle"
	"korvane.example/korvane/internal/storage/blob"
	"korvane.example/korvane/protocol"
)

// An operator may have a node delete old days from its archive folder. That has only what is read about the past. Used ids,
// and all else that keeps a thing from acting twice, are lasting records or of days that are not archived, and stay in the data folder.

// keptFrom returns the first day whose archived records the node keeps. It goes by the state machine's day, which no one host's clock can move.
func (c *checkpoints) keptFrom(today uint32) protocol.Date {
	if c.self.Config == nil || c.self.Config.ArchiveDays == 0 || !protocol.Date(today).Valid() {
		return 0
	}
	return protocol.Date(today).AddDays(-c.self.Config.ArchiveDays)
}

func (all *Followers) expireHistory(ctx context.Context, f *Fetcher) error {
	for wait := firstScrub; all.Config.ArchiveDays > 0 && idle.For(ctx, wait) == nil; wait = scrubEvery {
		if err := all.expire(ctx, f.coldStorage); err != nil && ctx.Err() == nil {
			all.Log.Error("cannot delete old history from the archive folder, and will try again", "folder", f.coldStorage.dir, "err", err)
		}
	}
	return nil
}

// expire deletes the files that were last written before the first day that is kept. Those can have nothing of a later one.
func (all *Followers) expire(ctx context.Context, cold *coldStorage) error {
	before := time.Now()
	for _, c := range all.byName {
		if err := c.awaitContents(ctx); err != nil {
			return err
		}
		from := c.keptFrom(c.loaded().Today.Date)
		if from == 0 {
			return nil
		}
		if from.Midnight().Before(before) {
			before = from.Midnight()
		}
	}
	cold.counting.Lock()
	defer cold.counting.Unlock()
	cold.changing.Lock()
	defer cold.changing.Unlock()
	folder := cold.folder.Load()
	if folder == nil || folder.store.ReadOnly() || !cold.isAt(folder.identity) {
		return nil
	}
	if cold.expired == nil {
		cold.expired = map[string]bool{}
	}
	had, _ := blob.Sizes(cold.dir)
	deleted, err := folder.store.Expire(before)
	has, _ := blob.Sizes(cold.dir)
	for name := range had {
		if _, left := has[name]; !left {
			cold.expired[name] = true
		}
	}
	if deleted > 0 {
		all.Log.Info("deleted old history from the archive folder", "before", protocol.DateOf(before), "bytes", deleted)
	}
	return err
}

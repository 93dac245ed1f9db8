package replica

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"korvane.example/korvane/internal/base/idle"
	"korvane.example/korvane/internal/storage/archive"
	"korvane.example/korvane/protocol"
)

const (
	scrubBytesPerSecond = 32 << 20 // for all of a process's state machines together
	firstScrub          = 2 * time.Second
	scrubEvery          = time.Hour
	scrubArchivedEvery  = 24 * time.Hour
)

// scrub reads the days that are not archived, slowly and over and over. Reading a blob checks
// it, and one that fails is fetched from a peer, so damage is found while there are good copies.
func (c *checkpoints) scrub(ctx context.Context) error {
	for wait := firstScrub; c.untilScrub(ctx, wait, nil); wait = scrubEvery {
		contents := c.loaded()
		for _, day := range contents.Days() {
			if day.Date >= contents.From {
				if err := c.scrubDay(ctx, contents, day, c.fetcher.put, func() {}); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

// scrubArchived does the same for the archive folder. That is also how a rebuilt node, which is ready
// long before, gets it back.
func (c *checkpoints) scrubArchived(ctx context.Context) error {
	c.loadInventory()
	go c.keepInventory(ctx)
	for wait := firstScrub; c.untilScrub(ctx, wait, c.stateSynced); {
		wait = scrubArchivedEvery
		if err := c.scrubArchivedDays(ctx); err != nil && ctx.Err() == nil {
			c.self.Log.Error("cannot repair the archive folder, and will try again", "state_machine", c.name, "err", err)
			wait = coldStorageRetry
		}
	}
	return nil
}

// scrubArchivedDays makes one round, and begins with the days that the node lacks. A round may outlast
// the process, so the rest come in any order. It ends early after a state sync, which brings more to fetch.
func (c *checkpoints) scrubArchivedDays(ctx context.Context) error {
	contents := c.loaded()
	var missing, whole []archive.Shelf
	for _, day := range archivedDays(contents) {
		if c.inventory.has(day.Date) {
			whole = append(whole, day)
		} else {
			missing = append(missing, day)
		}
	}
	first := rand.N(len(whole) + 1)
	days := slices.Concat(missing, whole[first:], whole[:first])
	for _, day := range days {
		if len(c.stateSynced) > 0 {
			return nil
		}
		lacks := func() { c.inventory.set(day.Date, false) }
		if err := c.scrubDay(ctx, contents, day, c.fetcher.coldStorage.put, lacks); err != nil {
			return err
		}
		c.inventory.set(day.Date, true)
	}
	if len(days) > 0 {
		c.self.Log.Info("all archived history is here", "state_machine", c.name, "days", len(days))
	}
	return nil
}

// untilScrub waits so long, or until it is told to begin sooner, and then until the node is ready.
func (c *checkpoints) untilScrub(ctx context.Context, wait time.Duration, sooner <-chan struct{}) bool {
	select {
	case <-time.After(wait):
	case <-sooner:
	case <-ctx.Done():
	}
	for !c.self.Ready() && idle.For(ctx, firstScrub) == nil {
	}
	return ctx.Err() == nil
}

// hasStateSynced has the archived days looked over now. A checkpoint from the peers came without them.
func (c *checkpoints) hasStateSynced() {
	select {
	case c.stateSynced <- struct{}{}:
	default:
	}
}

// scrubDay reads a day's list, its volumes and the blobs that they keep, and puts those that are missing.
// It calls lacks before it asks the peers for any.
func (c *checkpoints) scrubDay(ctx context.Context, contents archive.Contents, shelf archive.Shelf, put func(...[]byte) error, lacks func()) error {
	read := 0
	check := func(hashes ...protocol.Hash) error {
		return c.fetcher.gatherInto(ctx, put, slices.DeleteFunc(slices.Clone(hashes), func(hash protocol.Hash) bool {
			data, ok := c.fetcher.stored(hash)
			read += len(data)
			if read >= scrubBytesPerSecond/16 {
				c.fetcher.scrubbing.Lock()
				idle.For(ctx, time.Duration(read)*time.Second/scrubBytesPerSecond)
				c.fetcher.scrubbing.Unlock()
				read = 0
			}
			if !ok {
				lacks()
			}
			return ok
		}), blobsPerCall)
	}
	day, err := contents.Day(shelf, func(hash protocol.Hash) ([]byte, error) {
		if err := check(hash); err != nil {
			return nil, err
		}
		return c.fetcher.Blob(ctx, hash)
	})
	if err == nil {
		err = check(day.Lasting...)
	}
	for _, volume := range day.SerialHashes() {
		var kept []protocol.Hash
		if err == nil {
			err = check(volume)
		}
		if err == nil {
			kept, err = c.kept(ctx, volume)
		}
		if err == nil {
			err = check(kept...)
		}
	}
	return err
}

package replica

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"korvane.example/korvane/internal/base/idle"
	"korvane.example/korvane/internal/storage/archive"
	"korvane.example/korvane/internal/storage/disk"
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
	for wait := firstScrub; c.untilScrub(ctx, wait, c.recentSoon, &c.recentWants); wait = scrubEvery {
		if err := c.scrubRecentRound(ctx); err != nil {
			return err
		}
	}
	return nil
}

// scrubRecentDays makes one round.
func (c *checkpoints) scrubRecentDays(ctx context.Context) error {
	finish := c.inventory.beginRecentRound(c.lossPath())
	c.recentWants.hashes = nil
	if err := c.scrubUnsealed(ctx); err != nil { // This comes first, or a checkpoint between the two could hide a blob from both.
		return err
	}
	contents := c.loaded()
	for _, day := range contents.Days() {
		if day.Date < contents.From {
			c.inventory.endRepair(day.Date) // The day is off the list, and the other scrub sees to it.
			continue
		}
		lacks := func() {
			if err := c.inventory.beginRepair(day.Date, c.lossPath()); err != nil {
				c.self.Fatal(fmt.Errorf("noting a lost blob of %s: %w", c.name, err))
			}
		}
		whole, err := c.scrubDay(ctx, contents, day, &c.recentWants, lacks)
		if err != nil {
			return err
		}
		if whole && c.inventory.endRepair(day.Date) && day.Date < c.loaded().From {
			c.scrubArchivedSoon()
		}
	}
	return finish()
}

// scrubArchived does the same for the archive folder. That is also how a rebuilt node, which is ready
// long before, gets it back.
func (c *checkpoints) scrubArchived(ctx context.Context) error {
	_ = c.fetcher.coldStorage.look() // The folder's watcher reports any failure.
	c.followFolder()
	go c.keepInventory(ctx)
	for wait := firstScrub; c.untilScrub(ctx, wait, c.scrubSoon, &c.archivedWants); {
		wait = scrubArchivedEvery
		if err := c.scrubArchivedRound(ctx); errors.Is(err, disk.ErrUnknownFormat) {
			return err
		} else if err != nil && ctx.Err() == nil {
			c.self.Log.Error("cannot repair the archive folder, and will try again", "state_machine", c.name, "err", err)
			wait = coldStorageRetry
		}
	}
	return nil
}

// scrubArchivedDays makes one round, and begins with the days that the node lacks. A round may outlast
// the process, so the rest come in any order. It ends early after a state sync or a change of folder, which bring more to fetch.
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
	wants := &c.archivedWants
	wants.hashes = nil
	for _, day := range days {
		if wants.turnedUp(ctx, c.fetcher) {
			c.scrubArchivedSoon()
		}
		if len(c.scrubSoon) > 0 {
			return nil
		}
		lacks := func() { c.inventory.set(day.Date, false) }
		confirm := c.inventory.beginCheck(day.Date)
		here, err := c.scrubDay(ctx, contents, day, wants, lacks)
		if err != nil {
			return err
		}
		if here && !confirm() {
			c.scrubArchivedSoon()
			return nil
		}
	}
	if len(days) > 0 && len(wants.hashes) == 0 {
		c.self.Log.Info("all archived history is here", "state_machine", c.name, "days", len(days))
	}
	return nil
}

// untilScrub waits so long, or until it is told to begin sooner or a wanted blob turns up, and then until there are contents to read.
func (c *checkpoints) untilScrub(ctx context.Context, wait time.Duration, sooner <-chan struct{}, wants *wantList) bool {
	due := time.After(wait)
	for waiting := true; waiting; {
		waiting = false
		select {
		case <-due:
		case <-sooner:
		case <-ctx.Done():
		case <-wants.untilAsking():
			waiting = !wants.turnedUp(ctx, c.fetcher)
		}
	}
	return c.awaitContents(ctx) == nil && ctx.Err() == nil
}

// scrubArchivedSoon has the archived days looked over now.
func (c *checkpoints) scrubArchivedSoon() {
	select {
	case c.scrubSoon <- struct{}{}:
	default:
	}
}

// scrubDay reads a day's list, its volumes and the blobs that they keep, and puts each where it belongs if it is not there.
// It calls lacks before it asks the peers for any. What none of them gives goes on the list of wants, and the day is then not whole.
func (c *checkpoints) scrubDay(ctx context.Context, contents archive.Contents, shelf archive.Shelf, wants *wantList, lacks func()) (whole bool, _ error) {
	f := c.fetcher
	// A lasting blob goes to its own store when its file is moved.
	lasting := scrubber{fetcher: f, put: f.put, lacks: lacks, wants: wants, gaveUp: new(bool), archived: func() bool { return false }}
	serial := lasting
	serial.archived = func() bool { return shelf.Date < c.loaded().From } // A round may take days.
	if shelf.Date < contents.From {
		lasting.put = f.putLasting
		serial.put = f.PutArchived
		// The node will say that it has this day, and a copy in memory is no proof of that.
		f.Blobs.ForgetRecent()
		f.lasting.ForgetRecent()
	}
	day, err := contents.Day(shelf, func(hash protocol.Hash) ([]byte, error) {
		if err := lasting.check(ctx, hash); err != nil {
			return nil, err
		}
		return f.Blob(ctx, hash)
	})
	if err == nil {
		err = lasting.check(ctx, day.Lasting...)
	}
	if shelf.Date < min(contents.From, uint32(c.keptFrom(contents.Today.Date))) {
		day.Serial = nil
	}
	for _, volume := range day.SerialHashes() {
		if err == nil || errors.Is(err, errNobodyGives) {
			err = serial.checkVolume(ctx, volume)
		}
	}
	if err != nil && !errors.Is(err, errNobodyGives) {
		return false, err
	}
	if *lasting.gaveUp {
		c.self.Log.Warn("no peer gives a part of a day's history, and the node goes on asking for it", "state_machine", c.name, "day", protocol.Date(shelf.Date))
	}
	return !*lasting.gaveUp, nil
}

// A scrubber checks blobs that belong in one place.
type scrubber struct {
	fetcher *Fetcher
	// archived reports whether they belong in the archive folder, though they may not have moved there yet.
	archived func() bool
	put      func(...[]byte) error
	lacks    func()
	wants    *wantList
	gaveUp   *bool // on any blob of the day
	read     int   // since the last pause
}

// checkVolume checks a volume, and the blobs that it keeps.
func (s *scrubber) checkVolume(ctx context.Context, volume protocol.Hash) error {
	if err := s.check(ctx, volume); err != nil {
		return err
	}
	data, err := s.fetcher.recall(ctx, volume, nil)
	if err != nil {
		return err
	}
	kept, err := archive.Kept(data)
	if err != nil {
		return err
	}
	return s.check(ctx, kept...)
}

func (s *scrubber) check(ctx context.Context, hashes ...protocol.Hash) error {
	var missing []protocol.Hash
	for _, hash := range hashes {
		data, ok := s.fetcher.atHand(hash)
		switch {
		case ok:
		case s.archived():
			data, ok = s.fetcher.coldStorage.get(ctx, hash) // However long it takes, for slow is not missing.
		default:
			data, ok = s.fetcher.coldStorage.within(ctx, coldStorageTimeout, hash)
			if ok {
				if err := s.put(data); err != nil {
					return err
				}
			}
		}
		if ctx.Err() != nil {
			return ctx.Err()
		}
		if !ok {
			s.lacks()
			missing = append(missing, hash)
		}
		s.pace(ctx, len(data))
	}
	patience := s.wants.patience()
	if *s.gaveUp {
		patience = 0 // A day that is lost has thousands of volumes.
	}
	left, err := s.fetcher.gatherWithin(ctx, s.put, missing, blobsPerCall, patience)
	if err != nil || len(left) == 0 {
		return err
	}
	*s.gaveUp = true
	s.wants.add(left)
	return errNobodyGives
}

func (s *scrubber) pace(ctx context.Context, read int) {
	s.read += read
	if s.read >= scrubBytesPerSecond/16 {
		s.fetcher.scrubbing.Lock()
		defer s.fetcher.scrubbing.Unlock()
		idle.For(ctx, time.Duration(s.read)*time.Second/scrubBytesPerSecond)
		s.read = 0
	}
}

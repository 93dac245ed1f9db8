package replica

import (
	"context"
	"errors"
	"slices"
	"time"
)

// A restart needs more than the days that a checkpoint names: that checkpoint's file, and the blocks and blobs since. This file scrubs those.

// scrubLog has the log read its blocks, at intervals and when asked.
func (all *Followers) scrubLog(ctx context.Context) error {
	for {
		select {
		case <-time.After(scrubEvery):
		case <-all.logSoon:
		case <-ctx.Done():
			return nil
		}
		all.logRounds.run(all.orderer.log.Scrub)
	}
}

// scrubUnsealed reads the blobs that no checkpoint names yet. What no peer gives goes on the list of wants.
func (c *checkpoints) scrubUnsealed(ctx context.Context) error {
	s := scrubber{fetcher: c.fetcher, put: c.fetcher.put, lacks: func() {}, wants: &c.recentWants, gaveUp: new(bool), archived: func() bool { return false }}
	if err := s.check(ctx, c.archive.KeptInMemory()...); !errors.Is(err, errNobodyGives) {
		return err
	}
	return nil
}

// scrubNewest reads the latest checkpoint, and replaces a damaged one from the peers. It reports whether the file is then sound.
func (c *checkpoints) scrubNewest(ctx context.Context) (sound bool, _ error) {
	offers := c.offered()
	if len(offers) == 0 {
		return true, nil
	}
	newest := offers[len(offers)-1]
	if sealHolds(c.path(newest.height), int64(newest.size)) {
		return true, nil
	}
	c.self.Log.Warn("a checkpoint is damaged, and will be fetched again", "file", c.path(newest.height))
	data := c.download(ctx, newest, c.self.Peers(c.self.Group))
	if data == nil {
		return false, nil
	}
	c.writing.Lock()
	defer c.writing.Unlock()
	if !slices.Contains(c.offered(), newest) {
		return false, nil
	}
	return true, writeSealed(c.path(newest.height), data)
}

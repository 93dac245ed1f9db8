package replica

import (
	"os"
	"path/filepath"
	"testing"

	"korvane.example/korvane/internal/replica/config"
	"korvane.example/korvane/internal/storage/archive"
)

func TestAnArchivedDayIsMissingUnlessBothFoldersListIt(t *testing.T) {
	data, cold := t.TempDir(), t.TempDir()
	until := func(from uint32) archive.Contents {
		return archive.Contents{Past: []archive.Shelf{{Date: 1}, {Date: 2}, {Date: 3}, {Date: 4}}, From: from, Today: archive.Day{Date: 5}}
	}
	start := func() *checkpoints {
		self := &Self{Options: Options{Config: &config.Node{DataDir: data}}}
		c := &checkpoints{self: self, fetcher: &Fetcher{Self: self, coldStorage: newColdStorage(cold)}, name: "ledger", dir: filepath.Join(data, "checkpoints"), contents: until(5)}
		c.loadInventory()
		return c
	}
	want := func(c *checkpoints, missing uint32, when string) {
		t.Helper()
		if got := c.MissingDays(); got != missing {
			t.Errorf("%s, %d days are missing and not %d", when, got, missing)
		}
	}

	c := start()
	want(c, 4, "on an empty disk")
	// It had jumped to a checkpoint in which day 1 was archived already.
	c.noteArchived(until(2), until(5))
	want(c, 1, "after it has archived three days itself")
	if err := c.saveInventory(); err != nil {
		t.Fatal(err)
	}
	want(start(), 1, "after a restart")
	if err := os.RemoveAll(cold); err != nil {
		t.Fatal(err)
	}
	want(start(), 4, "without its archive folder")
}

package replica

import (
	"errors"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"korvane.example/korvane/internal/storage/archive"
	"korvane.example/korvane/test/knownbug"
)

// rebuilt puts a past where a state sync leaves a node that had no history.
func (p past) rebuilt() { must(0, p.unfetched.note(archive.Contents{}, p.loaded())) }

// mount gives the archive folder its mark, as its watcher finds it.
func (p past) mount(dir string) {
	must(0, errors.Join(os.WriteFile(filepath.Join(dir, archiveMark), nil, 0o600), p.fetcher.coldStorage.look()))
	p.followFolder()
	select {
	case <-p.scrubSoon:
	default:
	}
}

func TestANodeThatCannotStoreWhatItsPeersGiveIsNotReady(t *testing.T) {
	p, dir := withEmptyArchive(t, func([]byte) bool { return true })
	p.rebuilt()
	restart := func() { p.unfetched = recallUnfetched(p.unfetched.path) }
	if restart(); p.followers.daysToFetch() != 2 {
		t.Errorf("before it has asked its peers, it waits for %d days", p.followers.daysToFetch())
	}
	if err := p.scrubArchivedRound(t.Context()); err == nil || p.followers.daysToFetch() != 2 {
		t.Errorf("with a bare mount point, it waits for %d days (error: %v)", p.followers.daysToFetch(), err)
	}
	p.mount(dir)
	if err := p.scrubArchivedRound(t.Context()); err != nil || p.followers.daysToFetch() != 0 || p.MissingDays() != 0 {
		t.Errorf("with its storage, it waits for %d days (error: %v)", p.followers.daysToFetch(), err)
	}
	if restart(); p.unfetched.any() {
		t.Error("a restart brings back the wait for what it has stored")
	}
}

func TestARebuiltNodeWaitsAgainOnceItsPeersGiveWhatItCannotStore(t *testing.T) {
	var back atomic.Bool
	p, _ := withEmptyArchive(t, func([]byte) bool { return back.Load() })
	p.rebuilt()
	if err := p.scrubArchivedRound(t.Context()); err != nil || p.followers.daysToFetch() != 0 {
		t.Errorf("while no peer gives any, it waits for %d days (error: %v)", p.followers.daysToFetch(), err)
	}
	back.Store(true)
	if err := p.scrubArchivedRound(t.Context()); err == nil || p.followers.daysToFetch() != 2 {
		t.Errorf("it has stored nothing, and waits for %d days (error: %v)", p.followers.daysToFetch(), err)
	}
}

func TestANodeStaysReadyWhenItsStorageReturnsWhole(t *testing.T) { bringStorageBack(t, false) }

func TestANodeStaysReadyWhenItsStorageReturnsWholeAfterAMidnight(t *testing.T) {
	knownbug.Expect(t, "returned-archive-unreadies-group", `it waits for \d+ days that it has`, func(t *testing.T) { bringStorageBack(t, true) })
}

// bringStorageBack takes a full archive folder away for a while.
func bringStorageBack(t *testing.T, midnight bool) {
	p, dir := withEmptyArchive(t, func([]byte) bool { return true })
	p.mount(dir)
	must(0, errors.Join(p.scrubArchivedRound(t.Context()), p.saveInventory()))
	away := filepath.Join(t.TempDir(), "away")
	must(0, errors.Join(os.Rename(dir, away), os.Mkdir(dir, 0o700), p.fetcher.coldStorage.look()))
	p.followFolder()
	if midnight {
		p.inventory.set(2, true)
	}
	must(0, errors.Join(p.saveInventory(), os.RemoveAll(dir), os.Rename(away, dir)))
	if p.mount(dir); p.followers.daysToFetch() != 0 {
		t.Errorf("it waits for %d days that it has", p.followers.daysToFetch())
	}
}

func TestANodeWhoseArchiveIsOnlyAwayIsReady(t *testing.T) {
	for name, peersGive := range map[string]bool{"its peers have theirs": true, "so are its peers'": false} {
		t.Run(name, func(t *testing.T) {
			p, _ := withEmptyArchive(t, func([]byte) bool { return peersGive })
			p.followFolder()
			<-p.scrubSoon
			// A day that is archived meanwhile is the only one that the list then names.
			p.inventory.set(2, true)
			_ = p.saveInventory() // Only the data folder takes its copy.
			if days := p.followers.daysToFetch(); days != 0 {
				t.Errorf("before it has asked its peers, it waits for %d days", days)
			}
			if err := p.scrubArchivedRound(t.Context()); (err != nil) != peersGive || p.MissingDays() == 0 || p.followers.daysToFetch() != 0 {
				t.Errorf("it lacks %d days, and waits for %d (error: %v)", p.MissingDays(), p.followers.daysToFetch(), err)
			}
		})
	}
}

func TestANodeIsNotReadyUntilItsNewStorageIsFilled(t *testing.T) {
	p, dir := withEmptyArchive(t, func([]byte) bool { return true })
	if p.mount(dir); p.followers.daysToFetch() != 2 {
		t.Errorf("it waits for %d days", p.followers.daysToFetch())
	}
	if err := p.scrubArchivedRound(t.Context()); err != nil || p.followers.daysToFetch() != 0 {
		t.Errorf("once it has fetched them, it waits for %d days (error: %v)", p.followers.daysToFetch(), err)
	}
}

func TestOnlyAStateSyncPastArchivedDaysLeavesAnyUnfetched(t *testing.T) {
	at := func(today, from uint32) archive.Contents {
		contents := archive.Contents{Today: archive.Day{Date: today}, From: from}
		for date := uint32(1); date < today; date++ {
			contents.Past = append(contents.Past, archive.Shelf{Date: date})
		}
		return contents
	}
	u := recallUnfetched(filepath.Join(t.TempDir(), unfetchedFile))
	if must(0, u.note(at(5, 3), at(7, 5))); u.any() {
		t.Error("a node waits for days that it has lived through")
	}
	if must(0, u.note(at(5, 3), at(8, 6))); !u.any() {
		t.Error("a node does not wait for a day of which it has only a part")
	}
	if must(0, u.stored(at(5, 3))); !u.any() {
		t.Error("a round that began before the state sync has ended the wait")
	}
	if must(0, u.stored(at(8, 6))); u.any() {
		t.Error("a round over those days has not ended the wait")
	}
}

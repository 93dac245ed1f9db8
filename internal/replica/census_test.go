package replica

import (
	"os"
	"path/filepath"
	"testing"
	"time"
)

func TestAnArchivedFileThatIsRemovedIsMissedAtOnce(t *testing.T) {
	p := newUnmovedPast(t, "")
	cold := p.fetcher.coldStorage
	must(0, p.followers.move(t.Context(), p.fetcher, time.Now().Add(time.Hour)))
	defer func() { must(0, cold.folder.Load().store.Close()) }()
	must(0, p.scrubArchivedDaysNow(t))
	var last census
	for range 2 {
		if must(0, p.followers.takeCensus(cold, &last)); p.MissingDays() != 0 {
			t.Fatal("a whole day is missing")
		}
	}
	for _, path := range must(filepath.Glob(filepath.Join(cold.dir, "segments", "*.seg"))) {
		must(0, os.Remove(path))
	}
	if must(0, p.followers.takeCensus(cold, &last)); p.MissingDays() == 0 {
		t.Error("the node says that it has a day that is lost")
	}
}

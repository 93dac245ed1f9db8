package journals

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"golang.org/x/time/rate"

	"korvane.example/korvane/protocol"
)

type fixture struct {
	*testing.T
	*Shelf
	dir   string
	clock time.Time
}

func start(t *testing.T) *fixture {
	f := &fixture{T: t, dir: filepath.Join(t.TempDir(), "journals"), clock: time.Date(2027, 1, 4, 0, 0, 0, 0, time.UTC)}
	f.restart()
	return f
}

func (f *fixture) must(err error) {
	f.Helper()
	if err != nil {
		f.Fatal(err)
	}
}

func (f *fixture) restart() {
	var err error
	f.Shelf, err = Open(f.dir, func() time.Time { return f.clock })
	f.must(err)
	f.bulk.SetLimit(rate.Inf)
}

// extend keeps so many records after a change, one in a call, and returns the last one's.
func (f *fixture) extend(firm string, last protocol.FolderChange, count, size int, fill byte) protocol.FolderChange {
	f.named(firm).pace.SetLimit(rate.Inf)
	for range count {
		record := protocol.GatewayRecord{Parent: last, Number: last.Number + 1, Contents: bytes.Repeat([]byte{fill}, size)}.Append(nil)
		f.must(f.Keep(f.Context(), firm, [][]byte{record}))
		_, last, _ = protocol.ParseGatewayRecord(record)
	}
	return last
}

// reach wants so many records back from a change.
func (f *fixture) reach(firm string, latest protocol.FolderChange, floor uint64, want int) {
	f.Helper()
	var got int
	for {
		page, err := f.Chain(f.Context(), firm, latest, floor)
		f.must(err)
		if len(page) == 0 {
			break
		}
		if protocol.RecordsInPage(page) < len(page) {
			f.Fatal("a page is too long")
		}
		for _, encoded := range page {
			record, change, err := protocol.ParseGatewayRecord(encoded)
			if err != nil || change != latest {
				f.Fatalf("it gives %v for %v: %v", change, latest, err)
			}
			latest = record.Parent
			got++
		}
	}
	if got != want {
		f.Errorf("%s gets %d records, and not %d", firm, got, want)
	}
}

const quarter = protocol.MaxRecordBytes - 100

func TestAChainIsReadPastItsRivalsAndARestart(t *testing.T) {
	f := start(t)
	fork := f.extend("ada", protocol.FolderChange{}, 6, quarter, 'a')
	winner := f.extend("ada", fork, 1, 10, 'a')
	f.extend("ada", fork, 1, 10, 'b')
	latest := f.extend("ada", winner, 1, 10, 'a')
	latest = f.extend("ada", latest, 3, 10, 'a')
	for range 2 {
		f.reach("ada", latest, 0, 11)
		f.reach("ada", latest, 4, 7)
		f.reach("bob", latest, 0, 0)
		f.restart()
	}
}

func TestDamageLosesOnlyRecords(t *testing.T) {
	f := start(t)
	sound := f.extend("ada", protocol.FolderChange{}, 2, 100, 'a')
	torn := f.extend("ada", sound, 1, 100, 'a')
	f.must(os.Truncate(f.named("ada").open.path, int64(f.named("ada").open.size-1)))
	f.reach("ada", torn, 0, 0)
	f.restart()
	f.reach("ada", torn, 0, 0)
	f.reach("ada", sound, 0, 2)
	latest := f.extend("ada", sound, 2, 100, 'a')
	f.restart()
	f.reach("ada", latest, 0, 4)
}

func TestNoFirmPushesAnotherBelowItsShare(t *testing.T) {
	f := start(t)
	f.firmFiles, f.allFiles = 6, 9
	honest := f.extend("ada", protocol.FolderChange{}, 12, quarter, 'a')
	flood := f.extend("mallory", protocol.FolderChange{}, 40, quarter, 'm')
	f.reach("mallory", flood, 0, 24)
	f.extend("trudy", protocol.FolderChange{}, 40, quarter, 't')
	f.reach("ada", honest, 0, 12)
	if files, err := os.ReadDir(f.dir); len(files) != 9 {
		t.Errorf("there are %d files: %v", len(files), err)
	}
}

func TestRecordsLapse(t *testing.T) {
	const day = 24 * time.Hour
	f := start(t)
	latest := f.extend("ada", protocol.FolderChange{}, 1, 10, 'a')
	f.clock = f.clock.Add(day - 2*time.Hour)
	latest = f.extend("ada", latest, 1, 10, 'a')
	f.clock = f.clock.Add(protocol.RecordDays * day)
	latest = f.extend("ada", latest, 1, 10, 'a')
	f.restart()
	f.must(f.Lapse())
	f.reach("ada", latest, 0, 3)
	f.clock = f.clock.Add(2 * time.Hour)
	f.must(f.Lapse())
	f.reach("ada", latest, 0, 1)
}

func TestOnlyAPageOfRecordsIsKept(t *testing.T) {
	f := start(t)
	record := func(number uint64, size int) [][]byte {
		return [][]byte{protocol.GatewayRecord{Number: number, Contents: make([]byte, size)}.Append(nil)}
	}
	for name, records := range map[string][][]byte{
		"none": nil, "a stump": {{1}}, "no later number": record(0, 1), "a long one": record(1, protocol.MaxRecordBytes),
		"too many bytes": slices.Repeat(record(1, quarter), 5), "too many": slices.Repeat(record(1, 1), protocol.MaxRecordsPerPage+1),
	} {
		if err := f.Keep(t.Context(), "ada", records); !errors.Is(err, ErrMalformed) {
			t.Errorf("%s: %v", name, err)
		}
	}
}

package shards

import (
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"korvane.example/korvane/internal/storage/disk"
)

func noCut() uint64 { return 0 }

func TestTheLastCycleOfVouchingOutlastsARestartAndNeverFalls(t *testing.T) {
	dataDir := t.TempDir()
	// Each step is a run of the process, whose shards may be at different cycles, or behind where they were.
	for _, step := range []struct {
		closed []uint64
		want   uint64
	}{
		{nil, 0},
		{[]uint64{2000, 1999}, 2000},
		{[]uint64{7}, 2000},
		{[]uint64{2001}, 2001},
	} {
		mark, err := openVouchedMark(dataDir, func() bool { return true }, noCut, slog.Default())
		if err != nil {
			t.Fatal(err)
		}
		for _, closed := range step.closed {
			if err := mark.raise(closed); err != nil {
				t.Fatal(err)
			}
		}
		if got, err := LastVouchedAfter(dataDir); got != step.want || err != nil {
			t.Errorf("after cycles %v the disk says %d, not %d: %v", step.closed, got, step.want, err)
		}
	}
}

func TestADamagedCycleOfVouchingIsNotBelievedUntilAReadyProcessHasMendedIt(t *testing.T) {
	dataDir, data := t.TempDir(), disk.EncodeNumber(2000)
	data[6] = 0
	if err := os.WriteFile(filepath.Join(dataDir, vouchedFile), data, 0o600); err != nil {
		t.Fatal(err)
	}
	ready := false
	mark, err := openVouchedMark(dataDir, func() bool { return ready }, noCut, slog.Default())
	if err != nil {
		t.Fatal(err)
	}
	for _, ready = range []bool{false, true} {
		if err := mark.raise(2001); err != nil {
			t.Fatal(err)
		}
		if got, err := LastVouchedAfter(dataDir); (err == nil) != ready || ready && got != 2001 {
			t.Errorf("with the process ready %v, the disk says %d: %v", ready, got, err)
		}
	}
}

// A standby shard that is woken holds its post while it is far behind, in a process that is ready. A Byzantine origin can send it a batch of that time.
func TestAShardThatIsBehindCannotMendTheMarkToAnOldCycle(t *testing.T) {
	dataDir := t.TempDir()
	if err := os.WriteFile(filepath.Join(dataDir, vouchedFile), disk.EncodeNumber(2000)[1:], 0o600); err != nil {
		t.Fatal(err)
	}
	mark, err := openVouchedMark(dataDir, func() bool { return true }, func() uint64 { return 2001 }, slog.Default())
	if err == nil {
		err = mark.raise(7)
	}
	if got, unread := LastVouchedAfter(dataDir); err != nil || unread != nil || got < 2000 {
		t.Errorf("the disk has batches from after cycle 2000, and says %d (errors: %v, %v)", got, err, unread)
	}
}

func TestAnUnreadableMarkCountsAsDamagedAndNotAsMissing(t *testing.T) {
	const unreadable = "/proc/self/mem" // Every read of its first page fails with EIO.
	if _, err := os.Stat(unreadable); err != nil {
		t.Skip(err)
	}
	dataDir := t.TempDir()
	if err := os.Symlink(unreadable, filepath.Join(dataDir, vouchedFile)); err != nil {
		t.Fatal(err)
	}
	for range 2 {
		if _, err := openVouchedMark(dataDir, func() bool { return false }, noCut, slog.New(slog.DiscardHandler)); err != nil {
			t.Fatal(err)
		}
		if got, err := LastVouchedAfter(dataDir); !errors.Is(err, errVouchedDamaged) {
			t.Errorf("the disk says %d: %v", got, err)
		}
	}
}

package blob

import (
	"fmt"
	"math"
	"os"
	"path/filepath"
	"runtime"
	"syscall"
	"testing"
	"time"
)

// bytesWrittenBy returns how much a function hands to the kernel to write, on its own goroutine.
func bytesWrittenBy(t *testing.T, do func()) int {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	soFar := func() (written int) {
		counts, err := os.ReadFile("/proc/thread-self/io")
		if err != nil {
			t.Skip(err)
		}
		_, err = fmt.Sscanf(string(counts), "rchar: %d\nwchar: %d", new(int), &written)
		must(t, err)
		return written
	}
	before := soFar()
	do()
	return soFar() - before
}

// After a failed sync a blob can be read and is not on the disk, and only writing it again puts it there.
// Open cannot know whether that happened to the last round. It can know that it happened to no other.
func TestOpenWritesTheLastRoundAgainAndNoHistory(t *testing.T) {
	dir := t.TempDir()
	s := open(t, dir)
	put(t, s, sample(1, smallSize))
	s.Divide()
	put(t, s, sample(2, roundSize))
	must(t, s.Close())
	must(t, os.RemoveAll(filepath.Join(dir, "index")))

	written := bytesWrittenBy(t, func() { s = open(t, dir) })
	if written < roundSize || written >= smallSize {
		t.Errorf("the last round has %d bytes and history %d, and Open wrote %d", roundSize, smallSize, written)
	}
	holdsAll(t, s, sample(1, smallSize), sample(2, roundSize))
	must(t, s.Close())
	// The count includes what the testing package writes to its list of opened files.
	if written := bytesWrittenBy(t, func() { s = open(t, dir) }); written >= roundSize/16 {
		t.Errorf("all was known to be synced, and Open wrote %d bytes", written)
	}
	must(t, s.Close())
}

func TestARunOfAnotherFolderDoesNotVouchForTheLastRound(t *testing.T) {
	dir, other := t.TempDir(), t.TempDir()
	for _, folder := range []string{dir, other} {
		s := open(t, folder)
		put(t, s, sample(1, roundSize))
		must(t, s.Close())
	}
	must(t, open(t, other).Close())
	must(t, os.CopyFS(filepath.Join(dir, "index"), os.DirFS(filepath.Join(other, "index"))))

	var s *Store
	if written := bytesWrittenBy(t, func() { s = open(t, dir) }); written < roundSize {
		t.Errorf("the last round has %d bytes, and Open wrote %d", roundSize, written)
	}
	must(t, s.Close())
}

// A faultyFile fails so many reads of its second page.
type faultyFile struct {
	segmentFile
	failures *int
}

func (f faultyFile) ReadAt(p []byte, at int64) (int, error) {
	if *f.failures > 0 && at < 2*4096 && at+int64(len(p)) > 4096 {
		*f.failures--
		return 0, syscall.EIO
	}
	return f.segmentFile.ReadAt(p, at)
}

// Move removes a file once it has read it, so whatever it gives up is gone from this store.
func TestAMoveGivesUpOnlyWhatStaysUnreadableAndKeepsItsFile(t *testing.T) {
	blobs := [][]byte{sample(1, 100), sample(2, 3*4096), sample(3, 100)}
	for name, c := range map[string]struct {
		failedOpens, failedReads int
		wantMoved, wantAside     int
	}{
		"one read fails":           {failedReads: 1, wantMoved: 3},
		"one page stays bad":       {failedReads: math.MaxInt, wantMoved: 2, wantAside: 1},
		"one opening fails":        {failedOpens: 1, wantMoved: 3},
		"the file can't be opened": {failedOpens: math.MaxInt, wantAside: 1},
	} {
		t.Run(name, func(t *testing.T) {
			dir := t.TempDir()
			s := open(t, dir)
			put(t, s, blobs...)
			must(t, s.Close())
			s = open(t, dir)
			defer s.Close()
			sound := openSegment
			defer func() { openSegment = sound }()
			openSegment = func(path string) (segmentFile, error) {
				if c.failedOpens > 0 {
					c.failedOpens--
					return nil, syscall.EIO
				}
				file, err := sound(path)
				return faultyFile{segmentFile: file, failures: &c.failedReads}, err
			}
			moved, givenUp := moveAll(t, s)
			aside, _ := filepath.Glob(filepath.Join(dir, "segments", "*.unreadable-1"))
			if moved != c.wantMoved || len(aside) != c.wantAside || givenUp != c.wantAside {
				t.Errorf("%d blobs were moved, %d files given up, and %d set aside", moved, givenUp, len(aside))
			}
		})
	}
}

func TestAnUnreadableLargeBlobHoldsUpNoMove(t *testing.T) {
	dir := t.TempDir()
	s := open(t, dir)
	defer s.Close()
	put(t, s, sample(1, smallSize+1))
	// This name comes first, and every read of that page fails with EIO.
	must(t, os.Symlink("/proc/self/mem", s.large.path([32]byte{})))
	moved, givenUp := moveAll(t, s)
	if aside, _ := filepath.Glob(filepath.Join(dir, "*.unreadable-1")); moved != 1 || len(aside) != 1 || givenUp != 1 {
		t.Errorf("%d blobs were moved, %d files given up, and %d set aside", moved, givenUp, len(aside))
	}
}

// moveAll returns how many blobs it was handed, and how many files were not wholly read.
func moveAll(t *testing.T, s *Store) (count, givenUp int) {
	_, err := s.Move(time.Now().Add(time.Hour), func([32]byte) bool { return false }, func(blobs map[[32]byte][]byte) error {
		count += len(blobs)
		return nil
	}, func() error { givenUp++; return nil })
	must(t, err)
	return count, givenUp
}

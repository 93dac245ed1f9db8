package blob

import (
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"testing"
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

package disk

import (
	"bytes"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
)

// badPage fails the reads of its second page.
type badPage struct {
	data []byte
	err  error
}

func (b badPage) ReadAt(p []byte, at int64) (int, error) {
	if at < 2*pageSize && at+int64(len(p)) > pageSize {
		return 0, b.err
	}
	return copy(p, b.data[at:]), nil
}

func TestOnlyUnreadablePagesAreGivenUp(t *testing.T) {
	data := bytes.Repeat([]byte{7}, 2*pageSize+100)
	got, err := Salvage(badPage{data: data, err: syscall.EIO}, int64(len(data)))
	if want := slices.Concat(data[:pageSize], make([]byte, pageSize), data[:100]); err != nil || !bytes.Equal(got, want) {
		t.Errorf("the pages beside an unreadable one were not kept (error: %v)", err)
	}
	if _, err := Salvage(badPage{data: data, err: syscall.ENOMEM}, int64(len(data))); !errors.Is(err, syscall.ENOMEM) {
		t.Errorf("an error that is not damage gave %v", err)
	}
}

func TestAnUnreadableFileIsKeptAndLeavesAGarbledOne(t *testing.T) {
	path := filepath.Join(t.TempDir(), "file")
	for _, aside := range []string{path + ".unreadable-1", path + ".unreadable-2"} {
		// Every read of the first page of a process's memory fails with EIO.
		if err := errors.Join(os.RemoveAll(path), os.Symlink("/proc/self/mem", path)); err != nil {
			t.Fatal(err)
		}
		_, salvaging := ReadOrSalvage(path, slog.New(slog.DiscardHandler))
		_, reading := os.ReadFile(path)
		_, keeping := os.Readlink(aside)
		if err := errors.Join(salvaging, reading, keeping); err != nil || !IsSetAside(aside) {
			t.Fatal(err)
		}
	}
}

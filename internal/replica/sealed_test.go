package replica

import (
	"bytes"
	"errors"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"korvane.example/korvane/internal/lab/sim/cast"
	"korvane.example/korvane/internal/lab/simdisk"
	"korvane.example/korvane/internal/replica/config"
	"korvane.example/korvane/internal/storage/blob"
	"korvane.example/korvane/internal/storage/disk"
	"korvane.example/korvane/internal/storage/index"
	"korvane.example/korvane/internal/storage/vfs"
)

// laterFormat has a good checksum, and is nothing that this program can parse.
var laterFormat = seal(bytes.Repeat([]byte{0xff}, 21))

func selfIn(dir string, fatal func(error)) *Self {
	return &Self{Options: Options{Config: &config.Node{DataDir: dir, Network: cast.New().Net}, Log: slog.New(slog.DiscardHandler), Fatal: fatal}}
}

func checkpointsOf(self *Self) (*checkpoints, error) {
	return openCheckpoints(self, &Fetcher{Self: self}, &Followers{Self: self, byName: map[string]*checkpoints{}}, "machine")
}

func TestAFileInAnUnknownFormatStopsAStartAndNothingIsRemoved(t *testing.T) {
	openThem := func(self *Self) error { _, err := checkpointsOf(self); return err }
	for name, start := range map[string]func(*Self) error{
		"machine/checkpoints/00000000000000000007":    openThem,
		"machine/checkpoints/00000000000000000007.v2": openThem,
		"evidence": func(self *Self) error { _, err := openEvidence(self); return err },
		"rosters":  func(self *Self) error { return AwaitSeat(t.Context(), self.Config, self.Log) },
	} {
		dir := t.TempDir()
		path, damaged := filepath.Join(dir, name), filepath.Join(dir, "machine/checkpoints/00000000000000000001")
		must(0, errors.Join(disk.MkdirAll(filepath.Dir(damaged)), disk.WriteFile(damaged, nil), disk.WriteFile(path, laterFormat)))
		if err := start(selfIn(dir, nil)); !errors.Is(err, disk.ErrUnknownFormat) || !strings.Contains(err.Error(), path) {
			t.Errorf("%s: the start gave %v", name, err)
		}
		found, _ := os.ReadFile(path)
		if _, err := os.Stat(damaged); err != nil || !bytes.Equal(found, laterFormat) {
			t.Errorf("%s: it now holds %x, and the file beside it gives %v", name, found, err)
		}
	}
}

// Farewell gives 75 for index.ErrDamaged, and 1 for the rest.
func TestOnlyDamageToAnIndexAsksForARestart(t *testing.T) {
	causes := []error{syscall.ENOSPC, syscall.EDQUOT, syscall.EIO, syscall.EROFS, syscall.EACCES, syscall.EPERM, syscall.EFBIG, syscall.ESTALE, syscall.Errno(117), index.ErrDamaged}
	for _, cause := range causes { // 117 is Linux's EUCLEAN.
		t.Run(cause.Error(), func(t *testing.T) {
			d, dir, stopped := simdisk.New(rand.New(rand.NewPCG(1, 1))), t.TempDir(), make(chan error, 2)
			defer d.Mount(dir)()
			d.Intercept(func(call simdisk.Call) error {
				if call.Op != simdisk.Create || !strings.HasSuffix(call.Path, "0-0000000008.run.tmp") {
					return nil // It is not the merge.
				}
				return cause
			})
			c := must(checkpointsOf(selfIn(dir, func(err error) { stopped <- err })))
			defer c.archive.Close()
			for i := range byte(8) {
				c.archive.Put([]byte{i}, nil)
				must(0, c.archive.Spill(c.archive.Seal()))
			}
			if err := <-stopped; !errors.Is(err, cause) || errors.Is(err, index.ErrDamaged) != (cause == index.ErrDamaged) {
				t.Errorf("the merge stopped the node with %v", err)
			}
		})
	}
}

func TestDamageThatASaveMeetsFirstAsksForARestart(t *testing.T) {
	dir := t.TempDir()
	d := simdisk.New(rand.New(rand.NewPCG(1, 1)))
	defer d.Mount(dir)()
	c := must(checkpointsOf(selfIn(dir, nil)))
	defer c.archive.Close()
	c.fetcher.Blobs = must(blob.Open(filepath.Join(dir, "blobs")))
	defer c.fetcher.Blobs.Close()
	d.Intercept(func(call simdisk.Call) error {
		if call.Op == simdisk.Rename && strings.HasSuffix(call.Path, ".run.tmp") {
			return vfs.Link(call.Path, filepath.Join(dir, "run"))
		}
		if run, err := vfs.OpenFile(filepath.Join(dir, "run"), os.O_WRONLY, 0); call.Op == simdisk.Sync && err == nil {
			return run.Truncate(1) // That is between its writing and its opening.
		}
		return nil
	})
	c.archive.Put([]byte("key"), nil)
	if err := c.save(t.Context(), checkpoint{height: 1}, c.archive.Seal(), days{}); !errors.Is(err, index.ErrDamaged) {
		t.Errorf("the save stopped the node with %v", err)
	}
}

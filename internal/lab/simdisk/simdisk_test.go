package simdisk

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"korvane.example/korvane/internal/storage/disk"
	"korvane.example/korvane/internal/storage/vfs"
)

var mounts atomic.Int64

func seeded(seed int) *Disk { return New(rand.New(rand.NewPCG(uint64(seed), 0))) }

func mount(t *testing.T, d *Disk) string {
	dir := fmt.Sprint("/simulated/", mounts.Add(1))
	t.Cleanup(d.Mount(dir))
	return dir
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func write(path string, flag int, data []byte, offset int64, sync bool) error {
	f, err := vfs.OpenFile(path, os.O_WRONLY|flag, 0o600)
	if err != nil {
		return err
	}
	if _, err = f.WriteAt(data, offset); err == nil && sync {
		err = f.Sync()
	}
	return errors.Join(err, f.Close())
}

// tree describes all that is in a folder.
func tree(dir string) (text string) {
	entries, _ := vfs.ReadDir(dir)
	for _, entry := range entries {
		data, _ := vfs.ReadFile(filepath.Join(dir, entry.Name()))
		text += fmt.Sprintf("%s %t %x (%s)\n", entry.Name(), entry.IsDir(), data, tree(filepath.Join(dir, entry.Name())))
	}
	return text
}

// step does something at random, and says what came of it.
func step(random *rand.Rand, dir string) string {
	path := func() string {
		return filepath.Join(dir, []string{"a", "b", "c", "a/a", "a/b", "b/a"}[random.IntN(6)])
	}
	a, b, offset := path(), path(), random.Int64N(3*pageSize)
	data := bytes.Repeat([]byte{byte(random.IntN(3))}, random.IntN(2*pageSize))
	var err error
	switch kind := random.IntN(12); kind {
	case 0:
		err = vfs.Mkdir(a, 0o700)
	case 1:
		err = vfs.MkdirAll(a, 0o700)
	case 2:
		err = vfs.Remove(a)
	case 3:
		err = vfs.Rename(a, b)
	case 4:
		err = vfs.Link(a, b)
	case 5:
		err = disk.SyncDir(filepath.Dir(a))
	case 6, 7, 8:
		err = write(a, os.O_CREATE|[]int{0, os.O_TRUNC, os.O_EXCL}[kind-6], data, offset, len(data)%2 == 0)
	default:
		f, err := vfs.OpenFile(a, os.O_RDWR|os.O_APPEND, 0)
		if err != nil {
			return "not opened"
		}
		defer f.Close()
		err = f.Truncate(offset)
		_, unwritten := f.Write(data[:len(data)/2])
		_, unmoved := f.Seek(-offset/2, io.SeekEnd)
		rest, unread := io.ReadAll(f)
		n, short := f.ReadAt(data, offset/3)
		return fmt.Sprint(err, unwritten, unmoved, unread, short, rest, data[:n])
	}
	return fmt.Sprint(err == nil)
}

func TestWithoutFaultsItIsLikeTheRealDisk(t *testing.T) {
	for seed := range uint64(20) {
		d := seeded(0)
		host, simulated := t.TempDir(), mount(t, d)
		one, other := rand.New(rand.NewPCG(seed, 0)), rand.New(rand.NewPCG(seed, 0))
		for i := range 60 {
			if step(one, host) != step(other, simulated) || tree(host) != tree(simulated) {
				t.Fatalf("seed %d differs at step %d", seed, i)
			}
		}
		if tree(mount(t, d.AfterKill())) != tree(host) {
			t.Fatalf("seed %d: a kill has changed the files", seed)
		}
		entries, _ := vfs.ReadDir(simulated)
		for _, entry := range entries {
			must(t, vfs.RemoveAll(filepath.Join(simulated, entry.Name())))
		}
		if d.used != 0 {
			t.Fatalf("seed %d: an empty disk uses %d bytes", seed, d.used)
		}
	}
}

func TestASeedRepeats(t *testing.T) {
	run := func(seed int) (trace string) {
		d, random := seeded(seed), rand.New(rand.NewPCG(1, 0))
		for range 10 {
			dir := mount(t, d)
			d.FailSyncs(1)
			for range 30 {
				trace += step(random, dir)
			}
			trace += d.Rot(nil) + tree(dir)
			d = d.AfterPowerCut()
		}
		return trace
	}
	if first := run(1); first != run(1) || first == run(2) {
		t.Fatal("the seed does not decide what happens")
	}
}

func TestAPowerCutKeepsWhatIsSyncedAndAnyOfTheRest(t *testing.T) {
	old, fresh := bytes.Repeat([]byte{1}, pageSize), bytes.Repeat([]byte{2}, pageSize)
	d := seeded(1)
	dir := mount(t, d)
	must(t, errors.Join(disk.WriteFile(dir+"/kept", old), disk.WriteFile(dir+"/overwritten", old), disk.WriteFile(dir+"/removed", old)))
	must(t, errors.Join(write(dir+"/overwritten", 0, fresh, 0, false), write(dir+"/unnamed", os.O_CREATE, fresh, 0, true), vfs.Remove(dir+"/removed")))
	before := tree(dir)
	seen := map[string]bool{}
	for range 300 {
		after := mount(t, d.AfterPowerCut())
		for _, name := range []string{"kept", "overwritten", "unnamed", "removed"} {
			data, err := vfs.ReadFile(filepath.Join(after, name))
			state := "torn"
			switch {
			case err != nil:
				state = "absent"
			case bytes.Equal(data, old):
				state = "old"
			case bytes.Equal(data, fresh):
				state = "new"
			}
			seen[name+" "+state] = true
		}
	}
	want := []string{"kept old", "overwritten old", "overwritten new", "overwritten torn", "unnamed absent", "unnamed new", "removed old", "removed absent"}
	if len(seen) != len(want) || slices.ContainsFunc(want, func(state string) bool { return !seen[state] }) || tree(dir) != before {
		t.Fatalf("saw %v, and wanted %q and the original unchanged", seen, want)
	}
}

func TestAFailedSyncDropsPagesThatCanStillBeRead(t *testing.T) {
	lost := 0
	for seed := range 20 {
		d := seeded(seed)
		dir := mount(t, d)
		must(t, disk.WriteFile(dir+"/f", []byte("old")))
		d.FailSyncs(1)
		if err := write(dir+"/f", 0, []byte("new"), 0, true); !errors.Is(err, syscall.EIO) {
			t.Fatal(err)
		}
		d = d.AfterKill()
		dir = mount(t, d)
		must(t, disk.SyncDir(dir+"/f"))
		if data, _ := vfs.ReadFile(dir + "/f"); string(data) != "new" {
			t.Fatalf("the cache has %q", data)
		}
		if data, _ := vfs.ReadFile(mount(t, d.AfterPowerCut()) + "/f"); string(data) == "old" {
			lost++
		}
	}
	if lost == 0 || lost == 20 {
		t.Fatalf("%d of 20 were lost", lost)
	}
}

func TestAFullDiskTakesOverwritesAndGetsRoomBack(t *testing.T) {
	d := seeded(1)
	dir := mount(t, d)
	d.SetRoom(2 * pageSize)
	data := make([]byte, 2*pageSize)
	must(t, errors.Join(disk.WriteFile(dir+"/f", data), write(dir+"/f", 0, data, 0, true)))
	for _, err := range []error{write(dir+"/f", 0, data, 1, true), disk.WriteFile(dir+"/g", data)} {
		if !errors.Is(err, syscall.ENOSPC) {
			t.Fatal(err)
		}
	}
	must(t, errors.Join(vfs.Remove(dir+"/f"), disk.WriteFile(dir+"/g", data)))
}

func TestDamageOutlastsAPowerCutAndSparesCopies(t *testing.T) {
	d := seeded(1)
	dir := mount(t, d)
	must(t, errors.Join(disk.WriteFile(dir+"/rotten", []byte("sound")), disk.WriteFile(dir+"/unreadable", []byte("sound"))))
	before, spare := tree(dir), d.AfterKill()
	d.Rot(func(path string) bool { return path == "rotten" })
	d.MakeUnreadable(func(path string) bool { return path == "unreadable" })
	dir = mount(t, d.AfterPowerCut())
	data, _ := vfs.ReadFile(dir + "/rotten")
	if _, err := vfs.ReadFile(dir + "/unreadable"); !disk.IsUnreadable(err) || len(data) != 5 || string(data) == "sound" || tree(mount(t, spare)) != before {
		t.Fatalf("read %q, and %v", data, err)
	}
}

func TestAKillInASlowSyncFreesTheLock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := seeded(1)
		dir := mount(t, d)
		_, err := disk.Lock(dir)
		if _, again := disk.Lock(dir); err != nil || !errors.Is(again, disk.ErrLocked) {
			t.Fatal(err, again)
		}
		var after string
		d.SetSyncDelay(time.Minute)
		d.Before(3, func() { after = mount(t, d.AfterKill()) })
		began := time.Now()
		must(t, disk.WriteFile(dir+"/f", []byte{7}))
		_, err = disk.Lock(after)
		if err != nil || tree(after) != "f.tmp false 07 ()\n" || time.Since(began) == 0 {
			t.Fatal(err, tree(after), time.Since(began))
		}
	})
}

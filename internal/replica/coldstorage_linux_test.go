package replica

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"korvane.example/korvane/internal/storage/blob"
	"korvane.example/korvane/protocol"
)

func newTestColdStorage(t *testing.T, dir string) *coldStorage {
	cold := newColdStorage(dir)
	t.Cleanup(func() {
		if folder := cold.folder.Load(); folder != nil {
			must(0, folder.store.Close())
		}
	})
	return cold
}

// ranAlone runs the calling test in a process of its own, and reports true, unless this is that process.
func ranAlone(t *testing.T) bool {
	const alone = "KORVANE_TEST_ALONE"
	if os.Getenv(alone) != "" {
		return false
	}
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	child.Env = append(os.Environ(), alone+"=1")
	if output, err := child.CombinedOutput(); err != nil {
		t.Errorf("%v\n%s", err, output)
	}
	return true
}

// fillDisk makes every write of this process to a file fail, as on a full disk, until the result is called.
// It needs [ranAlone], because go test has the process keep a list of the files that it opens, and fails if that cannot be written.
func fillDisk(t *testing.T) (makeRoom func()) {
	var before syscall.Rlimit
	must(0, syscall.Getrlimit(syscall.RLIMIT_FSIZE, &before))
	must(0, syscall.Setrlimit(syscall.RLIMIT_FSIZE, &syscall.Rlimit{Max: before.Max}))
	makeRoom = func() { must(0, syscall.Setrlimit(syscall.RLIMIT_FSIZE, &before)) }
	t.Cleanup(makeRoom)
	return makeRoom
}

func TestAFailedWriteOfLastingRecordsStopsTheNode(t *testing.T) {
	if ranAlone(t) {
		return
	}
	p := newPast(t)
	var stopped error
	p.self.Fatal = func(err error) { stopped = err }
	makeRoom := fillDisk(t)
	err := p.fetcher.putLasting([]byte("a lasting volume"))
	makeRoom()
	if err == nil || stopped == nil {
		t.Errorf("the write gave %v, and the node was stopped with %v", err, stopped)
	}
}

// All the replicas of a group archive the same bytes, so their archive folders are apt to fill on the same day.
func TestAFullArchiveFolderCanStillBeRead(t *testing.T) {
	if ranAlone(t) {
		return
	}
	cold, history, next := newTestColdStorage(t, t.TempDir()), []byte("an archived volume"), []byte("the next day")
	must(0, cold.put(history))

	makeRoom := fillDisk(t)
	for range 2 { // The first fails in its write, and the second as it opens the folder again.
		if cold.put(next) == nil {
			t.Fatal("the folder was not full")
		}
	}
	restarted := newTestColdStorage(t, cold.dir)
	must(0, restarted.look())
	for name, v := range map[string]*coldStorage{"after a failed move": cold, "after a restart": restarted} {
		if _, ok := v.get(t.Context(), sha256.Sum256(history)); !ok {
			t.Errorf("%s, nothing that is in the full folder can be read", name)
		}
	}
	makeRoom()
	must(0, cold.put(next))
}

func TestAnArchiveFolderIsReadOnceItIsMounted(t *testing.T) {
	dir, history := filepath.Join(t.TempDir(), "archive"), []byte("an archived volume")
	earlier := newColdStorage(dir + ".away")
	must(0, errors.Join(earlier.put(history), earlier.folder.Load().store.Close()))

	cold := newTestColdStorage(t, dir)
	must(0, cold.look())
	must(0, os.Mkdir(dir, 0o700)) // The mount point is empty.
	must(0, cold.look())
	must(0, errors.Join(os.Rename(dir, dir+".hidden"), os.Rename(earlier.dir, dir)))
	must(0, cold.look())
	if _, ok := cold.get(t.Context(), sha256.Sum256(history)); !ok {
		t.Error("the folder is back, and cannot be read")
	}
}

// hang makes the next opening of each file wait until the result is called, by holding a lease on it.
func hang(t *testing.T, pattern string) (release func()) {
	var files []*os.File
	for _, path := range must(filepath.Glob(pattern)) {
		file := must(os.Open(path))
		files = append(files, file)
		if _, err := unix.FcntlInt(file.Fd(), unix.F_SETLEASE, unix.F_WRLCK); err != nil {
			t.Fatal(err)
		}
	}
	release = func() {
		for _, file := range files {
			_ = file.Close() // It may be called twice.
		}
	}
	t.Cleanup(release)
	return release
}

func TestASlowReadOfTheArchiveFolderIsNotThrownAway(t *testing.T) {
	dir, history := t.TempDir(), []byte("an archived volume")
	earlier := newColdStorage(dir)
	must(0, errors.Join(earlier.put(history), earlier.folder.Load().store.Close()))
	cold, hash := newTestColdStorage(t, dir), protocol.Hash(sha256.Sum256(history))
	must(0, cold.look())

	release := hang(t, filepath.Join(dir, "segments", "*"))
	for range 2 * coldStorageReaders {
		if _, ok := cold.within(t.Context(), 0, hash); ok {
			t.Fatal("the read was not slow")
		}
	}
	if len(cold.readers) != 1 {
		t.Errorf("one blob is being read %d times", len(cold.readers))
	}
	release()
	<-cold.find(hash).done
	if _, ok := cold.within(t.Context(), 0, hash); !ok {
		t.Error("the read has ended, and the next caller does not get its result")
	}
}

// The scrub would take such a result for proof that the new folder has the blob, and would not put it there.
func TestALateReadOfALostArchiveFolderIsVoid(t *testing.T) {
	dir, history := filepath.Join(t.TempDir(), "archive"), []byte("an archived volume")
	earlier := newColdStorage(dir)
	must(0, errors.Join(earlier.put(history), earlier.folder.Load().store.Close()))
	cold, hash := newTestColdStorage(t, dir), protocol.Hash(sha256.Sum256(history))
	must(0, cold.look())
	release := hang(t, filepath.Join(dir, "segments", "*"))
	cold.within(t.Context(), 0, hash)
	release()
	<-cold.find(hash).done

	must(0, errors.Join(os.Rename(dir, dir+".lost"), os.Mkdir(dir, 0o700), cold.look()))
	if _, ok := cold.get(t.Context(), hash); ok {
		t.Error("the empty folder is said to have a blob")
	}
}

// The storage hangs in the middle of a write, and is unmounted. The write then goes on at the same path, which is the mount point.
func TestAWriteFailsIfTheArchiveFolderIsReplacedDuringIt(t *testing.T) {
	dir, history := filepath.Join(t.TempDir(), "archive"), make([]byte, 3<<20)
	must(0, os.MkdirAll(filepath.Join(dir+".mount-point", "large"), 0o700)) // The node has opened it before.
	cold := newTestColdStorage(t, dir)
	must(0, errors.Join(cold.put(), os.WriteFile(filepath.Join(dir, archiveMark), nil, 0o600)))
	garbled := must(os.Create(filepath.Join(dir, "large", fmt.Sprintf("%x", sha256.Sum256(history)))))
	defer garbled.Close()
	must(unix.FcntlInt(garbled.Fd(), unix.F_SETLEASE, unix.F_WRLCK))

	written := make(chan error)
	go func() { written <- cold.putIfMarked(history) }()
	for must(unix.FcntlInt(garbled.Fd(), unix.F_GETLEASE, 0)) == unix.F_WRLCK { // Until the write waits to look at that copy.
		time.Sleep(time.Millisecond)
	}
	must(0, errors.Join(os.Rename(dir, dir+".away"), os.Rename(dir+".mount-point", dir)))
	must(unix.FcntlInt(garbled.Fd(), unix.F_SETLEASE, unix.F_UNLCK))
	if err := <-written; err == nil {
		t.Error("the blob went to the mount point, and would now leave the data folder")
	}
}

// The storage is away while the first of two blobs is written, and back for the second.
func TestAWriteFailsIfTheArchiveFolderGoesAndReturnsDuringIt(t *testing.T) {
	dir, first, second := filepath.Join(t.TempDir(), "archive"), make([]byte, 3<<20), make([]byte, 4<<20)
	mountPoint := dir + ".mount-point"
	must(0, os.MkdirAll(filepath.Join(mountPoint, "large"), 0o700))
	cold := newTestColdStorage(t, dir)
	must(0, cold.put())
	// Each step waits until the write looks at a garbled copy of a blob, and then puts the other folder at the path.
	exchangeAt := func(folder string, data []byte) (step func()) {
		garbled := must(os.Create(filepath.Join(folder, "large", fmt.Sprintf("%x", sha256.Sum256(data)))))
		must(unix.FcntlInt(garbled.Fd(), unix.F_SETLEASE, unix.F_WRLCK))
		return func() {
			defer garbled.Close()
			for must(unix.FcntlInt(garbled.Fd(), unix.F_GETLEASE, 0)) == unix.F_WRLCK {
				time.Sleep(time.Millisecond)
			}
			must(0, unix.Renameat2(unix.AT_FDCWD, dir, unix.AT_FDCWD, mountPoint, unix.RENAME_EXCHANGE))
			must(unix.FcntlInt(garbled.Fd(), unix.F_SETLEASE, unix.F_UNLCK))
		}
	}
	unmount, mount := exchangeAt(dir, first), exchangeAt(mountPoint, second)

	written := make(chan error)
	go func() { written <- cold.put(first, second) }()
	unmount()
	mount()
	if err := <-written; err == nil {
		t.Error("a blob is hidden in the mount point, and would now leave the data folder")
	}
	must(0, cold.put(first, second))
	if _, ok := cold.get(t.Context(), sha256.Sum256(first)); !ok {
		t.Error("the next try did not store it")
	}
}

func TestAnArchiveFolderThatIsMountedWhileItsMountPointIsOpenedIsRead(t *testing.T) {
	dir, history := filepath.Join(t.TempDir(), "archive"), []byte("history")
	storage := must(blob.Open(dir + ".storage"))
	must(storage.Put(history))
	must(0, errors.Join(storage.Close(), os.Mkdir(dir, 0o700)))
	cold := newTestColdStorage(t, dir)
	_ = cold.open(func(dir string) (*blob.Store, error) { // It may fail, and the next look then opens the storage.
		store, err := blob.Open(dir)
		return store, errors.Join(err, os.Rename(dir, dir+".mount-point"), os.Rename(dir+".storage", dir))
	})
	must(0, cold.look())
	if _, ok := cold.get(t.Context(), sha256.Sum256(history)); !ok {
		t.Error("the storage is read through the mount point's empty index")
	}
}

// pauseAt makes whoever next opens a file wait. The result waits for that, unless the work ends first, and acts before it lets the work go on.
func pauseAt(path string, ended <-chan struct{}) (step func(act func())) {
	file := must(os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600))
	must(unix.FcntlInt(file.Fd(), unix.F_SETLEASE, unix.F_WRLCK))
	return func(act func()) {
		defer file.Close()
		for must(unix.FcntlInt(file.Fd(), unix.F_GETLEASE, 0)) == unix.F_WRLCK {
			select {
			case <-ended:
				return
			case <-time.After(time.Millisecond):
			}
		}
		act()
	}
}

// exchange returns a function that has two folders change places.
func exchange(a, b string) func() {
	return func() { must(0, unix.Renameat2(unix.AT_FDCWD, a, unix.AT_FDCWD, b, unix.RENAME_EXCHANGE)) }
}

// The storage is away while the second of three blobs is written, and again while that one is read back.
func TestAWriteFailsIfTheArchiveFolderAlsoGoesAndReturnsDuringItsCheck(t *testing.T) {
	dir, blobs := filepath.Join(t.TempDir(), "archive"), [][]byte{make([]byte, 3<<20), make([]byte, 3<<20+1), make([]byte, 3<<20+2)}
	other, ended := dir+".other", make(chan struct{})
	must(0, os.MkdirAll(filepath.Join(other, "large"), 0o700))
	cold := newTestColdStorage(t, dir)
	must(0, cold.put(blobs[0]))
	pauseAtBlob := func(folder string, i int) func(func()) {
		return pauseAt(filepath.Join(folder, "large", fmt.Sprintf("%x", sha256.Sum256(blobs[i]))), ended)
	}
	writingSecond, writingThird, swap := pauseAtBlob(dir, 1), pauseAtBlob(other, 2), exchange(dir, other)

	var err error
	go func() {
		defer close(ended)
		err = cold.put(blobs...)
	}()
	var readingFirst, readingSecond func(func())
	writingSecond(swap)
	writingThird(func() {
		swap()
		readingFirst, readingSecond = pauseAtBlob(dir, 0), pauseAtBlob(other, 1)
	})
	readingFirst(swap)
	readingSecond(swap)
	if <-ended; err == nil {
		t.Error("a blob is hidden in the mount point, and would now leave the data folder")
	}
}

// The mount point has a list and the present token from before the first move. The storage is away only while the next token is written, and is lost later.
func TestAMountPointDoesNotGetTheNextTokenWhileTheStorageIsAwayForAMoment(t *testing.T) {
	p := newUnmovedPast(t, filepath.Join(t.TempDir(), "archive"))
	cold, ended := p.fetcher.coldStorage, make(chan struct{})
	p.inventory.set(1, true)
	must(0, errors.Join(p.saveInventory(), os.Rename(cold.dir, cold.dir+".other"), os.Mkdir(cold.dir, 0o700)))
	must(0, os.WriteFile(filepath.Join(cold.dir, archiveMark), nil, 0o600))
	// Only the first file is old enough to move, since the next would change the token again.
	past := time.Now().Add(-oneDay)
	must(0, os.Chtimes(must(filepath.Glob(filepath.Join(p.self.Config.DataDir, "blobs", "segments", "*")))[0], past, past))
	token := filepath.Join(p.self.Config.DataDir, pairingFile)
	readingToken, changingToken, swap := pauseAt(token, ended), pauseAt(token+".tmp", ended), exchange(cold.dir, cold.dir+".other")

	go func() {
		defer close(ended)
		if err := p.followers.move(t.Context(), p.fetcher, past.Add(time.Hour)); err != nil {
			t.Error(err)
		}
	}()
	readingToken(swap)
	changingToken(swap)
	<-ended
	must(0, cold.folder.Load().store.Close())
	if swap(); p.missingAtStart() == 0 {
		t.Error("the node says that it has a day that is on the lost storage")
	}
}

// Nothing may reach the mount point even for a moment, since a crash would leave it there.
func TestAListIsSavedInItsOwnFolderThoughThatHasJustLostThePath(t *testing.T) {
	p := newPast(t)
	cold, ended := p.fetcher.coldStorage, make(chan struct{})
	must(0, errors.Join(cold.look(), os.Mkdir(cold.dir+".other", 0o700)))
	defer func() { must(0, cold.folder.Load().store.Close()) }()
	p.followFolder()
	p.inventory.set(1, true)
	readingToken, swap := pauseAt(filepath.Join(p.self.Config.DataDir, pairingFile), ended), exchange(cold.dir, cold.dir+".other")

	go func() {
		defer close(ended)
		if err := p.saveInventory(); err != nil {
			t.Error(err)
		}
	}()
	readingToken(swap)
	<-ended
	if files := must(os.ReadDir(cold.dir)); len(files) > 0 {
		t.Errorf("the mount point was given %v", files)
	}
	if swap(); p.missingAtStart() != 0 {
		t.Error("the storage was not given its list")
	}
}

// To open a folder takes days if its index has to be rebuilt, and whoever keeps the list waits for that before saving it.
func TestNoDayIsClaimedWhileAnotherArchiveFolderIsBeingOpened(t *testing.T) {
	p := newPast(t)
	cold := p.fetcher.coldStorage
	must(0, cold.look())
	p.followFolder()
	p.inventory.set(1, true)
	// A pipe cannot be opened for reading until it has a writer.
	slow := filepath.Join(cold.dir, "segments", "0000000000-0000000000000000.seg")
	must(0, errors.Join(os.Rename(cold.dir, cold.dir+".away"), os.MkdirAll(filepath.Dir(slow), 0o700), syscall.Mkfifo(slow, 0o600)))

	ctx, cancel := context.WithCancel(t.Context())
	var keeper sync.WaitGroup
	keeper.Go(func() { p.keepInventory(ctx) })
	for cold.folder.Load() != nil {
		time.Sleep(time.Millisecond)
	}
	if p.MissingDays() == 0 {
		t.Error("the node says that it has a day that is on the lost storage")
	}

	writer := must(os.OpenFile(slow, os.O_RDWR, 0))
	cancel()
	keeper.Wait()
	must(0, errors.Join(writer.Close(), cold.folder.Load().store.Close()))
}

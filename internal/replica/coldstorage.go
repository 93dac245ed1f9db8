package replica

import (
	"context"
	"errors"
	"io/fs"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"korvane.example/korvane/internal/storage/blob"
	"korvane.example/korvane/internal/storage/vfs"
	"korvane.example/korvane/protocol"
)

const (
	// coldStorageReaders bounds the reads that a slow archive folder can hold up.
	coldStorageReaders = 8
	// The results of reads that took longer than their callers could wait are kept for the next to ask, up to so many and so large.
	lateReads, lateBytes = 64, 64 << 20
	// coldStorageGlance is how long a state machine, or a peer's call, waits for the folder before it tries elsewhere.
	coldStorageGlance = 200 * time.Millisecond
	// coldStorageTimeout is the same for a reader of history.
	coldStorageTimeout = 2 * time.Second
	// coldStorageWatch is how often the node looks whether the folder has come or gone.
	coldStorageWatch = 2 * time.Second
	// coldStorageRetry is how long after a failure it is tried again.
	coldStorageRetry = 10 * time.Second
	// archiveMark is the name of a file by which an operator says that a folder is the archive, and no stand-in for a mount that is away.
	archiveMark = "this-is-the-archive"
)

var (
	errStandIn  = errors.New("the folder lacks earlier days that belong in it: mount it, or wait for the peers to refill it; if those days are lost, make a file named " + archiveMark + " in it")
	errReplaced = errors.New("the folder was lost or replaced while it was in use")
	errUnmarked = errors.New("archive_dir has no file named " + archiveMark + ": mount its storage, and make that file if the storage is new")
)

// A coldStorage is the blobs of archived days, in the archive folder. That may be on cheap storage
// which is slow, full, away or late, so nothing but a read of those days ever depends on it.
type coldStorage struct {
	dir      string
	chosen   bool                       // by an operator, as archive_dir
	folder   atomic.Pointer[coldFolder] // nil while there is none
	changing sync.Mutex                 // It is held to open, write to or close the folder, and may be held for long.
	archived chan time.Time             // all that was written before this may move
	// departures counts the times that an open folder has lost the path.
	departures atomic.Uint64
	moveFails  atomic.Bool
	free       atomic.Uint64 // as of the last look, since a scrape must not wait for the folder

	// counting is held through a census, and while old days are deleted. expired has the files that have gone that way since the last census.
	counting sync.Mutex
	expired  map[string]bool

	readers chan struct{}
	mu      sync.Mutex
	reads   []*coldRead // under way or late, oldest first
}

// A coldFolder is an archive folder that is open.
type coldFolder struct {
	store *blob.Store
	// identity tells the folder from another that comes to have its path, as when a file system is mounted or lost.
	identity fs.FileInfo
}

// A coldRead is one read of the folder, which all who ask for its blob share.
type coldRead struct {
	hash protocol.Hash
	done chan struct{}
	// These are set under the lock.
	ended bool
	data  []byte
}

func newColdStorage(dir string) *coldStorage {
	return &coldStorage{dir: dir, readers: make(chan struct{}, coldStorageReaders), archived: make(chan time.Time, 1)}
}

// look opens the folder that now has the path, if there is one, and lets go of any other.
func (v *coldStorage) look() error {
	v.changing.Lock()
	defer v.changing.Unlock()
	if err := v.dropIfGone(); err != nil {
		return err
	}
	folder := v.folder.Load()
	if folder != nil && v.chosen {
		if free, _, err := vfs.Space(v.dir); err == nil {
			v.free.Store(free)
		}
	}
	if folder != nil && folder.store.Err() == nil {
		return nil
	}
	if _, err := vfs.Stat(v.dir); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	// Only a store that can be written repairs its index, but a full folder must still be read.
	if (folder == nil || folder.store.ReadOnly()) && v.open(blob.Open) == nil {
		return nil
	}
	return v.open(blob.OpenReadOnly)
}

// dropIfGone closes the folder unless it still has the path. It needs v.changing.
func (v *coldStorage) dropIfGone() error {
	folder := v.folder.Load()
	if folder == nil || v.isAt(folder.identity) {
		return nil
	}
	v.departures.Add(1)
	v.folder.Store(nil)
	v.mu.Lock()
	v.reads = nil // Their results say nothing of the next folder.
	v.mu.Unlock()
	return folder.store.Close()
}

// hasOpenedAnother reports whether any folder but this one may have been open since there had been so many departures.
func (v *coldStorage) hasOpenedAnother(identity fs.FileInfo, departures uint64) bool {
	folder := v.folder.Load() // It comes first, since a folder is counted before it is let go.
	return folder != nil && !vfs.SameFile(folder.identity, identity) || v.departures.Load() != departures
}

// isAt reports whether a folder has the path now.
func (v *coldStorage) isAt(identity fs.FileInfo) bool {
	now, err := vfs.Stat(v.dir)
	return err == nil && vfs.SameFile(now, identity)
}

// open replaces the store, without a moment in which nothing can be read. It needs v.changing.
func (v *coldStorage) open(how func(dir string) (*blob.Store, error)) error {
	before, absent := vfs.Stat(v.dir)
	store, err := how(v.dir)
	if err != nil {
		return err
	}
	store.Renews = true
	identity, err := vfs.Stat(v.dir)
	if err == nil && absent == nil && !vfs.SameFile(before, identity) {
		err = errReplaced // The store may have one folder's index, and would read the other's files.
	}
	if err != nil {
		return errors.Join(err, store.Close())
	}
	if old := v.folder.Load(); old != nil && !vfs.SameFile(old.identity, identity) {
		v.departures.Add(1)
	}
	if old := v.folder.Swap(&coldFolder{store: store, identity: identity}); old != nil {
		return old.store.Close()
	}
	return nil
}

// put returns once the blobs are synced. It makes the folder if there is none. If it fails, the folder can still be read.
func (v *coldStorage) put(blobs ...[]byte) error {
	v.changing.Lock()
	defer v.changing.Unlock()
	return v.write(blobs)
}

// add is put for a folder that should have the earliest blobs to leave the data folder. One that lacks any may only stand in for a mount that is lost
// or late, whose return would hide what was written. Later blobs prove nothing, since a peer may have given them from its data folder.
func (v *coldStorage) add(earliest []protocol.Hash, blobs ...[]byte) error {
	_ = v.look() // The watcher reports any failure.
	v.changing.Lock()
	defer v.changing.Unlock()
	folder := v.folder.Load()
	lacks := func(hash protocol.Hash) bool { return folder == nil || !folder.store.Has(hash) }
	if !v.marked() && slices.ContainsFunc(earliest, lacks) {
		return errStandIn
	}
	return v.write(blobs)
}

// putIfMarked is put for a folder that an operator has chosen, and so is apt to be a mount. Nothing but the mark tells new storage from its mount point.
func (v *coldStorage) putIfMarked(blobs ...[]byte) error {
	v.changing.Lock()
	defer v.changing.Unlock()
	if !v.marked() {
		return errUnmarked
	}
	err := v.write(blobs)
	if err == nil && !v.marked() { // The folder may have been replaced just before the write opened it.
		return errUnmarked
	}
	return err
}

func (v *coldStorage) marked() bool {
	_, err := vfs.Stat(filepath.Join(v.dir, archiveMark))
	return err == nil
}

// write needs v.changing.
func (v *coldStorage) write(blobs [][]byte) error {
	if err := v.dropIfGone(); err != nil {
		return err
	}
	if folder := v.folder.Load(); folder == nil || folder.store.ReadOnly() {
		if err := v.open(blob.Open); err != nil {
			return err
		}
	}
	store := v.folder.Load().store
	defer store.ForgetRecent() // The scrub must read the folder itself.
	if _, err := store.Put(blobs...); err != nil {
		return errors.Join(err, v.open(blob.OpenReadOnly))
	}
	holder, err := v.holderOfLocked(blobs)
	if err != nil {
		return err
	}
	return holder.Close()
}

// holderOf opens the folder that now has the path, and fails unless blobs that were just written are in it.
func (v *coldStorage) holderOf(blobs [][]byte) (vfs.Root, error) {
	v.changing.Lock()
	defer v.changing.Unlock()
	return v.holderOfLocked(blobs)
}

// holderOfLocked is needed because the store names its files by their paths. It may have written to whatever took the folder's place, even for a moment.
func (v *coldStorage) holderOfLocked(blobs [][]byte) (vfs.Root, error) {
	if err := v.dropIfGone(); err != nil || v.folder.Load() == nil {
		return nil, errors.Join(errReplaced, err)
	}
	folder := v.folder.Load()
	root, err := v.hold(folder.identity)
	if err != nil {
		return nil, err
	}
	if !folder.store.HasFilesIn(root, blobs...) {
		return nil, errors.Join(errReplaced, root.Close(), v.open(blob.OpenReadOnly))
	}
	return root, nil
}

// hold opens the folder at the path, and fails with errReplaced if that is not the one meant. A nil identity means any.
// What is read or written through the result is in that folder, whatever is mounted or lost meanwhile.
func (v *coldStorage) hold(identity fs.FileInfo) (vfs.Root, error) {
	root, err := vfs.OpenRoot(v.dir)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, errReplaced
	}
	if err != nil || identity == nil {
		return root, err
	}
	found, err := root.Stat(".")
	if err == nil && !vfs.SameFile(found, identity) {
		err = errReplaced
	}
	if err != nil {
		return nil, errors.Join(err, root.Close())
	}
	return root, nil
}

// get returns a blob that is in the folder, and intact, unless ctx ends first. The read then goes on, and whoever asks next has its result.
func (v *coldStorage) get(ctx context.Context, hash protocol.Hash) ([]byte, bool) {
	if v.folder.Load() == nil {
		return nil, false
	}
	read := v.find(hash)
	if read == nil {
		if !await(ctx, v.readers) {
			return nil, false
		}
		read = v.begin(hash)
	}
	select {
	case <-read.done:
	case <-ctx.Done():
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	if read.ended {
		v.reads = slices.DeleteFunc(v.reads, func(other *coldRead) bool { return other == read })
	}
	return read.data, read.data != nil
}

// await takes a place if one is free, even after ctx has ended, and otherwise waits for one until then.
func await(ctx context.Context, places chan struct{}) bool {
	select {
	case places <- struct{}{}:
		return true
	default:
	}
	select {
	case places <- struct{}{}:
		return true
	case <-ctx.Done():
		return false
	}
}

func (v *coldStorage) find(hash protocol.Hash) *coldRead {
	v.mu.Lock()
	defer v.mu.Unlock()
	if i := slices.IndexFunc(v.reads, func(read *coldRead) bool { return read.hash == hash }); i >= 0 {
		return v.reads[i]
	}
	return nil
}

// begin starts a read, which gives up its caller's place among the readers when it ends.
func (v *coldStorage) begin(hash protocol.Hash) *coldRead {
	read := &coldRead{hash: hash, done: make(chan struct{})}
	v.mu.Lock()
	v.reads = append(v.reads, read)
	v.mu.Unlock()
	go func() {
		var data []byte
		// A store that is replaced meanwhile says that it is closed.
		for err := fs.ErrClosed; errors.Is(err, fs.ErrClosed); {
			folder := v.folder.Load()
			if folder == nil {
				break
			}
			data, err = folder.store.Get(hash)
		}
		v.end(read, data)
		<-v.readers
	}()
	return read
}

// end hands over a read's result, and forgets the oldest results for which there is no room.
func (v *coldStorage) end(read *coldRead, data []byte) {
	v.mu.Lock()
	defer v.mu.Unlock()
	read.data = data
	read.ended = true
	close(read.done)
	count, bytes := 0, 0
	for i, other := range slices.Backward(v.reads) {
		count++
		bytes += len(other.data)
		if other.ended && other != read && (count > lateReads || bytes > lateBytes) {
			v.reads = slices.Delete(v.reads, i, i+1)
		}
	}
}

// within is get with a limit on the wait.
func (v *coldStorage) within(ctx context.Context, limit time.Duration, hash protocol.Hash) ([]byte, bool) {
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	return v.get(ctx, hash)
}

// archive asks for the files from before a time to be moved. If a request is already
// waiting, they go with the next day's.
func (v *coldStorage) archive(before time.Time) {
	select {
	case v.archived <- before:
	default:
	}
}

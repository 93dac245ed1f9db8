// Package index is an on-disk map that grows by sorted batches, for data that
// can be rebuilt from elsewhere and is mostly asked about keys that it lacks.
//
// Each addition becomes one immutable file, a run, named after the additions
// that it holds. Neighbouring runs are merged in the background. A run appears
// by one rename, so there is no log or manifest: the index is the chain of runs
// that starts at zero. Every byte is verified each time that it is read from the disk.
// journal/04-storage.md says why this is not Pebble.
package index

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"

	"korvane.example/korvane/internal/storage/disk"
	"korvane.example/korvane/internal/storage/vfs"
)

// ErrDamaged means that the index cannot be trusted. It stays so until Reset
// or the next Open, either of which empties it.
var ErrDamaged = errors.New("damage to an index, which a restart will repair")

const (
	// fanIn is how many runs of a size are merged. More would mean less
	// writing, but more filters to ask.
	fanIn = 8
	// maxRuns is where Add starts to wait for merges.
	maxRuns = 96
	// discardName is a file whose presence condemns the runs beside it.
	discardName = "discard"
)

// Index is safe for concurrent use.
type Index struct {
	dir         string
	mergeFailed func(error)
	readOnly    bool

	writing sync.Mutex // Held throughout Add, Reset and Close.
	ctx     context.Context
	cancel  context.CancelFunc
	merges  sync.WaitGroup

	mu     sync.RWMutex // Readers hold it while they use a run.
	merged *sync.Cond
	runs   []*run // Oldest first.
	err    error  // Once set, nothing more is written.
	// Sieve, unless it is nil, has every key of the runs. Filling is to replace it.
	sieve, filling sieve
	stopFilling    context.CancelFunc
}

// Open opens or creates the index in dir, which nothing else may use. It reads
// only the end of each run, and starts empty if it finds damage. A run in an unknown
// format fails it. A merge that fails later calls mergeFailed on a goroutine of its own.
func Open(dir string, mergeFailed func(error)) (*Index, error) {
	if err := disk.MkdirAll(dir); err != nil {
		return nil, err
	}
	// A process that was killed may have left a rename unsynced.
	if err := disk.SyncDir(dir); err != nil {
		return nil, err
	}
	x := &Index{dir: dir, mergeFailed: mergeFailed}
	x.merged = sync.NewCond(&x.mu)
	x.ctx, x.cancel = context.WithCancel(context.Background())
	err := x.load()
	if errors.Is(err, ErrDamaged) {
		err = x.Reset()
	}
	if err != nil {
		return nil, errors.Join(err, x.Close())
	}
	x.mu.Lock()
	defer x.mu.Unlock()
	x.startMerge()
	return x, nil
}

// OpenReadOnly opens an index only for Get, MayHave and Count, and writes nothing. It is empty if it is missing or damaged.
func OpenReadOnly(dir string) (*Index, error) {
	x := &Index{dir: dir, readOnly: true}
	x.ctx, x.cancel = context.WithCancel(context.Background())
	err := x.load()
	if errors.Is(err, ErrDamaged) || errors.Is(err, fs.ErrNotExist) {
		err = x.stop()
		x.mu.Unlock()
	}
	if err != nil {
		return nil, errors.Join(err, x.Close())
	}
	return x, nil
}

// load opens the chain of runs. It looks at every run before it reports damage, since that has them all removed.
func (x *Index) load() error {
	entries, err := disk.List(x.dir)
	if err != nil {
		return err
	}
	var spans []span
	var stale []string
	var damage error
	for _, entry := range entries {
		if entry.Name() == discardName {
			damage = ErrDamaged
		} else if s, ok := parseSpan(entry.Name()); ok {
			spans = append(spans, s)
		} else {
			stale = append(stale, entry.Name())
		}
	}
	slices.SortFunc(spans, func(a, b span) int { return cmp.Or(a.first-b.first, b.end-a.end) })
	for _, s := range spans {
		if s.end <= x.count() {
			stale = append(stale, s.name()) // A finished merge had not yet removed it.
			continue
		}
		if s.first != x.count() {
			damage = ErrDamaged
		}
		switch r, err := openRun(x.dir, s); {
		case errors.Is(err, ErrDamaged):
			damage = err
		case err != nil:
			return err
		default:
			x.runs = append(x.runs, r)
		}
	}
	if damage != nil {
		return damage
	}
	if x.readOnly {
		return nil
	}
	for _, name := range stale {
		if err := vfs.RemoveAll(filepath.Join(x.dir, name)); err != nil {
			return err
		}
	}
	return nil
}

// Count returns the end of the latest addition, or 0.
func (x *Index) Count() int {
	x.mu.RLock()
	defer x.mu.RUnlock()
	return x.count()
}

func (x *Index) count() int {
	if len(x.runs) == 0 {
		return 0
	}
	return x.runs[len(x.runs)-1].end
}

// Get returns the value most recently added for key. The caller owns it.
func (x *Index) Get(key []byte) (value []byte, ok bool, err error) {
	p := newProbe(xxhash.Sum64(key))
	x.mu.RLock()
	if x.err != nil {
		defer x.mu.RUnlock()
		return nil, false, x.err
	}
	for i := len(x.runs) - 1; i >= 0 && !ok && err == nil; i-- {
		value, ok, err = x.runs[i].get(key, &p)
	}
	x.mu.RUnlock()
	if err != nil {
		x.mu.Lock()
		defer x.mu.Unlock()
		err = x.fail(err)
	}
	return value, ok, err
}

// fail records the first failure, and makes damage outlive the process.
func (x *Index) fail(err error) error {
	if x.err == nil {
		x.err = err
		if errors.Is(err, ErrDamaged) && !x.readOnly {
			x.err = errors.Join(err, x.condemn())
		}
	}
	return x.err
}

func (x *Index) condemn() error {
	return disk.WriteFile(filepath.Join(x.dir, discardName), nil)
}

// Add adds batches of records, oldest first, and raises Count from first to
// end, durably and in one step. Each batch must pass Check.
func (x *Index) Add(first, end int, batches ...[]byte) error {
	var keys int64
	sources := make([]source, len(batches))
	for i, batch := range batches {
		n, err := Check(batch)
		if err != nil {
			return err
		}
		keys += int64(n)
		sources[i] = sourceOf(batch)
	}

	x.writing.Lock()
	defer x.writing.Unlock()
	if err := x.admit(span{first: first, end: end}); err != nil {
		return err
	}
	x.addToSieves(batches)
	added, err := writeRun(x.ctx, x.dir, span{first: first, end: end}, keys, sources)
	x.mu.Lock()
	defer x.mu.Unlock()
	if err != nil {
		return x.fail(err)
	}
	x.runs = append(x.runs, added)
	x.startMerge()
	return nil
}

// Each visits the records of the index and of one more batch, in order of key. Nothing can be added afterwards.
func (x *Index) Each(batch []byte, visit func(key, value []byte) error) error {
	x.endMerges() // The end of one would hold up every Get until the last visit.
	x.mu.RLock()
	defer x.mu.RUnlock()
	if x.err != nil {
		return x.err
	}
	var sources []source
	for _, r := range x.runs {
		sources = append(sources, r.blocks())
	}
	return merge(append(sources, sourceOf(batch)), visit)
}

func sourceOf(batch []byte) source {
	return func() (block []byte, _ error) {
		block = batch
		batch = nil
		return block, nil
	}
}

// admit waits until there is room for another run, and checks that s is next.
func (x *Index) admit(s span) error {
	x.mu.Lock()
	defer x.mu.Unlock()
	for len(x.runs) >= maxRuns && slices.ContainsFunc(x.runs, func(r *run) bool { return r.merging }) {
		x.merged.Wait()
	}
	if x.err == nil && (s.first != x.count() || s.end <= s.first) {
		return fmt.Errorf("cannot add %d to %d to an index of %d", s.first, s.end, x.count())
	}
	return x.err
}

// startMerge merges the newest runs once the oldest of them is no more than
// its share of their size. So a record is rewritten about once each time that
// the index grows fanIn-fold, and small merges go on beside a long one.
func (x *Index) startMerge() {
	if x.err != nil || x.ctx.Err() != nil {
		return
	}
	var inputs []*run
	var total int64
	for i := len(x.runs) - 1; i >= 0 && !x.runs[i].merging; i-- {
		total += x.runs[i].size
		if len(x.runs)-i >= fanIn && x.runs[i].size*fanIn <= total {
			inputs = x.runs[i:]
		}
	}
	if inputs == nil {
		return
	}
	inputs = slices.Clone(inputs)
	for _, r := range inputs {
		r.merging = true
	}
	ctx := x.ctx
	x.merges.Go(func() {
		if err := x.merge(ctx, inputs); err != nil && ctx.Err() == nil {
			x.mu.Lock()
			defer x.mu.Unlock()
			go x.mergeFailed(x.fail(err))
		}
	})
}

// A merge is in no hurry until runs pile up. The replicas of a group all begin the
// same one at the same moment, and at full speed it gets in the way of their logs.
const (
	mergeBytesPerSecond = 16 << 20
	hurryAtRuns         = 3 * fanIn
)

func (x *Index) merge(ctx context.Context, inputs []*run) error {
	read := 0
	leisurely := func(next source) source {
		return func() ([]byte, error) {
			block, err := next()
			read += len(block)
			if read >= disk.PaceSize {
				x.mu.RLock()
				hurry := len(x.runs) >= hurryAtRuns
				x.mu.RUnlock()
				read = 0
				if !hurry {
					time.Sleep(time.Second * disk.PaceSize / mergeBytesPerSecond)
				}
			}
			return block, err
		}
	}
	var keys int64
	var sources []source
	for _, r := range inputs {
		keys += r.trailer.Keys
		sources = append(sources, leisurely(r.blocks()))
	}
	output, err := writeRun(ctx, x.dir, span{first: inputs[0].first, end: inputs[len(inputs)-1].end}, keys, sources)

	x.mu.Lock()
	x.merged.Broadcast()
	if err != nil {
		for _, r := range inputs {
			r.merging = false
		}
		x.mu.Unlock()
		return err
	}
	at := slices.Index(x.runs, inputs[0])
	x.runs = slices.Replace(x.runs, at, at+len(inputs), output)
	x.startMerge()
	x.mu.Unlock()

	for _, r := range inputs {
		err = errors.Join(err, r.close(), vfs.Remove(r.file.Name()))
	}
	x.shed()
	return err
}

// shed unmaps the filter pages touched so far, so that those of past days stop
// counting as our memory. The ones in use come back from the page cache.
func (x *Index) shed() {
	x.mu.RLock()
	defer x.mu.RUnlock()
	for _, r := range x.runs {
		r.filters.Shed()
	}
}

func (x *Index) endMerges() {
	x.mu.Lock()
	x.cancel()
	x.mu.Unlock()
	x.merges.Wait()
}

// stop ends the merges and returns with mu locked and every run closed.
func (x *Index) stop() (err error) {
	x.endMerges()
	x.mu.Lock()
	for _, r := range x.runs {
		err = errors.Join(err, r.close())
	}
	x.runs = nil
	x.sieve = nil
	return err
}

// Reset durably empties the index, and forgets any failure.
func (x *Index) Reset() error {
	x.writing.Lock()
	defer x.writing.Unlock()
	err := x.stop()
	defer x.mu.Unlock()
	if x.err == fs.ErrClosed {
		return x.err
	}
	x.ctx, x.cancel = context.WithCancel(context.Background())
	x.err = errors.Join(err, x.wipe())
	return x.err
}

// wipe condemns the runs first, so that a crash cannot leave some in use.
func (x *Index) wipe() error {
	if err := x.condemn(); err != nil {
		return err
	}
	entries, err := vfs.ReadDir(x.dir)
	for _, entry := range entries {
		if entry.Name() != discardName {
			err = errors.Join(err, vfs.RemoveAll(filepath.Join(x.dir, entry.Name())))
		}
	}
	if err = errors.Join(err, disk.SyncDir(x.dir)); err != nil {
		return err
	}
	return errors.Join(vfs.Remove(filepath.Join(x.dir, discardName)), disk.SyncDir(x.dir))
}

// Close abandons any merge. Later calls fail with fs.ErrClosed.
func (x *Index) Close() error {
	x.writing.Lock()
	defer x.writing.Unlock()
	err := x.stop()
	defer x.mu.Unlock()
	x.err = fs.ErrClosed
	return err
}

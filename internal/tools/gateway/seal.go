package gateway

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	gw "korvane.example/korvane/api/korvane/gateway/v1"
	"korvane.example/korvane/client"
	"korvane.example/korvane/internal/tools/gateway/store"
	"korvane.example/korvane/protocol"
)

// A restored folder would take all that it has forgotten for new. So the council keeps each folder's latest change, and replaces
// it only for whoever names it. The gateway acts on a change only once the council has it, or a later one of the same folder.

// An unsealed error says that the gateway cannot vouch for its folder. It is no refusal, since a forgotten try may have acted.
type unsealed struct {
	reason protocol.Reason
	advice string
}

func (u *unsealed) Error() string { return string(u.reason) + ": " + u.advice }

var errLocked = &unsealed{
	reason: folderLocked,
	advice: "The gateway's folder lacks the seal that the network has, as after a restore, so it only serves reads. " +
		"Put back the latest folder, or have two persons run korvane gateway unlock.",
}

func isUnsealed(err error) bool {
	_, ok := errors.AsType[*unsealed](err)
	return ok
}

// A notary is the part of the firm's handle that keeps seals.
type notary interface {
	SealedFolder(context.Context, protocol.FolderID) (client.SealedFolder, error)
	SealFolder(ctx context.Context, folder protocol.FolderID, replaces, latest protocol.FolderChange) (client.SealedFolder, error)
}

// A sealer has one seal under way at a time, which covers all the changes that were made before it began.
type sealer struct {
	store   *store.Store
	notary  notary
	timeout time.Duration
	log     *slog.Logger

	// sealed is the number of a change that the council has, or 0.
	sealed atomic.Uint64
	// reread has the next round begin with a read of the council's seal. Taken says that a seal has been, since the last check.
	reread, taken atomic.Bool
	// waiting is when the first round began that the council has yet to answer, or nil.
	waiting atomic.Pointer[time.Time]
	rounds  singleflight.Group
	life    context.Context
	end     context.CancelFunc

	mu   sync.Mutex // is held for a round
	last client.SealedFolder
}

func newSealer(s *store.Store, n notary, timeout time.Duration, log *slog.Logger) *sealer {
	life, end := context.WithCancel(context.Background())
	return &sealer{store: s, notary: n, timeout: timeout, log: log, life: life, end: end}
}

// stop returns once the sealer has left the store alone for good.
func (s *sealer) stop() {
	s.end()
	s.mu.Lock()
	defer s.mu.Unlock()
	s.sealed.Store(0)
}

// await returns nil once the council has the change with a number, or a later one. Any error is an [unsealed].
func (s *sealer) await(ctx context.Context, number uint64) error {
	for joined := true; s.sealed.Load() < number; joined = false {
		// The round that was under way may have failed for a cause that has passed.
		if err := s.join(ctx); err != nil && (!joined || ctx.Err() != nil) {
			return err
		}
	}
	return nil
}

// awaitLatest is await for all that has been read from the folder so far.
func (s *sealer) awaitLatest(ctx context.Context) error {
	latest, err := store.View(s.life, s.store, func(tx *store.Tx) uint64 {
		if tx.Lock() != nil {
			return 0
		}
		return tx.LatestChange().Number
	})
	if err != nil {
		return notSealed(err)
	}
	if latest == 0 {
		return errLocked
	}
	return s.await(ctx, latest)
}

// check seals what commands have changed. It also finds out if another copy of the folder has acted, or if a recovery has lost the seal.
func (s *sealer) check(ctx context.Context) error {
	if !s.taken.Swap(false) {
		s.reread.Store(true)
	}
	return s.join(ctx)
}

func notSealed(cause error) error {
	return &unsealed{reason: notYetSealed, advice: fmt.Sprintf("The network has yet to seal the gateway's folder. Send the same again. %+q", cause.Error())}
}

// join waits for the round that is under way, or for a new one.
func (s *sealer) join(ctx context.Context) (err error) {
	select {
	case done := <-s.rounds.DoChan("", func() (any, error) { return nil, s.round() }):
		err = done.Err
	case <-ctx.Done():
		err = ctx.Err()
	}
	if err == nil || isUnsealed(err) {
		return err
	}
	return notSealed(err)
}

// round seals the folder's latest change, unless the council has it.
func (s *sealer) round() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if err := s.life.Err(); err != nil {
		return err
	}
	s.waiting.CompareAndSwap(nil, new(time.Now()))
	ctx, cancel := context.WithTimeout(s.life, s.timeout)
	defer cancel()
	read := func() (client.SealedFolder, error) {
		return store.View(ctx, s.store, func(tx *store.Tx) client.SealedFolder {
			return client.SealedFolder{Folder: tx.FolderID(), Latest: tx.LatestChange()}
		})
	}
	wanted, err := read()
	if err != nil {
		return err
	}
	ask := func(call func() (client.SealedFolder, error)) error {
		found, err := inTime(ctx, call)
		if err != nil {
			return err
		}
		return s.heed(ctx, found)
	}
	if s.reread.Swap(false) || s.last.Folder != wanted.Folder {
		err = ask(func() (client.SealedFolder, error) { return s.notary.SealedFolder(ctx, wanted.Folder) })
	}
	for err == nil && s.sealed.Load() < wanted.Latest.Number {
		replaces := s.last.Latest
		next, unread := read()
		if unread != nil {
			return unread
		}
		err = ask(func() (client.SealedFolder, error) {
			return s.notary.SealFolder(ctx, next.Folder, replaces, next.Latest)
		})
		s.taken.Store(err == nil)
	}
	if err == nil || isUnsealed(err) {
		s.waiting.Store(nil)
	}
	return err
}

// A footing is how the folder stands to a seal that the council has had.
type footing struct {
	// own says that the seal is of this folder, and not of one whose place it would take.
	own    bool
	locked bool
	// note, unless it is nil, is what the folder has yet to record of that.
	note func()
}

// footingOn locks a folder that lacks a seal. The lock lasts even if a recovery loses that seal.
func (s *sealer) footingOn(tx *store.Tx, found client.SealedFolder) footing {
	f, old := footing{own: found.Folder == tx.FolderID()}, tx.Lock()
	switch lock := (store.Lock{Sealed: found.Latest, Dropped: !f.own}); {
	case old != nil:
		f.locked = true
		if old.Sealed != lock.Sealed {
			f.note = func() { tx.SetLock(lock) }
		}
	case tx.HasChange(found.Latest):
		if f.own && found.Latest.Number > 0 && !tx.WasSealed() {
			f.note = tx.SetSealed
		}
	case !f.own && !tx.WasSealed():
		f.note = func() { tx.Succeed(found.Latest) }
	default:
		f.locked = true
		f.note = func() {
			tx.SetLock(lock)
			tx.Log(unasked.Name, "locked", "", describeLock(tx))
			s.log.Error("the gateway only serves reads: see korvane gateway unlock --help", "why", describeLock(tx))
		}
	}
	return f
}

// heed goes on from a seal that the council has had, unless the folder lacks that.
func (s *sealer) heed(ctx context.Context, found client.SealedFolder) error {
	f, err := store.View(ctx, s.store, func(tx *store.Tx) footing { return s.footingOn(tx, found) })
	if err == nil && f.note != nil {
		f, err = store.Update(ctx, s.store, func(tx *store.Tx) footing {
			f := s.footingOn(tx, found)
			if f.note != nil {
				f.note()
			}
			return f
		})
	}
	switch {
	case err != nil || f.locked:
		s.last = client.SealedFolder{}
		s.sealed.Store(0)
		return cmp.Or(err, error(errLocked))
	case f.own:
		s.sealed.Store(found.Latest.Number)
	default:
		s.sealed.Store(0)
	}
	s.last = found
	return nil
}

// commit changes the folder, and returns once that is sealed. A locked folder is left as it is.
func commit[T any](ctx context.Context, g *Gateway, write func(*store.Tx) T) (none T, _ error) {
	written, number, err := store.Change(ctx, g.store, func(tx *store.Tx) *T {
		if tx.Lock() != nil {
			return nil
		}
		return new(write(tx))
	})
	switch {
	case err != nil:
		return none, err
	case written == nil:
		return none, errLocked
	}
	if err := g.sealer.await(ctx, number); err != nil {
		return none, err
	}
	return *written, nil
}

// A read waits for a seal for at most the longer of these, and for the shorter once the council has been silent for so long.
const leastPatience, mostPatience = 250 * time.Millisecond, 10 * time.Second

// vouch comes after a read of the folder, and fails unless what was read is sealed.
func (g *Gateway) vouch(ctx context.Context) error {
	patience := min(g.timeout/4, mostPatience)
	if since := g.sealer.waiting.Load(); since != nil {
		patience = max(patience-time.Since(*since), leastPatience)
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	return g.sealer.awaitLatest(ctx)
}

// doubt takes back a result that only the folder knows of, given why that cannot be vouched for.
func doubt(r *gw.Result, why error) *gw.Result {
	if why == nil || r.GetOutcome() == saved {
		return r
	}
	doubted := ofError(why)
	doubted.Reference = r.GetReference()
	return doubted
}

package gateway

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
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
// A copy that is behind, whether it is restored or on another host, first makes the changes that it lacks.

// An unsealed error says that the gateway cannot vouch for its folder. It is no refusal, since a forgotten try may have acted.
type unsealed struct {
	reason protocol.Reason
	advice string
}

func (u *unsealed) Error() string { return string(u.reason) + ": " + u.advice }

var errLocked = &unsealed{
	reason: folderLocked,
	advice: "The gateway's folder may lack what was done in another copy of it, and cannot catch up, so it only serves reads. " +
		"Put a later copy of the folder in its place, or have two persons run korvane gateway unlock.",
}

func isUnsealed(err error) bool {
	_, ok := errors.AsType[*unsealed](err)
	return ok
}

// A notary is the part of the firm's handle that keeps seals and their records.
type notary interface {
	SealedFolder(context.Context, protocol.FolderID) (client.SealedFolder, error)
	SealFolder(ctx context.Context, folder protocol.FolderID, replaces, latest protocol.FolderChange) (client.SealedFolder, error)
	KeepRecords(ctx context.Context, writer uint64, lostTurn bool, records [][]byte) (contested bool, _ error)
	Records(ctx context.Context, latest protocol.FolderChange, floor uint64) ([][]byte, error)
}

// A sealer keeps a folder and the council's seal of it in step.
type sealer struct {
	store   *store.Store
	notary  notary
	writer  uint64
	timeout time.Duration
	log     *slog.Logger
	// prepare comes first in each transaction of decisions. Learn is shown the folder whenever that may have another copy's changes.
	prepare, learn func(*store.Tx)
	// recovery gives the epoch of the council's last recovery.
	recovery func() uint64
	// witness says that this process has seen the folder in step with the council. Shared says that it has seen another copy act.
	witness, shared atomic.Bool

	// sealed is the number of a change that the council has, or 0.
	sealed atomic.Uint64
	// taken says that a seal has been, since the last check. Away says that decisions are saved without waiting for theirs.
	taken, away atomic.Bool
	// waiting is when the first call began that the council has yet to answer, or nil.
	waiting atomic.Pointer[time.Time]
	// begun counts the flights.
	begun   atomic.Uint64
	flights singleflight.Group
	// following is held while the folder catches up.
	following sync.Mutex

	life    context.Context
	end     context.CancelFunc
	running sync.WaitGroup

	mu       sync.Mutex // guards these, and the start of anything that is running
	queue    []*proposal
	deciding bool

	// fruitless counts the last turns that were left to another host in vain. It belongs to whoever is deciding.
	fruitless int
}

func newSealer(s *store.Store, n notary, timeout time.Duration, log *slog.Logger) *sealer {
	life, end := context.WithCancel(context.Background())
	return &sealer{store: s, notary: n, writer: rand.Uint64(), timeout: timeout, log: log, life: life, end: end}
}

// stop returns once the sealer has left the store alone for good.
func (s *sealer) stop() {
	s.mu.Lock()
	s.end()
	s.mu.Unlock()
	s.running.Wait()
	s.sealed.Store(0)
}

func notSealed(cause error) error {
	if cause == nil || isUnsealed(cause) {
		return cause
	}
	return &unsealed{reason: notYetSealed, advice: fmt.Sprintf("The network has yet to seal the gateway's folder. Send the same again. %+q", cause.Error())}
}

// afresh has some work done, beginning after the call. Callers share the work of one name, which outlasts them. Any error is an [unsealed].
func (s *sealer) afresh(ctx context.Context, name string, work func() error) error {
	for before := s.begun.Load(); ; {
		flight := s.flights.DoChan(name, func() (any, error) {
			number := s.begun.Add(1)
			if !s.enter() {
				return number, s.life.Err()
			}
			defer s.running.Done()
			return number, work()
		})
		select {
		case done := <-flight:
			if done.Val.(uint64) > before {
				return notSealed(done.Err)
			}
		case <-ctx.Done():
			return notSealed(ctx.Err())
		}
	}
}

// enter counts the caller among what is running, unless the sealer has stopped.
func (s *sealer) enter() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.life.Err() != nil {
		return false
	}
	s.running.Add(1)
	return true
}

// await returns nil once the council has the change with a number that a task has seen, or a later one.
func (s *sealer) await(ctx context.Context, number uint64) error {
	continues := func() error { // It fails if that change has been taken back, and another copy's may have its number.
		_, err := store.View(context.WithoutCancel(ctx), s.store, (*store.Tx).IsSealing)
		return notSealed(err)
	}
	for s.sealed.Load() < number {
		if err := s.sealAll(ctx); err != nil {
			return err
		}
		if err := continues(); err != nil {
			return err
		}
	}
	return continues()
}

// awaitLatest is await for all the decisions that have been read from the folder so far.
func (s *sealer) awaitLatest(ctx context.Context) error {
	ctx = store.AsOneTask(ctx)
	needed, err := store.View(context.WithoutCancel(ctx), s.store, func(tx *store.Tx) uint64 {
		if tx.Lock() != nil {
			return 0
		}
		return tx.NeededChange()
	})
	if err != nil {
		return notSealed(err)
	}
	if needed == 0 {
		return errLocked
	}
	return s.await(ctx, needed)
}

// check seals what has been noted or set. It also finds out if another copy of the folder has acted, or if a recovery has lost the seal.
func (s *sealer) check(ctx context.Context) error {
	if s.taken.Swap(false) && !s.away.Load() {
		return nil
	}
	return s.sealAll(ctx)
}

// sealAll returns nil once the folder and the council both have all that either had before the call.
func (s *sealer) sealAll(ctx context.Context) error { return s.afresh(ctx, "round", s.round) }

// refresh returns nil once the folder has all that was sealed before the call.
func (s *sealer) refresh(ctx context.Context) error {
	return s.afresh(ctx, "read", func() error {
		_, err := s.read()
		return err
	})
}

// ask makes one call to the council.
func ask[T any](ctx context.Context, s *sealer, call func(context.Context) (T, error)) (T, error) {
	s.waiting.CompareAndSwap(nil, new(time.Now()))
	ctx, cancel := context.WithTimeout(ctx, s.timeout)
	defer cancel()
	answer, err := inTime(ctx, func() (T, error) { return call(ctx) })
	if err == nil {
		s.waiting.Store(nil)
	}
	return answer, err
}

// read returns the council's seal, once the folder may replace that.
func (s *sealer) read() (client.SealedFolder, error) {
	id, err := store.View(s.life, s.store, (*store.Tx).FolderID)
	if err != nil {
		return client.SealedFolder{}, err
	}
	found, err := ask(s.life, s, func(ctx context.Context) (client.SealedFolder, error) { return s.notary.SealedFolder(ctx, id) })
	if err != nil {
		return found, err
	}
	return found, s.heed(found)
}

// A parcel is what one seal covers.
type parcel struct {
	folder  protocol.FolderID
	latest  protocol.FolderChange
	records [][]byte
}

func nextParcel(tx *store.Tx) parcel {
	records, latest := tx.Unsealed()
	return parcel{folder: tx.FolderID(), latest: latest, records: records}
}

func (p parcel) is(found client.SealedFolder) bool {
	return found == client.SealedFolder{Folder: p.folder, Latest: p.latest}
}

// deliver gives the authorities a parcel's records. That comes before its seal, so that no seal is ever taken whose records are missing.
func (s *sealer) deliver(ctx context.Context, p parcel, lostTurn bool) (contested bool, _ error) {
	if p.records == nil {
		return false, nil
	}
	return ask(ctx, s, func(ctx context.Context) (bool, error) {
		return s.notary.KeepRecords(ctx, s.writer, lostTurn, p.records)
	})
}

func (s *sealer) seal(ctx context.Context, p parcel, replaces protocol.FolderChange) (client.SealedFolder, error) {
	return ask(ctx, s, func(ctx context.Context) (client.SealedFolder, error) {
		return s.notary.SealFolder(ctx, p.folder, replaces, p.latest)
	})
}

// round seals the changes that the folder has saved, unless the council has them.
func (s *sealer) round() error {
	found, err := s.read()
	if err != nil {
		return err
	}
	var wanted protocol.FolderChange
	for began, lost := time.Now(), false; time.Since(began) < s.timeout; {
		p, err := store.View(s.life, s.store, func(tx *store.Tx) parcel {
			if wanted.Number == 0 || !tx.HasChange(wanted) { // What has been taken back is in a later change.
				lost = wanted.Number != 0
				wanted = tx.LatestChange()
			}
			return nextParcel(tx)
		})
		if err != nil {
			return err
		}
		if p.is(found) || s.sealed.Load() >= wanted.Number {
			s.away.Store(false)
			return nil
		}
		if _, err := s.deliver(s.life, p, lost); err != nil {
			return err
		}
		found, err = s.seal(s.life, p, found.Latest)
		if err == nil {
			err = s.heed(found)
		}
		if err != nil {
			return err
		}
	}
	return context.DeadlineExceeded
}

// A read waits for a seal for at most the longer of these, and for the shorter once the council has been silent for so long.
const leastPatience, mostPatience = 250 * time.Millisecond, 10 * time.Second

func (g *Gateway) patiently(ctx context.Context, wait func(context.Context) error) error {
	patience := min(g.timeout/4, mostPatience)
	if since := g.sealer.waiting.Load(); since != nil {
		patience = max(patience-time.Since(*since), leastPatience)
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	return wait(ctx)
}

// vouch comes after a read of the folder, and fails unless what was read is sealed.
func (g *Gateway) vouch(ctx context.Context) error { return g.patiently(ctx, g.sealer.awaitLatest) }

// catchUp comes before a caller's read of the folder. If it fails, the read may lack what gateways on other hosts have done.
func (g *Gateway) catchUp(ctx context.Context) error { return g.patiently(ctx, g.sealer.refresh) }

// viewLatest is for a read that decides what is signed, and must see all that any of the folder's gateways has done before it.
func viewLatest[T any](ctx context.Context, g *Gateway, read func(*store.Tx) T) (none T, _ error) {
	if err := g.sealer.refresh(ctx); err != nil {
		return none, err
	}
	return store.View(ctx, g.store, read)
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

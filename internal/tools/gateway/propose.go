package gateway

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"korvane.example/korvane/client"
	"korvane.example/korvane/internal/base/idle"
	"korvane.example/korvane/internal/tools/gateway/store"
	"korvane.example/korvane/protocol"
)

// Decisions that come together share a transaction, which stays open while the council seals it. So nobody reads a decision that another
// host then displaces: that is rolled back, and taken again on what the other has done. Only while the council is out of reach are
// decisions saved first, so that they keep their order, and holds can be sent when it returns.

// mostHold is the longest that a transaction stays open for the council.
const mostHold = 2 * time.Second

func (s *sealer) hold() time.Duration { return min(s.timeout/4, mostHold) }

// A proposal is one caller's decision.
type proposal struct {
	// decide is nil once the caller has gone.
	decide atomic.Pointer[func(*store.Tx)]
	done   chan decided
}

type decided struct {
	change protocol.FolderChange
	sealed bool
	err    error
}

// commit changes the folder, and returns once that is sealed. The function may run several times, and only the last counts. A locked folder is left as it is.
//
// It says NOT_SEALED only once the change is on the disk, since a firm takes that answer to mean that its instruction has a place in its order.
func commit[T any](ctx context.Context, g *Gateway, write func(*store.Tx) T) (none T, _ error) {
	ctx = store.AsOneTask(ctx)
	var written *T
	p := &proposal{done: make(chan decided, 1)}
	p.decide.Store(new(func(tx *store.Tx) {
		written = nil
		if tx.Continues(ctx) {
			written = new(write(tx))
		}
	}))
	defer p.decide.Store(nil)
	g.sealer.enqueue(p)
	var d decided
	select {
	case d = <-p.done:
	case <-ctx.Done():
		return none, ctx.Err()
	}
	switch {
	case errors.Is(d.err, store.ErrLocked):
		return none, errLocked
	case d.err != nil:
		return none, d.err
	case written == nil:
		return none, store.ErrDisplaced
	case d.sealed:
		return *written, nil
	}
	if err := g.sealer.await(ctx, d.change.Number); err != nil {
		return none, err
	}
	return *written, nil
}

func (s *sealer) enqueue(p *proposal) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if err := s.life.Err(); err != nil {
		p.done <- decided{err: err}
		return
	}
	s.queue = append(s.queue, p)
	if !s.deciding {
		s.deciding = true
		s.running.Go(s.decideAll)
	}
}

// gather adds the queue to a batch, and leaves out those who have gone. If that leaves nobody, the next proposal starts anew.
func (s *sealer) gather(batch []*proposal) []*proposal {
	s.mu.Lock()
	defer s.mu.Unlock()
	batch = slices.DeleteFunc(append(batch, s.queue...), func(p *proposal) bool { return p.decide.Load() == nil })
	s.queue = nil
	s.deciding = len(batch) > 0
	return batch
}

func (s *sealer) decideAll() {
	if s.sealed.Load() == 0 && !s.away.Load() {
		s.prepareBy(s.refresh) // The folder may be far behind.
	}
	var lost bool
	for batch := s.gather(nil); len(batch) > 0; batch = s.gather(batch) {
		decisions := []func(*store.Tx){s.prepare}
		for _, p := range batch {
			decisions = append(decisions, func(tx *store.Tx) {
				if decide := p.decide.Load(); decide != nil {
					(*decide)(tx)
				}
			})
		}
		var a attempt
		began := time.Now()
		change, err := s.store.Propose(decisions, func(tx *store.Tx) bool {
			a = s.attempt(tx, lost)
			return a.rival == nil
		})
		if errors.Is(err, store.ErrWithdrawn) {
			s.prepareBy(func(ctx context.Context) error {
				return s.afresh(ctx, "rival", func() error { return s.heed(*a.rival) })
			})
			lost = true
			continue
		}
		if a.sealed && err == nil {
			s.sealed.Store(change.Number)
			s.taken.Store(true)
		}
		for _, p := range batch {
			p.done <- decided{change: change, sealed: a.sealed, err: err}
		}
		batch = nil
		// Whoever has just lost must first catch up, and would never be first if this one went straight on.
		switch {
		case !a.sealed || err != nil:
		case lost: // The other is busy too, though it may have no call waiting.
			s.yield(change, min(time.Since(began), s.hold()))
		case !a.contested:
		case s.yield(change, min(leastYield<<s.fruitless, s.hold())):
			s.fruitless = 0
		default: // It has gone, or else has more to do than that left it time for.
			s.fruitless = min(s.fruitless+1, 3)
		}
		lost = false
	}
}

const leastYield, yieldPoll = 250 * time.Millisecond, 20 * time.Millisecond

// yield waits for a time, or until another host has had a seal taken after a change. It reports whether one has.
func (s *sealer) yield(change protocol.FolderChange, most time.Duration) bool {
	ctx, cancel := context.WithTimeout(s.life, most)
	defer cancel()
	for s.sealed.Load() <= change.Number {
		if idle.For(ctx, yieldPoll) != nil || s.refresh(ctx) != nil {
			return false
		}
	}
	return true
}

// prepareBy waits a little for the folder to catch up. If it has not by then, decisions are saved without their seals.
func (s *sealer) prepareBy(catchUp func(context.Context) error) {
	ctx, cancel := context.WithTimeout(s.life, s.hold())
	defer cancel()
	if catchUp(ctx) != nil {
		s.away.Store(true)
	}
}

// An attempt is what came of sealing a transaction that is still open.
type attempt struct {
	sealed, contested bool
	// rival is the council's seal, if the folder may not replace that.
	rival *client.SealedFolder
}

func (s *sealer) attempt(tx *store.Tx, lostTurn bool) (a attempt) {
	if s.away.Load() {
		return a
	}
	p := nextParcel(tx)
	if p.latest != tx.LatestChange() { // Too much comes before it.
		s.away.Store(true)
		return a
	}
	ctx, cancel := context.WithTimeout(s.life, s.hold())
	defer cancel()
	var err error
	a.contested, err = s.deliver(ctx, p, lostTurn)
	// The council's answers tell of a recovery, and only a round decides whether the folder goes on after that.
	recovered := func() bool { return s.recovery() > tx.Recovery() }
	for found := (client.SealedFolder{Latest: tx.SealedChange()}); err == nil && !recovered(); {
		found, err = s.seal(ctx, p, found.Latest)
		switch {
		case err != nil, recovered():
		case p.is(found):
			tx.SetSealed(p.latest)
			a.sealed = true
			return a
		case !tx.MayReplace(found.Latest):
			a.rival = &found
			return a
		}
	}
	s.away.Store(true)
	return a
}

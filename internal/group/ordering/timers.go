package ordering

import (
	"sync"
	"time"

	cstypes "github.com/cometbft/cometbft/consensus/types"
	cmtlog "github.com/cometbft/cometbft/libs/log"
)

// timeout mirrors a type that CometBFT's TimeoutTicker uses but does not export.
// The compiler checks that the two agree.
type timeout = struct {
	Duration time.Duration         `json:"duration"`
	Height   int64                 `json:"height"`
	Round    int32                 `json:"round"`
	Step     cstypes.RoundStepType `json:"step"`
}

// patience is how long to wait at a step. Safety never depends on it. Liveness needs
// it to grow without bound, but after the first rounds it grows slowly, so that a
// long stall does not leave long waits behind.
func (l *Log) patience(t timeout) time.Duration {
	round := time.Duration(t.Round)
	growth := min(round, 4) + round/10
	pointless := false
	switch t.Step {
	case cstypes.RoundStepPropose:
		pointless = l.absent(t.Height, t.Round)
	case cstypes.RoundStepPrevoteWait:
	case cstypes.RoundStepPrecommitWait:
		if v := l.view.Load(); v != nil && v.height == t.Height && l.absent(t.Height, t.Round) {
			id, decided := v.votes.Precommits(t.Round).TwoThirdsMajority()
			pointless = decided && id.IsZero()
		}
	default:
		return 0
	}
	switch {
	case pointless:
		// Even this grows, in case the proposer only seems to be absent.
		return round / time.Duration(l.chain.size) * 10 * time.Millisecond
	case t.Step == cstypes.RoundStepPropose:
		return (250 + 75*growth) * time.Millisecond
	default:
		return (30 + 30*growth) * time.Millisecond
	}
}

// absent reports whether a round's proposer is known not to be taking part.
func (l *Log) absent(height int64, round int32) bool {
	p := l.chain.proposer(height, round)
	if p != l.cfg.Self && l.retired(l.chain.at(height), p) {
		p = l.chain.size // The guest.
	}
	return p != l.cfg.Self && (l.peers[p].following.Load() || !l.cfg.Net.Alive(p))
}

// timer holds the timeout of the latest step. Unlike CometBFT's, it asks how long to
// wait, and can ask again while it waits.
type timer struct {
	patience func(timeout) time.Duration
	fire     func(timeout)

	mu      sync.Mutex
	latest  timeout
	started time.Time
	waiting bool
	clock   *time.Timer
}

func (t *timer) schedule(next timeout) {
	t.mu.Lock()
	defer t.mu.Unlock()
	at := func(t timeout) position { return position{t.Height, t.Round, int32(t.Step)} }
	if at(next).after(at(t.latest)) {
		t.latest, t.started, t.waiting = next, time.Now(), true
		t.reviewLocked()
	}
}

// review fires the timeout if its time is up.
func (t *timer) review() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.reviewLocked()
}

func (t *timer) reviewLocked() {
	if !t.waiting {
		return
	}
	switch left := t.patience(t.latest) - time.Since(t.started); {
	case left <= 0:
		t.waiting = false
		t.fire(t.latest)
	case t.clock == nil:
		t.clock = time.AfterFunc(left, t.review)
	default:
		t.clock.Reset(left)
	}
}

// ticker presents a timer as a consensus.TimeoutTicker.
type ticker[T ~timeout] struct {
	*timer
	fired chan T
}

// newTicker uses its second argument only to learn the unexported type.
func newTicker[T ~timeout](t *timer, _ <-chan T) ticker[T] {
	fired := make(chan T, 1)
	t.fire = func(due timeout) {
		select {
		case <-fired: // It was for an earlier step.
		default:
		}
		fired <- T(due)
	}
	return ticker[T]{t, fired}
}

func (t ticker[T]) ScheduleTimeout(next T)  { t.schedule(timeout(next)) }
func (t ticker[T]) Chan() <-chan T          { return t.fired }
func (t ticker[T]) SetLogger(cmtlog.Logger) {}
func (t ticker[T]) Start() error            { return nil }

func (t ticker[T]) Stop() error {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.waiting = false
	return nil
}

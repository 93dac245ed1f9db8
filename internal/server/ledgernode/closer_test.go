package ledgernode

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"korvane.example/korvane/internal/core/ledger"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/internal/lab/sim/story"
	"korvane.example/korvane/protocol"
)

// A closingReplica is a closer beside the cash ledger of a story, in which Ada has 100.
type closingReplica struct {
	*story.World
	closer   *closer
	ledger   *ledger.Ledger
	paused   atomic.Bool
	proposed uint64
	told     []uint64 // versions
}

func (r *closingReplica) UrgentOnlyFrom(t time.Time) { r.paused.Store(!t.IsZero()) }
func (r *closingReplica) Proposed() (uint64, bool)   { return r.proposed, false }

// cutOff starts the pause for a cycle while so many blocks are under way.
func cutOff(t *testing.T, cycle, underWay uint64) *closingReplica {
	r := &closingReplica{World: story.New(t)}
	r.Deposit("ada", protocol.CashName, 100)
	r.ledger = r.Ledgers[protocol.ReserveLedger]
	r.proposed = r.ledger.Version() + underWay
	r.closer = &closer{
		log:  r,
		view: func(read func(*ledger.Ledger)) { read(r.ledger) },
		tell: func(b machine.Bulletin) { r.told = append(r.told, b.Claim.Number) },
	}
	go r.closer.close(t.Context(), cycle, maxPause)
	synctest.Wait()
	return r
}

func TestThePauseLastsUntilTheLock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := cutOff(t, 1, 1)
		story.Want(t, "versions told while a block is under way", len(r.told), 0)
		for range 2 {
			r.Block(protocol.ReserveLedger)
			r.closer.observe(r.ledger)
		}
		story.Want(t, "versions told", r.told, []uint64{2, 3})
		story.Want(t, "paused before the lock", r.paused.Load(), true)
		r.Cut()
		r.Instruct(protocol.ReserveLedger)
		r.closer.observe(r.ledger)
		story.Want(t, "paused after the lock", r.paused.Load(), false)
	})
}

func TestThePauseEndsThoughNoLockComes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := cutOff(t, 1, 0)
		story.Want(t, "versions told", r.told, []uint64{1})
		story.Want(t, "paused", r.paused.Load(), true)
		time.Sleep(maxPause)
		synctest.Wait()
		story.Want(t, "paused after the limit", r.paused.Load(), false)
	})
}

func TestNothingPausesWhileSettlementIsBehind(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := cutOff(t, 2, 0)
		story.Want(t, "paused", r.paused.Load(), false)
		story.Want(t, "versions told", len(r.told), 0)
	})
}

package replica

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"time"

	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/internal/replica/consensus"
	"korvane.example/korvane/protocol"
)

// A Log is a group's log, as any process of a node can use it. [consensus.Log] describes the methods.
type Log interface {
	Read(ctx context.Context, height uint64) (consensus.Block, error)
	Height() uint64
	Status() consensus.Status
	CaughtUp(ctx context.Context) (uint64, error)
	Submit(entry []byte, forward bool) error
	Backfill(height uint64)
	Blame(height uint64, maker, bytes int)
}

// An ownLog adds what only the process that votes can do.
type ownLog interface {
	Log
	StartVoting()
	Resubmit(entry []byte) error
	Overheard(entry []byte) error
	Requeue(key [32]byte)
	Withdraw(key [32]byte)
	Hold(held bool)
	BatchPeriod() time.Duration
	UrgentOnlyFrom(t time.Time)
	Proposed() (height uint64, imminent bool)
	Prune(below uint64)
	Scrub() (whole bool)
	Applied(height uint64)
}

// A mirroredLog leaves all that to its source. Whoever submitted an entry that was passed over submits it again.
type mirroredLog struct{ Log }

func (m mirroredLog) Resubmit(entry []byte) error { return m.Submit(entry, true) }

func (m mirroredLog) Proposed() (uint64, bool) { return m.Height(), false }

// BatchPeriod takes the hosts to be busy, since that is what workers are for.
func (mirroredLog) BatchPeriod() time.Duration { return consensus.MaxBatchPeriod }

func (mirroredLog) Overheard([]byte) error   { return nil }
func (mirroredLog) UrgentOnlyFrom(time.Time) {}
func (mirroredLog) Requeue([32]byte)         {}
func (mirroredLog) Withdraw([32]byte)        {}
func (mirroredLog) StartVoting()             {}
func (mirroredLog) Hold(bool)                {}
func (mirroredLog) Applied(uint64)           {}
func (mirroredLog) Scrub() bool              { return true }
func (mirroredLog) Prune(uint64)             {}

// An Orderer gives entries to the log, and keeps the log free for those that a cycle waits for.
type Orderer struct {
	log     ownLog
	logger  *slog.Logger
	hold    hold
	callers *callers
}

// Log returns the log.
func (o *Orderer) Log() Log { return o.log }

// Submit asks the log to order an entry that only this node has. It may be lost, or ordered twice:
// submit again until the state machine shows its effect.
func (o *Orderer) Submit(e machine.Entry) error { return o.log.Submit(e.Encode(), true) }

// UrgentOnlyFrom has this node propose only what a cycle waits for from a time on, or everything again if that is zero.
func (o *Orderer) UrgentOnlyFrom(t time.Time) { o.log.UrgentOnlyFrom(t) }

// BatchPeriod is [consensus.Log.BatchPeriod].
func (o *Orderer) BatchPeriod() time.Duration { return o.log.BatchPeriod() }

// Proposed is [consensus.Log.Proposed].
func (o *Orderer) Proposed() (height uint64, imminent bool) { return o.log.Proposed() }

// submitCommon is Submit for an entry that each peer puts together for itself.
func (o *Orderer) submitCommon(e machine.Entry) {
	o.renewHold(e.Claim.Slot)
	if err := o.log.Submit(e.Encode(), false); err != nil {
		o.logger.Debug("the log did not take an entry", "slot", e.Claim.Slot, "err", err)
	}
	o.arrived(e.Claim.Slot)
}

// A log orders one block at a time, and under load it is always in the middle of
// one. An entry that a cycle waits for would wait for that block first. A hold
// keeps the log free when such entries are about to come; all else rides with them.
type hold struct {
	mu      sync.Mutex
	awaited []protocol.Slot
	limit   *time.Timer
	// Once the log has ordered this cut, it is held for afterCut.
	cut      protocol.Slot
	afterCut time.Duration
	// renewal outlasts its hold, until the first of its entries comes or another hold begins.
	renewal renewal
}

// A renewal begins a hold again when the first of its entries comes, if that is late. The fifth authority may net long after this one,
// and the first receipt shows that it has. The second then follows within a block's time.
type renewal struct {
	slots    []protocol.Slot
	attested func(protocol.Slot) bool
	from     time.Time
	limit    time.Duration
}

// holdRenewably is holdFor, but once the first entry has come, the rest are awaited for half the limit at least.
func (o *Orderer) holdRenewably(limit time.Duration, slots []protocol.Slot, attested func(protocol.Slot) bool) {
	o.holdFor(limit, slots, attested)
	o.hold.mu.Lock()
	defer o.hold.mu.Unlock()
	o.hold.renewal = renewal{slots: slots, attested: attested, from: time.Now().Add(limit / 2), limit: limit / 2}
}

func (o *Orderer) renewHold(coming protocol.Slot) {
	h := &o.hold
	h.mu.Lock()
	r := h.renewal
	first := slices.Contains(r.slots, coming)
	if first {
		h.renewal = renewal{}
	}
	h.mu.Unlock()
	if first && time.Now().After(r.from) {
		o.holdFor(r.limit, r.slots, r.attested)
	}
}

// nettingSlot stands in a hold for the council's first word on a cut. No entry has it.
var nettingSlot = protocol.Slot{Kind: protocol.Cut}

// HoldAfterCut has this node begin no block for a while after the one with a cycle's cut. The council is netting
// then, and by the time that it asks for receipts, a block would be under way that outlasts them.
func (o *Orderer) HoldAfterCut(cut protocol.Slot, limit time.Duration) {
	o.hold.mu.Lock()
	defer o.hold.mu.Unlock()
	o.hold.cut = cut
	o.hold.afterCut = limit
}

// cutOrdered begins that hold, only once, since a Byzantine proposer can order a cut again and again.
func (o *Orderer) cutOrdered(entry []byte) {
	e, _ := machine.ParseEntry(entry) // The log has admitted it.
	h := &o.hold
	h.mu.Lock()
	limit := h.afterCut
	expected := h.cut == e.Claim.Slot
	if expected {
		h.afterCut = 0
	}
	h.mu.Unlock()
	if expected && limit > 0 {
		o.holdFor(limit, []protocol.Slot{nettingSlot}, func(protocol.Slot) bool { return false })
	}
}

// holdFor replaces the hold. Attested says which of the slots have come already.
func (o *Orderer) holdFor(limit time.Duration, slots []protocol.Slot, attested func(protocol.Slot) bool) {
	h := &o.hold
	h.mu.Lock()
	defer h.mu.Unlock()
	h.awaited = slices.DeleteFunc(slices.Clone(slots), attested)
	h.renewal = renewal{}
	o.log.Hold(len(h.awaited) > 0)
	if h.limit != nil {
		h.limit.Stop()
	}
	h.limit = time.AfterFunc(limit, func() { o.arrived(slots...) })
}

// arrived ends the hold, if nothing else is awaited.
func (o *Orderer) arrived(slots ...protocol.Slot) {
	h := &o.hold
	h.mu.Lock()
	defer h.mu.Unlock()
	if len(h.awaited) == 0 {
		return
	}
	h.awaited = slices.DeleteFunc(h.awaited, func(slot protocol.Slot) bool { return slices.Contains(slots, slot) })
	if len(h.awaited) == 0 {
		o.log.Hold(false)
	}
}

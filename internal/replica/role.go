package replica

import (
	"context"
	"math"

	"korvane.example/korvane/protocol"
)

// A Role is what a node needs to know of the state machines that it runs. No method may wait for one of them.
type Role interface {
	// Spent reports whether a claim that no inbox gathers has already had its effect.
	Spent(protocol.Claim) bool
	// Answered reports whether an encoded ledger transaction or request has its answer.
	Answered(row []byte) bool
	// Timely reports whether the log would now take most of these mandates. Anybody can copy the others from old blocks.
	Timely([]protocol.Mandate) bool
	// TimelySeals is the same for gateways' seals.
	TimelySeals([]protocol.GatewaySeal) bool
	// Saw is told when a cut is ordered, and when a receipt has its quorum.
	Saw(protocol.Slot)
	// Settlement returns the last cycle that is committed here, and the oldest lock.
	Settlement() (settled uint64, _ OpenLock)
}

// noRole is the role of a node with a mirror, which vets no entries and settles no cycles.
type noRole struct{}

func (noRole) Spent(protocol.Claim) bool               { return false }
func (noRole) Answered([]byte) bool                    { return false }
func (noRole) Timely([]protocol.Mandate) bool          { return false }
func (noRole) TimelySeals([]protocol.GatewaySeal) bool { return false }
func (noRole) Saw(protocol.Slot)                       {}
func (noRole) Settlement() (uint64, OpenLock)          { return 0, OpenLock{} }

// Siblings are the other processes that run state machines behind this node's log.
type Siblings interface {
	// Floor returns the first block that they still need.
	Floor() uint64
	// MissingDays returns the most archived days that any of their state machines lacks.
	MissingDays() uint32
	// AskForBlobs gives them a request that [Fetcher.ServeBlobs] can answer, until accept likes a reply.
	AskForBlobs(ctx context.Context, request []byte, accept func(reply []byte) bool)
}

// Alone is the Siblings of a node that is one process.
type Alone struct{}

// Floor implements [Siblings].
func (Alone) Floor() uint64 { return math.MaxUint64 }

// MissingDays implements [Siblings].
func (Alone) MissingDays() uint32 { return 0 }

// AskForBlobs implements [Siblings].
func (Alone) AskForBlobs(context.Context, []byte, func([]byte) bool) {}

// A Mirror is a view of the log of another process of the same node, which is its source.
type Mirror interface {
	Log
	// Head asks the source how far its log has come. It fails while the source is catching up.
	Head(ctx context.Context) (uint64, error)
	// Cover has the source do [Self.AwaitCovered].
	Cover(ctx context.Context, height uint64) error
	// Counterfoil returns the one that the source gave with the last of those.
	Counterfoil() protocol.Counterfoil
	// Examine has the source do [Self.Examine].
	Examine(context.Context, protocol.Counterfoil) protocol.Reason
	// Current reports whether the source has lately said that it may sign.
	Current() bool
	// Readiness returns an error unless the source is ready in the sense of [Health.Readiness].
	Readiness() error
}

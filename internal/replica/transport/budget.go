package transport

import (
	"context"
	"time"

	"golang.org/x/time/rate"

	"korvane.example/korvane/internal/base/host"
	"korvane.example/korvane/internal/base/idle"
)

// Another node, with all its workers and connections, may use so many of this process's cores.
// An honest one uses a small part of that. journal/34-worst-costs.md has the measurements.
const (
	urgentCores = 0.25
	bulkCores   = 0.5
	callCores   = 0.75
	// PeerCores is all of them together.
	PeerCores = urgentCores + bulkCores + callCores
)

const (
	// maxSaved is how much unused processor time a budget keeps for a burst.
	maxSaved = time.Second
	// A message is charged for its way through TLS and the kernel, which its handler's time leaves out.
	messageCharge = 10 * time.Microsecond
	byteCharge    = 2 * time.Nanosecond
	// recordCharge is for a TLS record on the urgent lane, which may hold a single byte.
	recordCharge = 2 * time.Microsecond
	// Reading a thread's clock ties the handler to that thread, which slows it when it waits for a lock. So while
	// a budget is nearly full, a message of up to shortMessage bytes is charged the time that passes instead.
	// That is never less than its processor time, and is cut off at maxElapsed, which no short message needs.
	shortMessage = 256 << 10
	maxElapsed   = maxSaved / 4
)

// A budget bounds the processor time that one kind of another node's traffic may take, whatever its topics
// are and whatever their handlers do. Time is read from the thread's own clock, so a busy host, a slow
// disk or a contended lock never holds the sender up. A node that is over its budget is made to wait, which
// holds up only its own messages.
type budget struct{ microseconds *rate.Limiter }

func newBudget(cores float64) budget {
	return budget{microseconds: rate.NewLimiter(rate.Limit(cores*1e6), int(maxSaved.Microseconds()))}
}

// budgets is what one other node may use.
type budgets struct {
	messages [lanes]budget
	calls    budget
}

func newBudgets() *budgets {
	return &budgets{
		messages: [lanes]budget{Urgent: newBudget(urgentCores), Bulk: newBudget(bulkCores)},
		calls:    newBudget(callCores),
	}
}

// spend runs the handler of a message of so many bytes, and charges for it.
// It returns how long the sender must now wait before the next.
func (b budget) spend(on host.Host, bytes int, handle func()) (wait time.Duration) {
	cost := messageCharge + time.Duration(bytes)*byteCharge
	began := time.Now()
	nearlyFull := b.microseconds.TokensAt(began) > float64((maxSaved - maxElapsed).Microseconds())
	if bytes <= shortMessage && nearlyFull {
		handle()
		cost += min(time.Since(began), maxElapsed)
	} else {
		cost += on.ProcessorTime(handle)
	}
	return b.take(cost)
}

// take returns how long the sender must wait, now that it has cost so much.
func (b budget) take(cost time.Duration) (wait time.Duration) {
	now := time.Now()
	for ; cost > 0; cost -= maxSaved {
		wait = b.microseconds.ReserveN(now, int(min(cost, maxSaved).Microseconds())).DelayFrom(now)
	}
	return wait
}

// metered runs a handler within a budget of this peer. It returns once the peer may be heard again.
func (p *peer) metered(b budget, bytes int, handle func()) {
	if p.own() {
		handle() // A node's own processes have one operator.
		return
	}
	p.slowDown(b.spend(p.transport.config.Host, bytes, handle))
}

// charge is for work that no handler does, such as answering a ping. It returns once the peer may be heard again.
func (p *peer) charge(lane Lane, cost time.Duration) {
	if !p.own() {
		p.slowDown(p.budgets.messages[lane].take(cost))
	}
}

// afford is charge for what a connection itself costs: its handshake, and the records of TLS. It gives up
// if ctx ends, since a peer that keeps naming new workers would otherwise pile up the waits of its old ones.
func (p *peer) afford(ctx context.Context, lane Lane, cost time.Duration) error {
	if p.own() {
		return nil
	}
	return p.budgets.messages[lane].microseconds.WaitN(ctx, int(min(cost, maxSaved).Microseconds()))
}

func (p *peer) slowDown(wait time.Duration) {
	if wait <= 0 {
		return
	}
	if p.room.complaints.allow() {
		p.log.Warn("a peer has used up its budget of processor time, and is being slowed down")
	}
	idle.For(p.transport.ctx, wait) // Neither cancelling a call nor changing its address lets the peer off.
}

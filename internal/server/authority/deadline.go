package authority

import (
	"time"

	"korvane.example/korvane/internal/core/council"
	"korvane.example/korvane/protocol"
)

// finalityWindow is the time within which a cycle should be final.
const finalityWindow = 5 * time.Minute

// A deadline says when an authority gives up an attempt. That frees one ledger while the other is away, but begins the cycle's attempts
// and netting's budget again. So while both ledgers are there, and one is merely slow, a cycle misses only one deadline in its window.
type deadline struct {
	undecided protocol.Hash // zero if there is none
	since     moment
	timeout   time.Duration

	cycle        uint64
	firstAttempt moment
	// patient says that the cycle has missed one, and that pulses tell who is there.
	patient bool
}

func (d *deadline) observe(state *council.Council, now moment) {
	digest, timeout, undecided := state.Undecided()
	if digest == d.undecided {
		return
	}
	d.undecided = digest
	d.since = now
	d.timeout = timeout
	d.patient = state.MissedDeadline() && state.Network().MeasuresOutages()
	if cycle := state.Settled() + 1; undecided && cycle != d.cycle {
		d.cycle = cycle
		d.firstAttempt = now
	}
}

func (d *deadline) passed(u *uptime, now moment) bool {
	if d.undecided == (protocol.Hash{}) || now.timers.Sub(d.since.timers) <= d.timeout {
		return false
	}
	return !d.patient || now.timers.Sub(d.firstAttempt.timers) > finalityWindow || u.lost(wholeService, now, d.since.node, now.node) > 0
}

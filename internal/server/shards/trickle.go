package shards

import (
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"korvane.example/korvane/internal/base/idle"
	"korvane.example/korvane/protocol"
)

// A batch costs every authority about as much as 200 rows do, mostly for the block that orders it. So while a shard's
// rows only trickle in, they are gathered into a few batches a second, and clients are asked to use the same origin.
const (
	// worthwhileRows is the size at which a batch waits no longer.
	worthwhileRows = 64
	// gatherPeriod is how long a smaller one waits at most. All origins send theirs at the same
	// times of day, so that one block can order them all.
	gatherPeriod = 100 * time.Millisecond
	// trickleRows is the most rows a second, from all origins together, that count as a trickle.
	trickleRows = worthwhileRows * int(time.Second/gatherPeriod)
	// streamLasts is how long after more than that the rows count as a trickle again.
	streamLasts = 2 * time.Second
	// promptBatches is how many batches in a row, from all origins together, may leave without waiting, and
	// promptEvery how often one more may. A member that sends a few rows to a quiet network therefore does not wait.
	promptBatches = 64
	promptEvery   = 2 * time.Second
	// beforeCutoff is the time before a cut-off in which no batch waits, so that none misses its cycle for that.
	beforeCutoff = time.Second
)

// A trickleMeter tells a trickle of rows from a stream, and decides how long a trickle's batches wait.
type trickleMeter struct {
	rows        *rate.Limiter
	prompt      *rate.Limiter
	streamUntil atomic.Pointer[time.Time]
}

func newTrickleMeter() *trickleMeter {
	return &trickleMeter{
		rows:   rate.NewLimiter(rate.Limit(trickleRows), trickleRows/2),
		prompt: rate.NewLimiter(rate.Every(promptEvery), promptBatches),
	}
}

// ordered counts a batch that the log has ordered, and its rows.
func (m *trickleMeter) ordered(rows int, now time.Time) {
	m.prompt.AllowN(now, 1)
	if !m.rows.AllowN(now, rows) {
		m.streamUntil.Store(new(now.Add(streamLasts)))
	}
}

func (m *trickleMeter) trickling(now time.Time) bool {
	until := m.streamUntil.Load()
	return until == nil || now.After(*until)
}

// delay returns how long a batch of so many rows should wait, unless it becomes worthwhile meanwhile.
func (m *trickleMeter) delay(rows int, net *protocol.Network, now time.Time) time.Duration {
	nearCutoff := net.Due(now.Add(beforeCutoff)) > net.Due(now)
	if rows >= worthwhileRows || nearCutoff || !m.trickling(now) || m.prompt.TokensAt(now) >= 1 {
		return 0
	}
	return idle.UntilBeat(gatherPeriod)
}

package shards

import (
	"log/slog"
	"sync"
	"time"
)

// The stages of a call of Submit, in order. Each is named for what ends it.
const (
	stageAdmitted = iota // It has had its turn.
	stagePacked          // Its rows are checked, and in a batch.
	stageSent            // The batch has left for the peers.
	stageStored          // Five authorities have stored it.
	stageApplied         // The log has ordered it, and this process's shard has answered it.
	stageSigned          // Five authorities have signed the answers.
	stageCovered         // Other groups keep a head from that block on.
	stageCount
)

var stageNames = [stageCount]string{"admitted", "packed", "sent", "stored", "applied", "signed", "covered"}

// stagesEvery is how often the stages' times are logged while calls come.
const stagesEvery = time.Second

// A stageLog tells the debug log where the rows of Submit wait.
type stageLog struct {
	mu          sync.Mutex
	since       time.Time
	calls, rows int
	sums        [stageCount]time.Duration // over all those rows
	slowest     time.Duration
}

// note takes a call that was answered, with when each of its stages ended.
func (l *stageLog) note(log *slog.Logger, rows int, came time.Time, ended [stageCount]time.Time) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.calls++
	l.rows += rows
	l.slowest = max(l.slowest, ended[stageCovered].Sub(came))
	for stage, at := range ended {
		l.sums[stage] += time.Duration(rows) * at.Sub(came)
		came = at
	}
	if came.Sub(l.since) < stagesEvery {
		return
	}
	figures := []any{"calls", l.calls, "rows", l.rows, "slowest_ms", l.slowest.Milliseconds()}
	for stage, sum := range l.sums {
		figures = append(figures, stageNames[stage], sum.Milliseconds()/int64(l.rows))
	}
	log.Debug("a row's mean ms in each stage of intake", figures...)
	l.since = came
	l.calls = 0
	l.rows = 0
	l.sums = [stageCount]time.Duration{}
	l.slowest = 0
}

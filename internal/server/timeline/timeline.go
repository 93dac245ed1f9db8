// Package timeline notes when one authority saw each step of each cycle. The council itself has
// no clock, so this is the only record of how long anything took. Nothing is decided by it.
package timeline

import (
	"maps"
	"slices"
	"sync"
	"time"

	"korvane.example/korvane/internal/core/council"
	"korvane.example/korvane/internal/replica"
	"korvane.example/korvane/protocol"
)

const (
	// Kept is how many cycles' times are remembered: a week, at five minutes each.
	Kept = 2016
	// recent is how many receipts of a ledger, or cuts, may have arrived and not yet had their turn.
	recent = 256
)

// Times are those of one cycle, in Unix milliseconds. One that was not seen is zero.
type Times struct {
	Cycle    uint64
	Cut      float64
	Attempts []Attempt
}

// An Attempt has the times of one proposal.
type Attempt struct {
	Number            uint32
	Proposed, Decided float64
	// Signers is for the caller to fill in, as is each ledger's.
	Signers []uint32
	Ledgers [len(protocol.Groups)]Ledger
}

// A Ledger is one ledger's part in an attempt.
type Ledger struct {
	// Lock and Certificate are the numbers of the instructions that carry them.
	Lock, Certificate uint64
	Answered, Applied float64
	Signers           []uint32
}

// A Recorder turns what the council's follower sees into timelines. Each call takes a few
// steps, whatever has happened, since it is made between the council's blocks.
type Recorder struct {
	mu       sync.Mutex
	overview council.Overview
	final    uint64
	open     []*pending // oldest first
	cycles   map[uint64]*Times
	cuts     [recent]sighting
	receipts [len(protocol.Groups)][recent]sighting
}

type sighting struct {
	number uint64
	at     float64
}

// pending is an attempt whose certificate has yet to be applied by both ledgers.
type pending struct {
	times   *Times
	index   int
	since   time.Time
	commits bool
	// locks are empty if it was decided before the checkpoint from which this process began.
	locks [len(protocol.Groups)]Lock
}

func (p *pending) attempt() *Attempt { return &p.times.Attempts[p.index] }

// New returns a recorder that remembers these cycles from an earlier run.
func New(earlier []Times) *Recorder {
	r := &Recorder{cycles: map[uint64]*Times{}}
	for i := range earlier {
		r.cycles[earlier[i].Cycle] = &earlier[i]
	}
	return r
}

// Millis writes a time as a timeline does. Everywhere here, the zero time is one that is not known.
func Millis(t time.Time) float64 {
	if t.IsZero() {
		return 0
	}
	return float64(t.UnixMicro()) / 1000
}

// Saw notes that a cut was ordered, or that a receipt has its quorum. The council takes each a
// little later, and for a receipt that is after members have seen its effect.
func (r *Recorder) Saw(slot protocol.Slot, now time.Time) {
	r.mu.Lock()
	defer r.mu.Unlock()
	seen := &r.cuts[slot.Number%recent]
	if slot.Kind == protocol.Receipt {
		seen = &r.receipts[slot.Stream][slot.Number%recent]
	}
	if seen.number != slot.Number {
		*seen = sighting{number: slot.Number, at: Millis(now)}
	}
}

func seenAt(sightings *[recent]sighting, number uint64, otherwise float64) float64 {
	if seen := sightings[number%recent]; seen.number == number && otherwise != 0 {
		return seen.at
	}
	return otherwise
}

// Observe takes the council's state after a block, and returns the cycles that have become final
// since. Unless the node is live it is going through the past, whose times it cannot know.
func (r *Recorder) Observe(o council.Overview, now time.Time, live bool) (finished []uint64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if !live {
		now = time.Time{}
	}
	before, at := r.overview, Millis(now)
	r.overview = o
	if o.Settled != before.Settled || o.Attempt != before.Attempt {
		if before.Attempt != 0 {
			p := r.open[len(r.open)-1]
			p.attempt().Decided = at
			p.commits = o.Settled > before.Settled
			for _, ledger := range protocol.Ledgers {
				p.attempt().Ledgers[ledger].Certificate = o.Ledgers[ledger].Issued
			}
		}
		r.begin(now)
	}

	r.open = slices.DeleteFunc(r.open, func(p *pending) bool {
		over := true
		for _, ledger := range protocol.Ledgers {
			l, received := &p.attempt().Ledgers[ledger], o.Ledgers[ledger].Received
			taken := func(number uint64) bool { return before.Ledgers[ledger].Received < number && number <= received }
			if taken(l.Lock) {
				l.Answered = seenAt(&r.receipts[ledger], l.Lock, at)
			}
			if taken(l.Certificate) {
				l.Applied = seenAt(&r.receipts[ledger], l.Certificate, at)
			}
			over = over && l.Certificate != 0 && l.Certificate <= received
		}
		if over && p.commits {
			r.final = p.times.Cycle
			if live {
				finished = append(finished, r.final)
			}
		}
		return over
	})
	return finished
}

// Restart takes the state of a council that has been restored from a checkpoint.
func (r *Recorder) Restart(o council.Overview) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.overview = o
	r.open = nil
	r.final = o.Settled
	// No earlier commit can be outstanding, since the last one needed both ledgers' locks.
	if r.resume(true, func(e council.Exchange) uint64 { return e.LastCommit }) {
		r.final--
	}
	r.resume(false, func(e council.Exchange) uint64 { return e.LastVerdict })
	r.begin(time.Time{})
}

// resume opens an attempt that was decided before a checkpoint, if a ledger has yet to report its certificate. Its times are not kept.
func (r *Recorder) resume(commits bool, certificate func(council.Exchange) uint64) (outstanding bool) {
	var a Attempt
	for _, ledger := range protocol.Ledgers {
		e := r.overview.Ledgers[ledger]
		a.Ledgers[ledger].Certificate = certificate(e)
		outstanding = outstanding || e.Received < certificate(e) && commits == (certificate(e) == e.LastCommit)
	}
	if outstanding {
		cycle := r.overview.Settled
		if !commits {
			cycle++
		}
		r.open = append(r.open, &pending{times: &Times{Cycle: cycle, Attempts: []Attempt{a}}, commits: commits})
	}
	return outstanding
}

// begin opens the attempt that is undecided, if there is one.
func (r *Recorder) begin(now time.Time) {
	o, at := r.overview, Millis(now)
	if o.Attempt == 0 {
		return
	}
	cycle := o.Settled + 1
	times := r.cycles[cycle]
	switch {
	case times == nil:
		times = &Times{Cycle: cycle}
		// A later cut closes this cycle too.
		for number := cycle; number <= min(o.Closed, cycle+recent) && at != 0; number++ {
			if seen := r.cuts[number%recent]; seen.number == number {
				times.Cut = seen.at
				break
			}
		}
		r.cycles[cycle] = times
		if len(r.cycles) > Kept+recent {
			maps.DeleteFunc(r.cycles, func(old uint64, _ *Times) bool { return old+Kept <= cycle })
		}
	case times.Attempts[len(times.Attempts)-1].Number >= o.Attempt:
		times = &Times{Cycle: cycle} // An earlier run saw it happen, and its times stand.
	}
	a := Attempt{Number: o.Attempt, Proposed: at}
	for _, ledger := range protocol.Ledgers {
		a.Ledgers[ledger].Lock = o.Ledgers[ledger].Awaited
	}
	times.Attempts = append(times.Attempts, a)
	r.open = append(r.open, &pending{times: times, index: len(times.Attempts) - 1, since: now})
}

// Now returns the council's last state, the last cycle that both ledgers have applied, and the oldest lock.
func (r *Recorder) Now() (o council.Overview, final uint64, lock replica.OpenLock) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if len(r.open) > 0 {
		lock = replica.OpenLock{Cycle: r.open[0].times.Cycle, Witnessed: r.open[0].since}
	}
	return r.overview, r.final, lock
}

// Times returns a copy of what is known of a cycle, after complete has added to the original.
func (r *Recorder) Times(cycle uint64, complete func(*Attempt)) Times {
	r.mu.Lock()
	defer r.mu.Unlock()
	times := r.cycles[cycle]
	if times == nil {
		return Times{Cycle: cycle}
	}
	for i := range times.Attempts {
		complete(&times.Attempts[i])
	}
	return Times{Cycle: cycle, Cut: times.Cut, Attempts: slices.Clone(times.Attempts)}
}

// Finality returns how long after its cut-off both ledgers had applied a cycle, if that is known.
func (t Times) Finality(cutoff time.Time) (time.Duration, bool) {
	if len(t.Attempts) == 0 {
		return 0, false
	}
	last := t.Attempts[len(t.Attempts)-1].Ledgers
	bonds, cash := last[protocol.TitleNet].Applied, last[protocol.ReserveLedger].Applied
	return time.Duration((max(bonds, cash) - Millis(cutoff)) * float64(time.Millisecond)), min(bonds, cash) != 0
}

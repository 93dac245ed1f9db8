package netting

import "sync/atomic"

// stopper returns what may end the work early, or nil. Only a whole draft can be abandoned: a repair changes the draft in place.
func (r *Request) stopper() *atomic.Bool {
	if !r.leisurely {
		return nil
	}
	return r.Stop
}

// heedStop unwinds the stack of a draft that has been abandoned.
func (r *Request) heedStop() {
	if stop := r.stopper(); stop != nil && stop.Load() {
		panic("netting: the draft is abandoned")
	}
}

// A cut-off waits for a repair, and for a fit that has no draft to begin from. From version 4 every stage of those has a fixed number of steps,
// or so few for each obligation that the fullest book takes seconds. A whole draft has all that version 3 had. journal/111-prompt-netting.md has the times.
const (
	// promptSearchSteps is when the search stops improving its choice, and promptContested the most obligations that it is given.
	promptSearchSteps = 1 << 26
	promptContested   = 1 << 22
	// The exchanges by age and for urgent obligations have a part in promptDivisor of their steps.
	promptDivisor = 4
	// promptOwnSteps is what all accounts together have of their own for the exchanges by age.
	promptOwnSteps = 1 << 28
	// One core examines an account. So it has at most promptAccountSteps of those, and weighs at most promptPairs in a round.
	promptAccountSteps = 1 << 25
	promptPairs        = 1 << 22
)

// awaited reports whether a cut-off may be waiting for the work.
func (r *Request) awaited() bool { return r.Prompt && !r.leisurely }

// mostContested returns how many opened obligations the search may be given.
func (f *fitting) mostContested() int {
	if f.awaited() {
		return min(f.limits.Contested, promptContested)
	}
	return f.limits.Contested
}

// searchSteps returns when the search stops improving its choice, or zero if it may go on.
func (r *Request) searchSteps(otherwise int64) int64 {
	if r.awaited() {
		return promptSearchSteps
	}
	return otherwise
}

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

// A cut-off waits for a repair, and for a fit that has no draft to begin from. From version 4 those search less in a book of millions.
// journal/111-prompt-netting.md has the times.
const (
	// promptSearchSteps is when the search stops improving its choice, and promptContested the most obligations that it is given.
	promptSearchSteps = 1 << 26
	promptContested   = 1 << 22
)

// affordsFullSearch reports whether version 3's search of all the book would take only seconds. Value then comes before speed.
func (b largeBook) affordsFullSearch() bool { return b.length <= b.limits.Crowded/2 }

// pressed reports whether the search is cut short because a cut-off may be waiting for it.
func (f *fitting) pressed() bool { return f.paced() && !f.affordsFullSearch() }

// mostContested returns how many opened obligations the search may be given.
func (f *fitting) mostContested() int {
	if f.pressed() {
		return min(f.limits.Contested, promptContested)
	}
	return f.limits.Contested
}

// searchSteps returns when the search stops improving its choice.
func (f *fitting) searchSteps() int64 {
	if f.pressed() {
		return promptSearchSteps
	}
	return searchSteps
}

// A stage that has steps for each obligation takes minutes in a book of millions, most of it on one core. So in version 4 each also has a
// fixed most, unless it is part of a whole draft. The most is divided by signatures or by debits, so that nobody can spend another's.
// A member that is still owed something when its part is spent is named. journal/140-a-fixed-most-for-every-stage.md has the times.
const (
	// pacedPairs is how many pairs an account may weigh in one round of exchanges, and pacedAccountSteps its steps in all the rounds.
	pacedPairs        = 1 << 21
	pacedAccountSteps = 3 << 24
	// pacedOwnSteps is divided among the accounts for when the shared steps have run out. pacedReserve is for members to draw on after that.
	pacedOwnSteps = 1 << 26
	pacedReserve  = 1 << 27
	// In a book of over pacedLastLook, a member whose account has spent its steps is named without a look at whether it is still owed an exchange.
	pacedLastLook = 1 << 22
	// pacedClaimSteps is divided among the sellers in each pass through the claims. No pass honours any once all have taken four times as many.
	pacedClaimSteps = 1 << 21
	// pacedWaits is the most that one member has of Limits.Waits.
	pacedWaits = 1 << 22
	// These are divided among the members with urgent obligations: the steps, the debits that are listed, and the obligations that make claims.
	pacedUrgentSteps = 1 << 21
	pacedSeats       = 1 << 21
	pacedClaimants   = 1 << 18
	// pacedTurnSteps is when the turns of rounds.go end.
	pacedTurnSteps = 1 << 25
)

// paced reports whether those limits hold.
func (r *Request) paced() bool { return r.Prompt && !r.leisurely }

// within returns some steps, but no more than a most if that holds.
func (r *Request) within(steps, most int64) int64 {
	if r.paced() {
		return min(steps, most)
	}
	return steps
}

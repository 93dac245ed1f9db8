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
// The exchanges keep all their steps, since with fewer they name honest dealers. journal/111-prompt-netting.md has the times.
const (
	// promptSearchSteps is when the search stops improving its choice, and promptContested the most obligations that it is given.
	promptSearchSteps = 1 << 26
	promptContested   = 1 << 22
)

// affordsFullSearch reports whether version 3's search of all the book would take only seconds. Value then comes before speed.
func (b largeBook) affordsFullSearch() bool { return b.length <= b.limits.Crowded/2 }

// pressed reports whether the search is cut short because a cut-off may be waiting for it.
func (f *fitting) pressed() bool { return f.Prompt && !f.leisurely && !f.affordsFullSearch() }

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

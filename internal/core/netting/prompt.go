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

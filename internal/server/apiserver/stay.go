package apiserver

import (
	"context"
	"sync"
)

// An admission is one call's stay in a room. Its work and its response may end in either order.
type admission struct {
	cost int
	// addUnsent changes the rows that count against the caller alone, and release frees the room for others.
	addUnsent func(rows int)
	release   func()
	// stored is for [Turn.Stored].
	stored func()

	mu           sync.Mutex
	worked, sent bool
}

// workDone frees the room. Were it held until the response was read, a few callers who never read could keep all of it.
func (a *admission) workDone() {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.worked = true
	if !a.sent {
		a.addUnsent(a.cost)
	}
	a.release()
}

// responseSent is called when the response has been sent, or the caller has gone.
func (a *admission) responseSent() {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.sent = true
	if a.worked {
		a.addUnsent(-a.cost)
	}
}

func (v *visit) admit(a *admission) *admission {
	v.admissions = append(v.admissions, a)
	return a
}

// responseSent tells each of the call's admissions that its response has gone.
func (v *visit) responseSent() {
	for _, a := range v.admissions {
		a.responseSent()
	}
}

// Inner makes a call that a handler makes for itself, in its caller's name. Such a call has no response
// to send, so it counts against the caller only until it returns. A handler may make one at a time.
func Inner(ctx context.Context, call func()) {
	v := visitOf(ctx)
	outer := v.admissions
	v.admissions = nil
	call()
	v.responseSent()
	v.admissions = outer
}

package replica

import (
	"sync"

	"korvane.example/korvane/protocol"
)

// A preparation is the work on an attested claim's items that goes on while they are stored and ordered.
type preparation struct {
	claim  protocol.Claim
	result func() any // It waits for the work. It is nil if there is none.
}

// PrepareWith gives the function that makes an entry's [machine.Entry.Prepared]. Call it before the node runs.
func (in *Inbox) PrepareWith(prepare func(items [][]byte) any) { in.prepare = prepare }

// beginPreparing takes the items that a claim lists. Only the latest claim's result is kept.
func (in *Inbox) beginPreparing(s protocol.Claim, items [][]byte) {
	in.mu.Lock()
	defer in.mu.Unlock()
	if in.prepare == nil || s.Number <= in.taken {
		return
	}
	in.preparation = preparation{claim: s, result: sync.OnceValue(func() any { return in.prepare(items) })}
	go in.preparation.result()
}

// takePrepared waits for the result, if it is for exactly this claim. It gives that only once, since the state machine may change it.
func (in *Inbox) takePrepared(s protocol.Claim) any {
	in.mu.Lock()
	p := in.preparation
	if p.claim != s || p.result == nil {
		in.mu.Unlock()
		return nil
	}
	in.preparation = preparation{}
	in.mu.Unlock()
	return p.result()
}

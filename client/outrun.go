package client

import (
	"time"

	"korvane.example/korvane/protocol"
)

// A row goes to more authorities while the first are slow. Its refusal may end meanwhile, so that a later copy is saved.
// So a refusal that can end counts only if it was asked for no earlier than every copy that is unaccounted for.

// maxRecounts bounds how often a row's refusals are asked for again, since a faulty authority can leave each call unaccounted for.
const maxRecounts = protocol.Authorities

// dropOutrun forgets the refusals of a row that a later copy may have outrun, and reports whether there were any.
func (p *poll[V]) dropOutrun(row int, winner *ballot[V]) (dropped bool) {
	if p.busyUntil == nil || !winner.fleeting || winner.need == 1 || p.recounts[row] == maxRecounts {
		return false
	}
	var latest time.Time
	for i := range p.voters {
		if sent := p.voters[i].unaccounted; sent.After(latest) {
			latest = sent
		}
	}
	for i := range p.voters {
		if b := p.voters[i].on(row); b != nil && b.fleeting && p.voters[i].answeredCall.Before(latest) {
			*b = ballot[V]{}
			dropped = true
		}
	}
	if dropped {
		p.recounts[row]++
	}
	return dropped
}

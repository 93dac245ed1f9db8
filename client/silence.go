package client

import (
	"context"
	"net/http"
	"time"

	"korvane.example/korvane/api"
)

// The client finds out whether a node is there with GET /healthz, which costs both sides little, and never with a member's rows.
// It asks only when a write is late, when a node has fallen quiet in a stream of large ones, or when it has been avoiding the node.

const (
	// A write is late after a quarter more than the usual time, and leastLate at least.
	leastLate = 150 * time.Millisecond
	// A node is silent once a question has had no response for leastSilence and two of its quickest exchanges.
	// Before the first exchange, that is firstSilence.
	leastSilence, firstSilence = 150 * time.Millisecond, time.Second
	// questionLimit ends a question, so that another can be put on a new connection.
	questionLimit = 3 * time.Second
	// recheckAway is how often a node that is silent or out of step is asked, while its group is in use. recheckSlow is the same for a slow one.
	recheckAway, recheckSlow = 500 * time.Millisecond, 5 * time.Second
	// lookEvery is how often a late write looks at what has been heard of its node.
	lookEvery = 50 * time.Millisecond
	// watchedCall is the size from which a call is worth a question before it is late.
	watchedCall = 128
)

// A presence is what a node's responses, or their lack, have shown. The node's mutex guards it.
type presence struct {
	// slow and outOfStep are its own last words.
	slow, outOfStep bool
	// unheard says that a call has failed, and that no response has come since.
	unheard bool
	// silentFrom is zero unless a question has had no response. From then on the node counts as silent.
	silentFrom time.Time
	asking     bool
	heardAt    time.Time // when the last response came, or the last question ended
	quickest   time.Duration
}

func (p *presence) silent(now time.Time) bool {
	return !p.silentFrom.IsZero() && now.After(p.silentFrom)
}

// noteResponse takes the header of any call's response.
func (n *node) noteResponse(header http.Header, took time.Duration) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.slow = header.Get(api.SlowHeader) != ""
	n.outOfStep = header.Get(api.OutOfStepHeader) != ""
	n.unheard = false
	n.silentFrom = time.Time{}
	n.heardAt = time.Now()
	if n.quickest == 0 || took < n.quickest {
		n.quickest = took
	}
}

// question asks a node in the background, unless it has been heard or asked within some time. It needs n.mu.
// The node gets at least so much patience, since a client or a group that is overloaded is slow in everything.
func (n *node) question(now time.Time, unlessWithin, patience time.Duration) {
	if n.asking || now.Sub(n.heardAt) < unlessWithin {
		return
	}
	n.asking = true
	if n.quickest == 0 {
		patience = max(patience, firstSilence)
	}
	if n.silentFrom.IsZero() {
		n.silentFrom = now.Add(max(patience, leastSilence+2*n.quickest))
	}
	go func() {
		ctx, cancel := context.WithTimeout(context.Background(), questionLimit)
		defer cancel()
		n.getHealth(ctx)
		n.mu.Lock()
		defer n.mu.Unlock()
		n.asking = false
		n.heardAt = time.Now()
	}()
}

// getHealth makes an exchange that no node holds back, as one may a read near a cut-off. Only the header matters, and whether one comes.
func (n *node) getHealth(ctx context.Context) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "https://"+n.address+"/healthz", nil)
	if err != nil {
		return
	}
	if response, err := n.exchange(request); err == nil {
		response.Body.Close()
	}
}

// recheck asks a node that is being avoided whether that is still right. It needs n.mu.
func (n *node) recheck(now time.Time) {
	switch {
	case n.outOfStep || n.unheard || n.silent(now):
		n.question(now, recheckAway, 0)
	case n.slow:
		n.question(now, recheckSlow, questionLimit)
	}
}

// away reports whether a node, or the authority whose worker it is, is known to be of no use to a write just now.
// If that write is late, it also sets about finding out.
func (n *node) away(now time.Time, late bool, usual time.Duration) bool {
	if n.owner != nil && n.owner.away(now, late, usual) {
		return true
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	if late {
		n.question(now, max(usual/2, leastLate), usual/2)
	}
	return n.silent(now) || late && n.outOfStep
}

// shunned reports whether a write should go to any other node first. It may have become so since the nodes were ranked.
func (n *node) shunned(now time.Time) bool {
	if n.owner != nil && n.owner.shunned(now) {
		return true
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.silent(now) || n.outOfStep
}

func (p *pace) late() time.Duration { return max(time.Duration(p.mean.Load())*5/4, leastLate) }

// giveUpOnAbsent makes a write overdue at once if its node is away. If more are shunned than may be faulty, the trouble is the
// client's or the whole group's, and to send the rows again would only add to it.
func (p *poll[V]) giveUpOnAbsent(now time.Time) {
	if !p.write {
		return
	}
	usual := time.Duration(p.pace.mean.Load())
	for i := range p.voters {
		v := &p.voters[i]
		if v.due.IsZero() || v.overdue || now.Before(v.lookAt) {
			continue
		}
		v.lookAt = now.Add(max(lookEvery, usual/16))
		if p.rows >= watchedCall {
			p.questionIfQuiet(v.node, now, usual)
		}
		if v.away(now, !now.Before(v.lateAt), usual) && p.absent(now) <= p.group.Faults() {
			v.due = now
			p.questionAll(now, usual)
		}
	}
}

// questionIfQuiet asks a node that has said nothing for a while in which an honest other has responded. A node that dies in a
// rush holds up most of a member's Submits, since each has rows for every shard. To wait until those are late would double their time.
func (p *poll[V]) questionIfQuiet(n *node, now time.Time, usual time.Duration) {
	quiet, others := max(usual/4, leastLate), 0
	since := n.lastHeard().Add(quiet)
	for i := range p.voters {
		if p.voters[i].lastHeard().After(since) {
			others++
		}
	}
	if others >= believed(p.group) {
		n.mu.Lock()
		defer n.mu.Unlock()
		n.question(now, quiet, usual/4)
	}
}

func (n *node) lastHeard() time.Time {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.heardAt
}

// questionAll finds out which others are away, since a site's nodes go together.
func (p *poll[V]) questionAll(now time.Time, usual time.Duration) {
	for i := range p.voters {
		p.voters[i].away(now, true, usual)
	}
}

func (p *poll[V]) absent(now time.Time) (count int) {
	for i := range p.voters {
		if p.voters[i].shunned(now) {
			count++
		}
	}
	return count
}

package client

import (
	"slices"
	"sync"
	"time"

	"korvane.example/korvane/protocol"
)

const (
	// All authorities' answers come from one log, so calls end in about the order in which they began. An authority lags
	// once calls that began overtakenBy after one of its own have been answered elsewhere. That is about two blocks of a busy log.
	overtakenBy = 150 * time.Millisecond
	// lagLasts is how long it is then asked last. It would otherwise be given new rows as soon as it had cleared the old.
	lagLasts = time.Second
)

// laggards finds the authorities that answer Submit later than the others do, long before any call is overdue or a node says that it is slow.
// That only steers new calls, so no row is sent twice for it.
type laggards struct {
	mu sync.Mutex
	// underWay has when each authority's open calls began, oldest first.
	underWay [protocol.Authorities][]time.Time
	// answered has when the newest call began whose rows each has had ordered.
	answered  [protocol.Authorities]time.Time
	lagsUntil [protocol.Authorities]time.Time
}

func (l *laggards) begin(id protocol.NodeID, now time.Time) {
	l.mu.Lock()
	defer l.mu.Unlock()
	calls := l.underWay[id.Index()]
	place, _ := slices.BinarySearchFunc(calls, now, time.Time.Compare)
	l.underWay[id.Index()] = slices.Insert(calls, place, now)
}

// end takes a call that began at some time. Ordered says that its answer came through the log.
func (l *laggards) end(id protocol.NodeID, began time.Time, ordered bool, now time.Time) {
	l.mu.Lock()
	defer l.mu.Unlock()
	own := id.Index()
	if ordered && began.After(l.answered[own]) {
		l.answered[own] = began
	}
	front := l.front()
	for i, calls := range l.underWay {
		if len(calls) > 0 && front.Sub(calls[0]) > overtakenBy {
			l.lagsUntil[i] = now.Add(lagLasts)
		}
	}
	place := slices.Index(l.underWay[own], began)
	l.underWay[own] = slices.Delete(l.underWay[own], place, place+1)
}

// front returns when the newest call began that an honest authority has surely answered. Byzantine ones can answer a retry at once with an old proof.
func (l *laggards) front() time.Time {
	answered := l.answered
	slices.SortFunc(answered[:], time.Time.Compare)
	return answered[len(answered)-believed(protocol.Council)]
}

// waitsWithOthers reports whether a call to one authority is late only as those to an honest other are: none has overtaken it, and they have calls open too.
func (l *laggards) waitsWithOthers(id protocol.NodeID, began time.Time) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	others := 0
	for i, calls := range l.underWay {
		if i != id.Index() && len(calls) > 0 {
			others++
		}
	}
	return others >= believed(protocol.Council) && l.front().Sub(began) <= overtakenBy
}

// waitForLog keeps a large call of Submit from becoming overdue while the whole group is late, for up to maxTimeout. When the log stalls
// in a rush, every call under way would otherwise be sent twice, and the shards would have to answer those rows just as they catch up.
func (p *poll[V]) waitForLog(now time.Time) {
	if p.busyUntil == nil || p.rows < watchedCall {
		return
	}
	for i := range p.voters {
		v := &p.voters[i]
		began := v.unaccounted
		if !v.due.IsZero() && !v.overdue && !now.Before(v.due) && now.Sub(began) < maxTimeout && p.client.laggards.waitsWithOthers(v.id, began) {
			v.due = now.Add(lookEvery)
		}
	}
}

// putBack moves the nodes that lag behind the others, and keeps the order otherwise. If more lag than may be faulty, the whole group is uneven, and it moves none.
func (l *laggards) putBack(nodes []*node, now time.Time) []*node {
	l.mu.Lock()
	defer l.mu.Unlock()
	var prompt, lagging []*node
	for _, n := range nodes {
		if now.Before(l.lagsUntil[n.id.Index()]) {
			lagging = append(lagging, n)
		} else {
			prompt = append(prompt, n)
		}
	}
	if len(lagging) > protocol.Council.Faults() {
		return nodes
	}
	return append(prompt, lagging...)
}

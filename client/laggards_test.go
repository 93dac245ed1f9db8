package client

import (
	"slices"
	"testing"
	"time"

	"korvane.example/korvane/protocol"
)

// lastAsked gives each authority a call every 50 ms, for a while. It returns those that are then put back, when each takes so long to answer.
func lastAsked(l *laggards, from time.Time, span time.Duration, takes [protocol.Authorities]time.Duration, ordered bool) (back []protocol.NodeID) {
	const step = 50 * time.Millisecond
	var nodes []*node
	for id := range protocol.NodeID(protocol.Authorities) {
		nodes = append(nodes, &node{id: id})
	}
	for at := time.Duration(0); at <= span; at += step {
		for _, n := range nodes {
			l.begin(n.id, from.Add(at))
			if began := at - takes[n.id]; began >= 0 {
				l.end(n.id, from.Add(began), ordered, from.Add(at))
			}
		}
	}
	order := l.putBack(nodes, from.Add(span))
	for _, n := range order[slices.Index(order, nodes[len(nodes)-1])+1:] {
		back = append(back, n.id)
	}
	return back
}

func TestAnAuthorityThatIsOvertakenIsAskedLast(t *testing.T) {
	const usual, never = 400 * time.Millisecond, time.Hour
	type times = [protocol.Authorities]time.Duration
	for name, c := range map[string]struct {
		takes   times
		ordered bool
		want    []protocol.NodeID
	}{
		"a little uneven":        {times{usual + 100*time.Millisecond, usual, usual, usual, usual, usual, usual}, true, nil},
		"one late and one dead":  {times{usual, 2 * usual, usual, never, usual, usual, usual}, true, []protocol.NodeID{1, 3}},
		"two answer at once":     {times{0, usual, usual, usual, usual, usual, 0}, true, nil},
		"three are late":         {times{never, never, never, usual, usual, usual, usual}, true, nil},
		"the others only refuse": {times{usual, 0, 0, 0, 0, 0, 0}, false, nil},
	} {
		if got := lastAsked(new(laggards), time.Unix(1, 0), usual+overtakenBy+50*time.Millisecond, c.takes, c.ordered); !slices.Equal(got, c.want) {
			t.Errorf("%s: %v are put back, want %v", name, got, c.want)
		}
	}
}

func TestALaggardThatHasAnsweredIsSoonAskedAgain(t *testing.T) {
	var l laggards
	start, nodes := time.Unix(1, 0), []*node{{id: 0}, {id: 1}}
	l.begin(0, start)
	later := start.Add(time.Second)
	for id := protocol.NodeID(1); id <= 3; id++ {
		l.begin(id, later)
		l.end(id, later, true, later)
	}
	l.end(0, start, true, later)
	if first, then := l.putBack(nodes, later)[0], l.putBack(nodes, later.Add(lagLasts))[0]; first != nodes[1] || then != nodes[0] {
		t.Errorf("%v is asked first, and later %v", first.id, then.id)
	}
}

func TestALargeCallIsNotSentAgainWhileTheWholeGroupIsLate(t *testing.T) {
	began := time.Unix(1, 0)
	for name, c := range map[string]struct {
		rows, open, overtaking int
		after                  time.Duration
		overdue                bool
	}{
		"the log stalls":       {rows: watchedCall, open: 3, overtaking: 2, after: time.Second},
		"for too long":         {rows: watchedCall, open: 6, after: maxTimeout, overdue: true},
		"others have answered": {rows: watchedCall, open: 6, overtaking: 3, after: time.Second, overdue: true},
		"only two others wait": {rows: watchedCall, open: 2, after: time.Second, overdue: true},
		"the call is small":    {rows: watchedCall - 1, open: 6, after: time.Second, overdue: true},
	} {
		client, now := new(Client), began.Add(c.after)
		for id := range protocol.NodeID(1 + c.open) {
			client.laggards.begin(id, began)
		}
		for id := range protocol.NodeID(c.overtaking) {
			client.laggards.begin(id+1, now)
			client.laggards.end(id+1, now, true, now)
		}
		p := &poll[int]{client: client, rows: c.rows, busyUntil: new(outbox).busy, voters: []voter[int]{{node: &node{id: 0}, due: now, unaccounted: began}}}
		p.waitForLog(now)
		if overdue := p.underWay(now) == 0; overdue != c.overdue {
			t.Errorf("%s: whether the call is overdue is %v", name, overdue)
		}
	}
}

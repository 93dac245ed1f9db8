package transport

import (
	"context"
	"errors"
	"testing"
)

func TestAWorkerIsLinkedAndDroppedAtRunTime(t *testing.T) {
	p := newPair(t)
	a, b := p.linked()
	c := p.config(0)
	c.Worker, c.Peers[0].Address = 3, a.listener.Addr().String()
	elsewhere := newPair(t)
	worker, at := elsewhere.start(c), At(0, 3)
	place := Peer{Key: c.Peers[0].Key, Address: elsewhere.proxies[0].Addr().String()}

	getsThrough(t, worker, a, Urgent, "to its own node, which has no link to it yet")
	a.Link(at, place)
	b.Link(at, place)
	eventually(t, "both reach the worker", func() bool { return a.reaches(at) && b.reaches(at) && worker.reaches(1) })

	b.Link(at, Peer{})
	if _, err := b.Call(context.Background(), at, topicInbox, nil); !errors.Is(err, ErrDown) {
		t.Errorf("a call to a worker that was dropped gave %v", err)
	}
	eventually(t, "the worker is shut out", func() bool { return !worker.Alive(1) })
	getsThrough(t, a, b, Bulk, "between the nodes, as before")
}

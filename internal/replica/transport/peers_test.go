package transport

import (
	"bytes"
	"context"
	"crypto/ed25519"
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

func TestAPeerIsFoundAtItsFallbackIfItsAddressNamesNoHost(t *testing.T) {
	p := newPair(t)
	a, b := p.linked()
	const gone = "no..host:7000" // No name server is asked about a name with an empty label.
	a.Link(1, Peer{Key: p.config(0).Peers[1].Key, Address: gone, Fallback: b.listener.Addr().String()})
	getsThrough(t, a, b, Urgent, "though its first address names no host")
}

func TestAPeerIsFoundAtEitherOfTwoAddresses(t *testing.T) {
	for _, first := range []bool{true, false} {
		p, elsewhere := newPair(t), newPair(t)
		a, b := p.linked()
		c := elsewhere.config(1)
		c.Key = ed25519.NewKeyFromSeed(bytes.Repeat([]byte{9}, ed25519.SeedSize))
		c.Peers[1].Key = [32]byte(c.Key.Public().(ed25519.PublicKey))
		successor := elsewhere.start(c)
		right, wrong := b.listener.Addr().String(), successor.listener.Addr().String()
		place := Peer{Key: p.config(0).Peers[1].Key, Address: wrong, OtherAddress: right}
		if first {
			place.Address = right
			place.OtherAddress = wrong
		}
		a.Link(1, place)
		getsThrough(t, a, b, Urgent, "though another key answers at one of its addresses")
	}
}

package transport

import (
	"context"
	"testing"
)

func TestAnUnauthenticatedClientReadsTheNotice(t *testing.T) {
	t.Parallel()
	a, b := newPair(t).linked()
	for _, notice := range []string{"", "news"} {
		a.Post([]byte(notice))
		if got, err := Enquire(t.Context(), a.listener.Addr().String()); err != nil || string(got) != notice {
			t.Errorf("read %q, error %v", got, err)
		}
	}
	getsThrough(t, b, a, Urgent, "as before")
}

func TestAPeerCanBeHeldToOneTopic(t *testing.T) {
	t.Parallel()
	heard := make(chan struct{}, 1)
	a, b := newPair(t).linked(func(m *Transport) {
		m.Handle(topicTest, func(int, []byte) { signal(heard) })
	})
	outgoingValidator := b.peer(0).Peer
	outgoingValidator.Only = topicTest
	b.Link(0, outgoingValidator)
	eventually(t, "its call is refused", func() bool {
		_, err := a.Call(context.Background(), 1, topicInbox, nil)
		_, refused := err.(RemoteError)
		return refused
	})
	eventually(t, "it is heard on its topic", func() bool {
		a.Send(1, Bulk, topicInbox, nil)
		a.Send(1, Bulk, topicTest, nil)
		return len(heard) > 0
	})
	if len(b.inbox) > 0 {
		t.Error("it was heard on another topic")
	}
}

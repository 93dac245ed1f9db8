package mesh

import (
	"context"
	"testing"
)

func TestAStrangerReadsTheNotice(t *testing.T) {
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
	const other = topicTest + 100
	a, b := newPair(t).linked(func(m *Mesh) {
		m.Handle(other, func(int, []byte) { t.Error("it was heard on another topic") })
	})
	guest := a.peer(1).Peer
	guest.Only = topicTest
	a.Link(1, guest)
	eventually(t, "its call is refused", func() bool {
		_, err := b.Call(context.Background(), 0, topicInbox, nil)
		_, refused := err.(RemoteError)
		return refused
	})
	b.Send(0, Bulk, other, nil)
	getsThrough(t, b, a, Bulk, "behind that")
}

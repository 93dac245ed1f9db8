package transport

import (
	"context"
	"io"
	"net"
	"slices"
	"testing"

	"korvane.example/korvane/internal/base/host"
)

func TestAnUnauthenticatedClientReadsTheAnnouncement(t *testing.T) {
	t.Parallel()
	a, b := newPair(t).linked()
	for _, announcement := range []string{"", "news"} {
		a.Post([]byte(announcement))
		if got, err := Enquire(t.Context(), host.Host{}, a.listener.Addr().String()); err != nil || string(got.Body) != announcement || got.Key != a.key {
			t.Errorf("read %+v, error %v", got, err)
		}
	}
	getsThrough(t, b, a, Urgent, "as before")
}

func TestANoticeCannotBeChangedOrReplayedOnItsWay(t *testing.T) {
	t.Parallel()
	p := newPair(t)
	a := p.start(p.config(0))
	a.Post([]byte("news"))
	between, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer between.Close()
	reset := false
	relay := func(change func(answer []byte) []byte) error {
		ended := make(chan error, 1)
		go func() {
			_, err := Enquire(t.Context(), host.Host{}, between.Addr().String())
			ended <- err
		}()
		near, err := between.Accept()
		if err != nil {
			t.Fatal(err)
		}
		far, err := net.Dial("tcp", a.listener.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		defer far.Close()
		_, _ = io.CopyN(near, far, int64(len(greeting)))
		_, _ = io.CopyN(far, near, int64(1+len(challenge{})))
		answer, _ := io.ReadAll(far)
		_, _ = near.Write(change(answer))
		if reset {
			_ = near.(*net.TCPConn).SetLinger(0)
		}
		near.Close()
		return <-ended
	}
	var old []byte
	if err := relay(func(answer []byte) []byte { old = slices.Clone(answer); return answer }); err != nil {
		t.Fatal(err)
	}
	if err := relay(func([]byte) []byte { return old }); err != errForgedAnnouncement {
		t.Errorf("an old answer gave %v", err)
	}
	for _, at := range []int{0, 32, 64, len(old) - 1} {
		if err := relay(func(answer []byte) []byte { answer[at]++; return answer }); err != errForgedAnnouncement {
			t.Errorf("an answer with byte %d changed gave %v", at, err)
		}
	}
	reset = true
	if err := relay(func(answer []byte) []byte { return answer }); err != nil {
		t.Errorf("a whole answer, followed by a reset, gave %v", err)
	}
	if err := relay(func(answer []byte) []byte { return answer[:len(answer)-1] }); err == nil {
		t.Error("an answer that a reset has cut short is taken")
	}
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

package transport

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

// workers starts so many workers of node 0, and links each to node 1. They keep the process so busy that links beside them would
// fall silent, so no test that uses them is parallel.
func (p *pair) workers(count int, other *node, setUp ...func(*Transport)) (workers []*node) {
	for worker := 1; worker <= count; worker++ {
		c := p.config(0)
		c.Worker = worker
		w := p.start(c, setUp...)
		other.Link(At(0, worker), Peer{Key: c.Peers[0].Key, Address: w.listener.Addr().String()})
		workers = append(workers, w)
	}
	for i, w := range workers {
		eventually(p, "a worker is linked", func() bool { return w.reaches(1) && other.reaches(At(0, i+1)) })
	}
	return workers
}

// alone starts node 1, with no link to node 0's council process.
func (p *pair) alone(setUp ...func(*Transport)) *node {
	c := p.config(1)
	c.Peers[0].Address = ""
	return p.start(c, setUp...)
}

// sendOnce returns a function that sends a message the first time that it is called, and after that only if the connection
// that took it has been replaced. That happens to a sound one if its host is busy, and it loses what it carried.
func sendOnce(from *node, to int, lane Lane, topic Topic, msg []byte) (keepSent func()) {
	var carrier *outbound
	return func() {
		if current := from.peer(to).out[lane].current.Load(); current != nil && current != carrier {
			carrier = current
			from.Send(to, lane, topic, msg)
		}
	}
}

func TestANodesWorkersTakeTurnsWithLongMessagesButNotWithShortOnes(t *testing.T) {
	const senders = maxLongMessages + 2
	for lane := range lanes {
		var entered atomic.Int32
		var handled [senders]atomic.Bool
		gate := make(chan struct{})
		release := sync.OnceFunc(func() { close(gate) })
		defer release()
		p := newPair(t)
		b := p.alone(func(m *Transport) {
			m.Handle(topicTest, func(_ int, msg []byte) {
				handled[msg[0]].Store(true)
				entered.Add(1)
				<-gate
			})
		})
		workers := p.workers(senders+1, b)
		last := workers[senders]
		var keepSent [senders]func()
		isHandled := func(sender int) bool {
			if handled[sender].Load() {
				return true
			}
			keepSent[sender]()
			return false
		}
		for i := range senders {
			keepSent[i] = sendOnce(workers[i], 1, lane, topicTest, bytes.Repeat([]byte{byte(i)}, ShortMessage+1))
			if i < maxLongMessages {
				eventually(t, "one of the first is handled", func() bool { return isHandled(i) })
				continue
			}
			eventually(t, "the message has come", func() bool {
				keepSent[i]()
				from := b.peer(At(0, i+1))
				from.mu.Lock()
				defer from.mu.Unlock()
				return len(from.in[lane]) > 0 && from.in[lane][0].handling.Load()
			})
		}
		getsThrough(t, last, b, lane, strings.Repeat("s", ShortMessage))
		getsThrough(t, last, b, Bulk-lane, strings.Repeat("l", ShortMessage+1))
		if held := entered.Load(); held != maxLongMessages {
			t.Errorf("%d long %v messages are held at once", held, lane)
		}
		release()
		for i := range senders {
			eventually(t, "all are handled", func() bool { return isHandled(i) })
		}
	}
}

func TestANodesWorkersShareItsOpenCalls(t *testing.T) {
	setUp, _, release := blocking()
	defer release()
	p := newPair(t)
	b := p.alone(setUp)
	workers := p.workers(maxServed/maxCalls+1, b)
	ctx, cancel := context.WithCancel(t.Context())
	ended := make(chan error, len(workers)*maxCalls)
	var calls sync.WaitGroup
	for _, w := range workers {
		for range maxCalls {
			calls.Go(func() {
				_, err := w.Call(ctx, 1, topicTest, nil)
				ended <- err
			})
		}
	}
	for range maxCalls {
		if err := <-ended; err != ErrDown {
			t.Fatalf("a call beyond the node's limit ended with %v", err)
		}
	}
	cancel()
	calls.Wait()
	release()
	eventually(t, "calls are served again", func() bool { return workers[0].reaches(1) })
}

func TestANodesWorkersShareItsQueues(t *testing.T) {
	const count = 5
	setUp, _, release := blocking()
	defer release()
	p := newPair(t)
	b := p.alone()
	workers := p.workers(count, b, setUp)
	msg := make([]byte, 1<<20)
	flood := func(worker int) {
		for range 2 * queueBytes[Bulk] / len(msg) {
			b.Send(At(0, worker), Bulk, topicTest, msg)
		}
	}
	flood(1)
	keepSent := sendOnce(b, At(0, 2), Bulk, topicInbox, msg)
	eventually(t, "a message gets through beside a worker that has stopped", func() bool {
		keepSent()
		return len(workers[1].inbox) > 0
	})
	total := 0
	for worker := 1; worker <= count; worker++ {
		flood(worker)
	}
	for worker := 1; worker <= count; worker++ {
		total += b.Backlog(At(0, worker))
	}
	if total > queueBytes[Bulk]+len(msg)+frameCost {
		t.Errorf("%d MB are queued for one node", total>>20)
	}
	for worker := 1; worker <= count; worker++ {
		b.Link(At(0, worker), Peer{})
	}
	eventually(t, "the room is free", func() bool {
		room := b.rooms[0]
		return room.queued[Bulk].Load() == 0 && room.windows.Load() == 0 && room.replyWindows.Load() == 0
	})
}

// The queues have no connections, so nothing ever leaves them.
func TestWorkersThatStopOneAfterAnotherLeaveRoomForTheLast(t *testing.T) {
	b := newPair(t).alone()
	for lane, size := range [lanes]int{Urgent: ShortMessage, Bulk: 1 << 20} {
		msg := frame{kind: kindMessage, body: make([]byte, size)}
		for count := 2; count <= 21; count++ {
			room := newRoom()
			room.links.Store(int64(count))
			for worker := 1; worker <= count; worker++ {
				out := &outbound{peer: b.newPeer(At(0, worker), Peer{}), lane: Lane(lane)}
				out.peer.room = room
				for out.push(msg, out.peer.queueLimit(out.lane)) == nil {
				}
				if out.backlog == 0 {
					t.Errorf("lane %d: %d of %d workers have stopped, and the others get no message", lane, worker-1, count)
					break
				}
			}
		}
	}
}

// A node says where its workers are, and can say otherwise ten times a second.
func TestNewLinksBringANodeNoMoreOfTheLog(t *testing.T) {
	t.Parallel()
	p := newPair(t)
	b := p.alone()
	stranger, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer stranger.Close()
	began := time.Now()
	for worker := 1; worker <= 20; worker++ {
		b.Link(At(0, worker), Peer{Key: [32]byte(keyOf(0)[32:]), Address: stranger.Addr().String()})
	}
	for range 20 * lanes {
		conn, err := stranger.Accept()
		if err != nil {
			t.Fatal(err)
		}
		fmt.Fprint(conn, "no peer!")
		_, _ = io.Copy(io.Discard, conn)
		conn.Close()
	}
	closed, _ := net.Pipe()
	for worker := range 2 * breakLines {
		d := &dialer{peer: b.newPeer(At(0, worker), Peer{})}
		d.replace(newOutbound(d, &corked{Conn: closed}, nil), nil)
	}
	b.Close()
	took, logs := time.Since(began), b.logs.String()
	if lines := strings.Count(logs, "cannot link to peer"); lines == 0 || lines > 1+int(took/(10*time.Second)) {
		t.Errorf("%d lines in %v say that it cannot link", lines, took)
	}
	if lines := strings.Count(logs, "link down"); lines == 0 || lines > breakLines+int(took/breakLineEvery) {
		t.Errorf("%d lines in %v say that a link is down", lines, took)
	}
}

package transport

import (
	"context"
	"fmt"
	"io"
	"net"
	"strings"
	"sync"
	"testing"
	"time"
)

// workers starts so many workers of node 0, and links each to node 1.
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

func TestANodesWorkersTakeTurnsWithLongMessagesButNotWithShortOnes(t *testing.T) {
	t.Parallel()
	for lane := range lanes {
		setUp, entered, release := blocking()
		defer release()
		p := newPair(t)
		b := p.alone(setUp)
		workers := p.workers(maxLongMessages+3, b)
		last := workers[len(workers)-1]
		for i, w := range workers[:len(workers)-1] {
			w.Send(1, lane, topicTest, make([]byte, ShortMessage+1))
			eventually(t, "the message has come", func() bool {
				from := b.peer(At(0, i+1))
				from.mu.Lock()
				defer from.mu.Unlock()
				return len(from.in[lane]) > 0 && from.in[lane][0].handling.Load()
			})
		}
		eventually(t, "the first are handled", func() bool { return entered.Load() >= maxLongMessages })
		getsThrough(t, last, b, lane, strings.Repeat("s", ShortMessage))
		getsThrough(t, last, b, Bulk-lane, strings.Repeat("l", ShortMessage+1))
		if held := entered.Load(); held != maxLongMessages {
			t.Errorf("%d long %v messages are held at once", held, lane)
		}
		release()
		eventually(t, "all are handled", func() bool { return int(entered.Load()) == len(workers)-1 })
	}
}

func TestANodesWorkersShareItsOpenCalls(t *testing.T) {
	t.Parallel()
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
	t.Parallel()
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
	b.Send(At(0, 2), Bulk, topicInbox, msg)
	eventually(t, "a message gets through beside a worker that has stopped", func() bool { return len(workers[1].inbox) > 0 })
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
	t.Parallel()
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

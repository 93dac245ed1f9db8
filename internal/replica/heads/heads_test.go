package heads

import (
	"context"
	"crypto/sha256"
	"fmt"
	"log/slog"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/lab/sim/cast"
	"korvane.example/korvane/internal/replica/transport"
	"korvane.example/korvane/protocol"
)

const (
	council = protocol.Council
	reserve = protocol.ReserveLedger
)

// A world is 15 guards with made-up histories, on a fake clock.
type world struct {
	*testing.T
	cast  *cast.Cast
	mu    sync.Mutex
	nodes [protocol.Nodes]*node
	// apart says which nodes are cut off from the other groups.
	apart                [protocol.Nodes]bool
	paused               [protocol.Nodes]atomic.Bool // Though apart, they keep their connections.
	messages, signatures int
	delay                time.Duration
}

// A past is one node's data folder. Each block has one audit record.
type past struct {
	height, pruned uint64
	forkedAt       uint64 // the first block that differs from the true history, or 0
	saved          []byte
	starts         []protocol.Start // since the first, which all copies have
	readsFrom      time.Time        // until when its audit log cannot be read
}

func (p past) mark(kind Kind, height uint64) Mark {
	hash := sha256.Sum256(fmt.Append(nil, kind, height, p.forkedAt != 0 && height >= p.forkedAt))
	return Mark{Kind: kind, Height: height, Record: height * uint64(kind), Hash: hash}
}

// A node is a guard's links and history. The world's mutex guards its fields.
type node struct {
	transport.Network
	w  *world
	id protocol.NodeID
	past
	guard  *Guard
	end    context.CancelFunc
	handle func(int, []byte)
	serve  func(int, []byte) ([]byte, error)

	up, ready           bool
	stops, looks, saves int
}

func (w *world) locked(do func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	do()
}

func (n *node) Handle(_ transport.Topic, h func(int, []byte))                { n.handle = h }
func (n *node) Serve(_ transport.Topic, h func(int, []byte) ([]byte, error)) { n.serve = h }
func (n *node) Connected(to int) bool                                        { return n.w.paused[to].Load() }
func (n *node) Greets(int) bool                                              { return false }
func (n *node) Alive(to int) bool                                            { return n.reach(to) != nil }

func (n *node) reach(to int) (other *node) {
	n.w.locked(func() {
		if o := n.w.nodes[to]; o != nil && o.up && n.up && (o.id.Group() == n.id.Group() || !n.w.apart[to] && !n.w.apart[n.id]) {
			other = o
		}
	})
	return other
}

func (n *node) Send(to int, _ transport.Lane, _ transport.Topic, msg []byte) {
	if other := n.reach(to); other != nil {
		var delay time.Duration
		n.w.locked(func() {
			n.w.messages++
			delay = n.w.delay
		})
		time.AfterFunc(delay, func() {
			var handle func(int, []byte)
			n.w.locked(func() { handle = other.handle })
			handle(int(n.id), msg)
		})
	}
}

func (n *node) Call(_ context.Context, to int, _ transport.Topic, request []byte) ([]byte, error) {
	other := n.reach(to)
	if other == nil {
		return nil, transport.ErrDown
	}
	var serve func(int, []byte) ([]byte, error)
	n.w.locked(func() {
		n.w.messages++
		serve = other.serve
	})
	return serve(int(n.id), request)
}

func (n *node) disk() (p past) {
	n.w.locked(func() { p = n.past })
	return p
}

func (n *node) Progress() (height, applied uint64) { return n.disk().height, n.disk().height }

func (n *node) Tip(kind Kind) (Mark, bool) {
	p := n.disk()
	return p.mark(kind, p.height), p.height > 0
}

func (n *node) Block(height uint64) (Mark, bool) {
	p := n.disk()
	return p.mark(Block, height), height > p.pruned && height <= p.height
}

func (n *node) Find(m Mark) Finding {
	n.w.locked(func() { n.looks++ })
	switch p := n.disk(); {
	case m.Height > p.height:
		return Short
	case m.Kind == Block && m.Height <= p.pruned:
		return Forgotten
	case m.Kind == AuditRecord && time.Now().Before(p.readsFrom):
		return Pending
	case m != p.mark(m.Kind, m.Height):
		return Differs
	}
	return Held
}

func (n *node) signs() (ready bool) {
	_, lacks := n.guard.Lack()
	n.w.locked(func() { ready = n.ready })
	return ready && !lacks
}

func inWorld(t *testing.T, plot func(*world)) {
	// The race detector can crash if two processors fire a bubble's timers at once (https://go.dev/issue/78156).
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	synctest.Test(t, func(t *testing.T) {
		w := &world{T: t, cast: cast.New()}
		for _, g := range protocol.Groups {
			w.start(past{height: 10}, seats(g)...)
		}
		w.pass(2 * time.Second)
		plot(w)
	})
}

func seats(g protocol.Group) (ids []protocol.NodeID) {
	for i := range g.Size() {
		ids = append(ids, g.Node(i))
	}
	return ids
}

func (w *world) pass(d time.Duration) {
	time.Sleep(d)
	synctest.Wait()
}

func (w *world) kill(ids ...protocol.NodeID) {
	for _, id := range ids {
		if n := w.nodes[id]; n != nil {
			w.locked(func() { n.up = false })
			n.end()
		}
	}
	synctest.Wait()
}

func (w *world) start(from past, ids ...protocol.NodeID) {
	w.kill(ids...)
	for _, id := range ids {
		n := &node{w: w, id: id, past: from, up: true}
		n.starts = append(slices.Clip(n.starts), protocol.Start{At: time.Now().UnixMilli(), Height: n.height})
		starts := slices.Concat([]protocol.Start{{}}, n.starts)
		n.guard = New(Config{
			Starts: func() []protocol.Start { return starts }, Changed: func() {},
			Self: id, Net: func() *protocol.Network { return w.cast.Net }, Links: n, History: n, Log: slog.New(slog.DiscardHandler),
			Hear: func([]byte) {}, UntilCalm: func() time.Duration { return 0 },
			Sign: func(s protocol.Claim) (a protocol.Attestation, ok bool) {
				if ok = n.signs(); ok {
					w.locked(func() {
						w.signatures++
						a = w.cast.Attest(s, id.Index())
					})
				}
				return a, ok
			},
			Stop: func(stopped bool) {
				if stopped {
					w.locked(func() { n.stops++ })
				}
			},
			Save: func(data []byte) error {
				w.locked(func() {
					n.saved = data
					n.saves++
				})
				return nil
			},
		}, ReadSaved(wire.NewReader(from.saved)))
		ctx, end := context.WithCancel(w.Context())
		n.end = end
		w.locked(func() { w.nodes[id] = n })
		go n.guard.Run(ctx)
		go n.guard.Keep(ctx)
		go func() {
			if n.guard.Await(ctx) == nil {
				w.locked(func() { n.ready = true })
			}
		}()
	}
}

func (w *world) restart(ids ...protocol.NodeID) {
	for _, id := range ids {
		w.start(w.nodes[id].disk(), id)
	}
}

func (w *world) change(ids []protocol.NodeID, change func(*node)) {
	for _, id := range ids {
		w.locked(func() { change(w.nodes[id]) })
	}
}

func (w *world) grow(height uint64, ids ...protocol.NodeID) {
	w.change(ids, func(n *node) { n.height = height })
	w.change(ids, func(n *node) { n.guard.Grew(height, false) })
}

func (w *world) setApart(apart bool, ids ...protocol.NodeID) {
	w.change(ids, func(n *node) { w.apart[n.id] = apart })
}

// want checks each node's reason to be stopped. With the zero Lack it must sign.
func (w *world) want(when string, want Lack, ids ...protocol.NodeID) {
	w.Helper()
	for _, id := range ids {
		if got, _ := w.nodes[id].guard.Lack(); got != want || w.nodes[id].signs() != (want == Lack{}) {
			w.Fatalf("%s, %s lacks %+v and not %+v, and whether it signs is %v", when, id, got, want, w.nodes[id].signs())
		}
	}
}

// answerWith makes keepers give these heads as every seat's deposit.
func (w *world) answerWith(keepers []protocol.NodeID, heads ...head) {
	w.change(keepers, func(n *node) {
		n.serve = func(int, []byte) ([]byte, error) {
			reply := wire.AppendBytes(wire.AppendUint(nil, n.guard.run), "")
			return append(reply, slices.Repeat(wire.AppendBytes(nil, appendHeads(nil, heads)), protocol.Authorities)...), nil
		}
	})
}

func signed(m Mark, a protocol.Attestation) head {
	return head{Mark: m, Epoch: a.Epoch, Shares: a.Shares}
}

func TestAGroupThatGoesBackStopsUntilItHasItsHead(t *testing.T) {
	for _, g := range protocol.Groups {
		inWorld(t, func(w *world) {
			w.grow(20, seats(g)...)
			w.pass(renewEvery + beat)
			w.start(past{height: 10}, seats(g)...)
			w.pass(time.Minute)
			w.want("after the restore", Lack{Height: 20}, seats(g)...)
			w.wantNeverReady(seats(g)...)
			w.grow(20, seats(g)...)
			w.pass(2 * beat)
			w.want("with the blocks", Lack{}, seats(g)...)
		})
	}
}

func TestHeadsOutlastTheRestartsOfKeepersAndOwners(t *testing.T) {
	inWorld(t, func(w *world) {
		w.grow(20, seats(reserve)...)
		w.pass(renewEvery + saveEvery + beat)
		w.kill(seats(reserve)...)
		w.restart(seats(council)...)
		w.start(past{height: 10}, seats(reserve)...)
		w.pass(2 * time.Second)
		w.want("with keepers that have restarted", Lack{Height: 20}, seats(reserve)...)
		w.kill(seats(council)...)
		w.restart(seats(reserve)...)
		w.pass(time.Minute)
		w.want("after its own restart, with no keeper in reach", Lack{Height: 20}, seats(reserve)...)
	})
}

func TestKeepersThatLoseTheirDisksAreGivenTheHeadsOfAnIdleGroupAgain(t *testing.T) {
	inWorld(t, func(w *world) {
		w.start(past{height: 10}, seats(council)...)
		w.pass(repeatEvery + askEvery)
		w.start(past{height: 5}, seats(reserve)...)
		w.pass(time.Second)
		w.want("after the restore", Lack{Height: 10}, seats(reserve)...)
	})
}

// One replica has run all along. It was behind, and so follows the others on their fork.
func TestAForkOutOfReachIsFoundAfterPruningAndErasesNothing(t *testing.T) {
	inWorld(t, func(w *world) {
		all, restored := seats(reserve), seats(reserve)[1:]
		w.grow(20, restored...)
		w.pass(time.Second)
		w.setApart(true, all...)
		w.start(past{height: 10}, restored...)
		w.pass(linkPatience + beat)
		w.want("out of reach", Lack{}, all...)
		w.change(all, func(n *node) { n.past = past{height: 90, pruned: 50, forkedAt: 11} })
		w.pass(time.Minute)
		w.setApart(false, all...)
		w.pass(time.Second)
		w.want("in reach again", Lack{Height: 20, Forked: true}, all...)
		w.pass(time.Minute)
		w.start(past{height: 20}, all...)
		w.pass(time.Second)
		w.want("on the true disks", Lack{}, all...)
	})
}

func TestANodeThatLagsIsNotStoppedWhileItMovesOn(t *testing.T) {
	inWorld(t, func(w *world) {
		slow := reserve.Node(0)
		for height := uint64(30); height < 90; height++ {
			w.grow(height, seats(reserve)[1:]...)
			w.grow(height-15, slow)
			w.restart(council.Node(int(height % 7))) // So it is asked again, and has news.
			w.pass(time.Second)
		}
		w.change([]protocol.NodeID{slow}, func(n *node) {
			if n.stops > 0 {
				t.Errorf("it was stopped %d times", n.stops)
			}
		})
		w.pass(stallPatience)
		if _, lacks := w.nodes[slow].guard.Lack(); !lacks {
			t.Error("it stands still before its group's head, and goes on signing")
		}
	})
}

func TestHeadsAreRenewedOverDistantLinksWhileTheLogNeverRests(t *testing.T) {
	inWorld(t, func(w *world) {
		w.locked(func() { w.delay = time.Second })
		for height := uint64(11); height <= 100; height++ {
			w.grow(height, seats(council)...)
			w.pass(beat)
		}
		if kept := w.nodes[0].guard.Kept(); kept < 100-uint64((2*time.Second+renewEvery+beat)/beat) {
			t.Errorf("at block 100 the last head is of block %d", kept)
		}
		w.kill(seats(council)...)
		w.pass(2 * time.Second)
	})
}

func TestOnlyTheGroupsOwnPresentQuorumCanStopIt(t *testing.T) {
	far := past{}.mark(Block, 1000)
	claim := far.Claim(council)
	for name, forge := range map[string]func(*world) head{
		"a whole ledger":   func(w *world) head { return signed(far, w.cast.Attest(far.Claim(reserve), 0, 1, 2, 3)) },
		"four authorities": func(w *world) head { return signed(far, w.cast.Attest(claim, 0, 1, 2, 3)) },
		"one share five times": func(w *world) head {
			return head{Mark: far, Shares: slices.Repeat(w.cast.Attest(claim, 0).Shares, 5)}
		},
		"another mark's shares": func(w *world) head { return signed(far, w.cast.Attest(past{}.mark(Block, 10).Claim(council))) },
		"three retired keys and two liars": func(w *world) head {
			for i := range 3 {
				w.cast.Succeed(council.Node(i))
			}
			return signed(far, w.cast.AttestIn(0, claim, 0, 1, 2, 3, 4))
		},
	} {
		inWorld(t, func(w *world) {
			w.answerWith(seats(reserve), forge(w))
			w.restart(seats(council)...)
			w.pass(time.Second)
			w.want("with a head by "+name, Lack{}, seats(council)...)
		})
	}
}

func TestANodeThatBelievedRetiredKeysResumesWhenItLearnsOfTheHandovers(t *testing.T) {
	inWorld(t, func(w *world) {
		far := past{}.mark(Block, 1000)
		w.answerWith(seats(reserve), signed(far, w.cast.Attest(far.Claim(council), 0, 1, 2, 3, 4)))
		w.restart(6)
		w.pass(time.Second)
		w.want("while it knows of no handover", Lack{Height: 1000}, 6)
		for i := range 3 {
			w.cast.Succeed(council.Node(i))
		}
		w.pass(2 * beat)
		w.want("after three handovers", Lack{}, 6)
	})
}

func TestKeepersThatGiveNoAnswerHoldUpAStartOnlyBriefly(t *testing.T) {
	for name, c := range map[string]struct {
		reply func(w *world) error
		wait  time.Duration
	}{
		"of the last release": {func(*world) error { return transport.RemoteError("nothing serves topic 70") }, 0},
		"deaf":                {func(*world) error { return transport.ErrDown }, linkPatience},
		"silent": {func(w *world) error {
			<-w.Context().Done()
			return transport.ErrDown
		}, answerPatience},
	} {
		inWorld(t, func(w *world) {
			w.change(seats(reserve), func(n *node) { n.serve = func(int, []byte) ([]byte, error) { return nil, c.reply(w) } })
			w.restart(0)
			w.pass(c.wait + beat)
			w.want("with keepers that are "+name, Lack{}, 0)
		})
	}
}

func TestAnIdleNetworkSignsNothingAndSeldomSpeaks(t *testing.T) {
	inWorld(t, func(w *world) {
		var messages, signatures int
		w.locked(func() { messages, signatures = w.messages, w.signatures })
		w.pass(10 * repeatEvery)
		const pairs = 2 * 7 * 8
		w.locked(func() {
			if w.signatures != signatures || w.messages-messages > 10*pairs {
				t.Errorf("it made %d signatures and %d messages", w.signatures-signatures, w.messages-messages)
			}
		})
	})
}

func TestAFloodCostsOnlyAFewLooksAndSignatures(t *testing.T) {
	inWorld(t, func(w *world) {
		victim, peer, keeper := w.nodes[0], 1, int(reserve.Node(0))
		var looks, signatures int
		w.locked(func() { looks, signatures = victim.looks, w.signatures })
		for i := range uint64(10_000) {
			marks := appendHeads([]byte{msgMarks}, []head{{Mark: past{}.mark(Block, 1+i%10)}, {Mark: past{}.mark(AuditRecord, 1+i%10)}})
			for _, from := range []int{peer, keeper, protocol.Nodes} {
				for _, msg := range [][]byte{marks, marks[:i%uint64(len(marks))], {msgAskAgain}, append([]byte{msgShares}, marks[1:]...), append([]byte{msgDeposit}, marks...)} {
					victim.handle(from, msg)
				}
			}
			time.Sleep(time.Millisecond)
		}
		w.locked(func() {
			if victim.looks-looks > 100 || w.signatures-signatures > 82 {
				t.Errorf("ten seconds of it cost %d looks and %d signatures", victim.looks-looks, w.signatures-signatures)
			}
		})
		w.want("after the flood", Lack{}, 0)
	})
}

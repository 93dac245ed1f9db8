package replica

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"log/slog"
	"sync/atomic"
	"testing"
	"time"

	"korvane.example/korvane/internal/base/idle"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/internal/lab/sim/cast"
	"korvane.example/korvane/internal/replica/config"
	"korvane.example/korvane/internal/replica/consensus"
	"korvane.example/korvane/internal/replica/transport"
	"korvane.example/korvane/protocol"
	"korvane.example/korvane/protocol/edsig"
)

// counter takes a stream as a ledger does: number k+1 only after k.
type counter struct {
	machine.StateMachine[uint64]
	taken uint64
}

func (c *counter) Reads(protocol.Slot) bool { return true }

func (c *counter) Wants(s protocol.Claim, earlier uint64) bool {
	return s.Kind == 0 || s.Number == c.taken+earlier+1
}

func (c *counter) Busy() bool { return false }

func (c *counter) Apply(_ uint64, entries []machine.Entry) uint64 {
	for _, e := range entries {
		if e.Claim.Number == c.taken+1 {
			c.taken++
		}
		if e.Claim.Kind == 0 && bytes.HasPrefix(e.Items[0], []byte(overQuota)) {
			e.Ignore()
		}
	}
	return c.taken
}

// logWires carries the log's messages between the nodes of one process.
type logWires struct {
	transport.Network
	self   protocol.NodeID
	queues *[protocol.Nodes]chan wired
	logs   *[protocol.Nodes]atomic.Pointer[consensus.Log]
}

type wired struct {
	from protocol.NodeID
	msg  []byte
}

func (w logWires) Send(to int, _ transport.Lane, _ transport.Topic, msg []byte) {
	select {
	case w.queues[to] <- wired{w.self, msg}:
	default:
	}
}

// Call serves decided blocks, which a node needs if the others have made the first one without it.
func (w logWires) Call(_ context.Context, to int, topic transport.Topic, request []byte) ([]byte, error) {
	if log := w.logs[to].Load(); log != nil && topic == TopicLog {
		return log.Serve(request)
	}
	return nil, transport.ErrDown
}
func (logWires) Alive(int) bool                                           { return true }
func (logWires) Watch(transport.Watcher)                                  {}
func (logWires) Connected(int) bool                                       { return false }
func (logWires) Greets(int) bool                                          { return false }
func (logWires) Handle(transport.Topic, func(int, []byte))                {}
func (logWires) AfterLate(func(int, [32]byte))                            {}
func (logWires) Lingers(int, [32]byte) bool                               { return false }
func (logWires) Serve(transport.Topic, func(int, []byte) ([]byte, error)) {}

// An entry that was ordered before its turn must be ordered again without waiting for a
// timer, so the inboxes here do no repairs. Otherwise every later entry comes early too,
// and a busy stream stays a second behind for as long as it is busy.
func TestEntryOrderedBeforeItsTurnIsOrderedAgain(t *testing.T) {
	const g = protocol.TitleNet
	ctx, stop := context.WithTimeout(t.Context(), time.Minute)
	defer stop()
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	c := cast.New()
	var queues [protocol.Nodes]chan wired
	for i := range g.Size() {
		queues[g.Node(i)] = make(chan wired, 1024)
	}
	var logs [protocol.Nodes]atomic.Pointer[consensus.Log]
	var inboxes []*Inbox
	var followers []*Follower[*counter, uint64]
	for i := range g.Size() {
		id := g.Node(i)
		seed := sha256.Sum256([]byte(id.String() + " vote"))
		keys := config.Keys{Attest: edsig.NewKey(sha256.Sum256([]byte(id.String()))), Vote: ed25519.NewKeyFromSeed(seed[:])}
		n, err := Open(Options{
			Config: &config.Node{ID: id, Network: c.Net, DataDir: foundersFolder(t), Keys: keys},
			Log:    slog.New(slog.DiscardHandler), Links: logWires{self: id, queues: &queues, logs: &logs}, Fatal: func(err error) { t.Error(err) },
		}, noRole{}, Alone{})
		check(err)
		defer n.Registrar.consensusLog.Close()
		logs[id].Store(n.Registrar.consensusLog.Log)
		var in *Inbox
		f, err := Follow(n, Setup[*counter, uint64]{
			Name:  "counter",
			Build: func(machine.Records) *counter { return new(counter) },
			Emit:  func(_ *counter, taken uint64, _ bool) { in.Taken(taken) },
		})
		check(err)
		in = n.Inbox(protocol.Instruction, g, f.Records())
		inboxes, followers = append(inboxes, in), append(followers, f)
		go f.run(ctx)
		go n.heads.Run(ctx)
		go n.catchUp(ctx)
		go func() {
			for {
				select {
				case w := <-queues[id]:
					n.Registrar.consensusLog.Receive(w.from.Index(), w.msg)
				case <-ctx.Done():
					return
				}
			}
		}()
	}

	for _, in := range inboxes {
		for !in.Ready() && idle.For(ctx, time.Millisecond) == nil {
		}
	}
	check(inboxes[0].orderer.log.Submit(c.Entry(shortInstruction(2)), true))
	for _, f := range followers {
		check(f.applied.Await(ctx, 1))
	}
	for _, b := range []machine.Bulletin{shortInstruction(1), shortInstruction(2)} {
		for signer := range protocol.Council.Quorum() {
			for _, in := range inboxes {
				in.receive(machine.Entry{Attestation: c.Attest(b.Claim, signer), Items: b.Items}, true)
			}
		}
	}
	for _, f := range followers {
		check(f.Await(ctx, func(m *counter) bool { return m.taken == 2 }))
	}
}

// stoppedLog opens a ledger's node whose log decides nothing, so a test can give its state machine any block.
func stoppedLog(t *testing.T, c *cast.Cast) (*Node, *Follower[*counter, uint64]) {
	t.Helper()
	id := protocol.TitleNet.Node(0)
	seed := sha256.Sum256([]byte(id.String() + " vote"))
	n, err := Open(Options{
		Config: &config.Node{ID: id, Network: c.Net, DataDir: t.TempDir(), Keys: config.Keys{Vote: ed25519.NewKeyFromSeed(seed[:])}},
		Log:    slog.New(slog.DiscardHandler), Fatal: func(err error) { t.Error(err) },
		Links: logWires{self: id, queues: new([protocol.Nodes]chan wired), logs: new([protocol.Nodes]atomic.Pointer[consensus.Log])},
	}, noRole{}, Alone{})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		n.Registrar.consensusLog.Close()
		n.Fetcher.Blobs.Close()
		n.Fetcher.lasting.Close()
	})
	f, err := Follow(n, Setup[*counter, uint64]{
		Name:  "counter",
		Build: func(machine.Records) *counter { return new(counter) },
		Emit:  func(*counter, uint64, bool) {},
	})
	if err != nil {
		t.Fatal(err)
	}
	return n, f
}

func shortInstruction(number uint64) machine.Bulletin {
	items := [][]byte{{byte(number)}}
	slot := protocol.Slot{Kind: protocol.Instruction, Stream: uint16(protocol.TitleNet), Number: number}
	return machine.Bulletin{Claim: protocol.TreeOf(items).Claim(slot), Items: items}
}

// A state machine that is behind its log offers entries that were ordered long ago, and no peer takes those. If they stayed in
// the pool, this node would keep sending them, and each of its proposals would be longer than the last.
func TestAnEntryLeavesThePoolOnceTheStateMachineHasTakenIt(t *testing.T) {
	c := cast.New()
	n, f := stoppedLog(t, c)
	if err := n.Orderer.log.Submit(c.Entry(shortInstruction(2)), false); err != nil {
		t.Fatal(err)
	}
	// These blocks stand for those that the log had before the entry was offered.
	for i, block := range []struct {
		number uint64
		waits  bool
	}{{2, true}, {1, true}, {2, false}} {
		height, entries := uint64(i+1), [][]byte{c.Entry(shortInstruction(block.number))}
		if err := f.apply(t.Context(), consensus.Block{Height: height, Maker: consensus.NoMaker, Entries: entries}); err != nil {
			t.Fatal(err)
		}
		if _, waits := n.Orderer.Proposed(); waits != block.waits {
			t.Errorf("after block %d, with instruction %d, the second instruction waits in the pool: %v", height, block.number, waits)
		}
	}
}

// A state machine that restores a checkpoint is never given the blocks that hold what its inbox has offered.
func TestAnEntryLeavesThePoolOnceACheckpointHasPassedIt(t *testing.T) {
	c := cast.New()
	n, f := stoppedLog(t, c)
	n.ready.Store(true)
	in := n.Inbox(protocol.Instruction, protocol.TitleNet, f.Records())
	attest := func(b machine.Bulletin) {
		for signer := range protocol.Council.Quorum() {
			in.receive(machine.Entry{Attestation: c.Attest(b.Claim, signer), Items: b.Items}, true)
		}
	}
	attest(shortInstruction(1))
	attest(shortInstruction(2))

	// The third is too long for the log, so its entry names a blob.
	long := shortInstruction(3).Claim
	stored := machine.StoredClaim(protocol.TitleNet, long.Slot, protocol.Hash{1})
	attest(machine.Bulletin{Claim: long})
	in.keep(long, &content{stored: stored})
	for signer := range protocol.TitleNet.Quorum() {
		n.Attester.count(c.Attest(stored, signer))
	}

	for _, taken := range []uint64{0, 2, 3} {
		in.Taken(taken)
		if _, waits := n.Orderer.Proposed(); waits != (taken < 3) {
			t.Errorf("with %d of 3 instructions taken, one waits in the pool: %v", taken, waits)
		}
	}
}

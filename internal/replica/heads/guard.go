package heads

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"korvane.example/korvane/internal/base/idle"
	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/replica/config"
	"korvane.example/korvane/internal/replica/transport"
	"korvane.example/korvane/protocol"
)

// beat is the period of the node's other routines, so this one costs no waking of its own.
const beat = 100 * time.Millisecond

// The first byte of a one-way message. The topic's one call is the question to a keeper.
const (
	msgMarks        = iota + 1 // to a peer: sign these
	msgShares                  // the reply
	msgDeposit                 // to a keeper: its run, and the heads
	msgAskAgain                // from a keeper: that deposit named another run
	msgDepositNow              // as msgDeposit, after a height: save it at once
	msgSaved                   // the reply: that height, and whether the keeper has given the group up
	msgAskStart                // to a peer: may you confirm?
	msgStartChecked            // the reply, if it may
	msgOffer                   // to a peer, unasked: as msgShares, for a new block
)

// maxMessage is more than any honest one-way message.
const maxMessage = 2 << 10

// Config joins a guard to its node.
type Config struct {
	Self    protocol.NodeID
	Net     func() *protocol.Network
	Links   transport.Network
	Topic   transport.Topic
	History History
	// Starts are those of the data folder, and last the present one.
	Starts func() []protocol.Start
	// Sign returns the node's share, unless it may not sign.
	Sign func(protocol.Claim) (protocol.Attestation, bool)
	// Hear is given a list of handovers, and learns those that are genuine.
	Hear func(handovers []byte)
	// Stop is told whenever the node has to stop signing and answering, or may go on.
	Stop func(stopped bool)
	// Changed is told whenever [Guard.Carried] may have changed.
	Changed func()
	// UntilCalm says how long to put off work that should not fall on a cut-off.
	UntilCalm func() time.Duration
	// Save replaces, durably, what the next start reads with ReadSaved.
	Save func([]byte) error
	Log  *slog.Logger
}

// A Guard is one node's part in all this: it is the owner of its group's heads, and a keeper of the others'.
type Guard struct {
	Config
	group protocol.Group
	// run tells this run of the node from others, which may have had other disks.
	run uint64

	wake       chan struct{}
	unsaved    chan struct{}
	answers    chan answer
	waiters    chan chan struct{}
	confirming chan confirmation
	urgent     chan struct{} // a deposit is to be saved at once
	rationed   chan struct{} // the same, for a seat that has asked too often
	covered    atomic.Uint64 // the last block whose head a quorum of some keepers has saved
	shown      chan Mark     // see Confront
	foil       atomic.Pointer[protocol.Counterfoil]
	lack       atomic.Pointer[Lack]
	kept       atomic.Uint64 // see Kept
	carried    atomic.Uint32 // see Carried
	heard      atomic.Bool   // see Heard

	disownedUntil [len(protocol.Groups)]atomic.Uint32 // see Disown
	disownedBy    [protocol.Nodes]atomic.Bool

	mu       sync.Mutex
	deposits [protocol.Nodes][]byte // of the other groups' seats, as they came, and this node's own
	lacked   []head                 // what stops this node, for the next start
	mail     [protocol.Nodes]mail
	foreseen []uint64                      // new blocks that this node is going to confirm
	saves    [protocol.Nodes]*rate.Limiter // what each seat may have saved at once
	owed     [protocol.Nodes]uint64        // the height that each seat is to be told once its deposit is saved, or 0

	keepers []*keeper
	judge
	renewer
	stamper
	offerer
	coverer
	startCheck
}

// mail is what one node has sent, and the guard's goroutine has yet to look at. Newer replaces older.
type mail struct {
	marks    []head
	shares   []head
	stamps   []protocol.Counterfoil
	askAgain bool
	saved    uint64
}

func (m *mail) add(p parcel) {
	m.shares = append(m.shares[max(0, len(m.shares)-maxRounds):], p.heads...)
	m.stamps = append(m.stamps[max(0, len(m.stamps)-maxRounds):], p.foils...)
}

// New returns a guard that starts from what an earlier one saved, if anything. Call it before the links start.
func New(c Config, saved Saved) *Guard {
	g := &Guard{
		Config: c, group: c.Self.Group(), run: rand.Uint64(),
		wake: make(chan struct{}, 1), unsaved: make(chan struct{}, 1), answers: make(chan answer), waiters: make(chan chan struct{}),
		confirming: make(chan confirmation), urgent: make(chan struct{}, 1), rationed: make(chan struct{}, 1), shown: make(chan Mark),
	}
	g.passed = make(chan struct{})
	g.foil.Store(new(protocol.Counterfoil))
	for id := range protocol.NodeID(protocol.Nodes) {
		if g.keeps(id) {
			g.keepers = append(g.keepers, &keeper{id: id})
			g.saves[id] = rate.NewLimiter(savesPerSecond, savesInARow)
		}
	}
	g.load(saved)
	c.Links.Handle(c.Topic, g.receive)
	c.Links.Serve(c.Topic, g.serve)
	return g
}

// keeps reports whether this node and another keep each other's heads.
func (g *Guard) keeps(id protocol.NodeID) bool {
	return id < protocol.Nodes && id.Group() != g.group && config.Linked(g.Self, id)
}

// receive verifies nothing and reads no disk, since the sender's votes wait behind it.
func (g *Guard) receive(from int, msg []byte) {
	sender := protocol.NodeID(from)
	if from >= protocol.Nodes || sender == g.Self || len(msg) == 0 || len(msg) > maxMessage {
		return
	}
	kind, body := msg[0], msg[1:]
	if (kind == msgDeposit || kind == msgDepositNow) && g.keeps(sender) {
		g.takeDeposit(sender, body, kind == msgDepositNow)
		return
	}
	p, err := wire.Parse(body, readParcel)
	fromPeer := err == nil && sender.Group() == g.group
	if kind == msgOffer && fromPeer {
		g.takeOffer(sender.Index(), p)
		return
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	switch m := &g.mail[sender]; {
	case kind == msgAskAgain:
		m.askAgain = true
	case kind == msgAskStart && sender.Group() == g.group:
		g.askedBy[sender.Index()].Store(true)
	case kind == msgStartChecked && sender.Group() == g.group:
		g.passedAt[sender.Index()].Store(true)
	case kind == msgSaved:
		r := wire.NewReader(body)
		m.saved = max(m.saved, r.Uint())
		g.disownedBy[sender].Store(r.Bool() && g.keeps(sender))
		signal(g.wake)
	case kind == msgMarks && fromPeer:
		m.marks = latestOf(m.marks, p.heads) // A renewal must not displace a block that a confirmation waits for.
		signal(g.wake)
	case kind == msgShares && fromPeer:
		m.add(p)
		signal(g.wake)
	}
}

func (g *Guard) send(to protocol.NodeID, kind byte, body []byte) {
	g.Links.Send(int(to), transport.Urgent, g.Topic, append([]byte{kind}, body...))
}

// sendToPeers sends to those of the group's other nodes that are picked by their index.
func (g *Guard) sendToPeers(kind byte, body []byte, picks func(peer int) bool) {
	for i := range g.group.Size() {
		if peer := g.group.Node(i); peer != g.Self && picks(i) {
			g.send(peer, kind, body)
		}
	}
}

func everyPeer(int) bool { return true }

// Run does all but the saving, until ctx ends.
func (g *Guard) Run(ctx context.Context) error {
	g.began = time.Now()
	timer := time.NewTimer(0)
	defer timer.Stop()
	for {
		select {
		case <-g.wake:
		case c := <-g.confirming:
			g.confirmations = append(g.confirmations, c)
			g.offerNewBlocks()
			g.need(c.height)
		case a := <-g.answers:
			g.hear(a)
			g.review()
		case m := <-g.shown:
			g.heedShown(m)
			g.review()
		case done := <-g.waiters:
			g.admit(done)
			g.review()
		case <-timer.C:
			g.ask(ctx)
			g.review()
			g.shareStartCheck()
			g.renew()
			g.remind()
			timer.Reset(idle.UntilBeat(g.pace()))
		case <-ctx.Done():
			return nil
		}
		g.offerNewBlocks()
		g.needForeseen()
		g.readMail()
		g.deposit()
		g.release()
	}
}

// pace is quicker while the node's start waits for links.
func (g *Guard) pace() time.Duration {
	if len(g.waiting) > 0 && g.lack.Load() == nil {
		return beat / 10
	}
	return beat
}

func signal(c chan<- struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}

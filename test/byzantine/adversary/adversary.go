// Package adversary is a node that holds real keys and misuses them. It runs the shipped code, and
// tampers with what that sends and hears. It is for tests alone.
//
// The program in the folder liar is started as "korvane node" is, and KORVANE_ATTACKS lists what it does. Its log says "told" for
// each attack that was really sent, and "breach" if one ever worked.
// KORVANE_LIARS names the Byzantine nodes, if they are not the first of each group.
package adversary

import (
	"fmt"
	"log/slog"
	"math/bits"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"korvane.example/korvane/internal/replica"
	"korvane.example/korvane/internal/replica/config"
	"korvane.example/korvane/internal/replica/transport"
	"korvane.example/korvane/protocol"
)

var attacks = map[string]func(*adversary){
	"verdicts":    signBothVerdicts,
	"digests":     approveOtherDigests,
	"answers":     signOtherAnswers,
	"receipts":    signFalseReceipts,
	"fork":        forkReceipts,
	"early":       sayItIsTime,
	"twins":       runAsTwins,
	"equivocate":  equivocate,
	"censor":      censor,
	"junk":        proposeJunk,
	"flood":       flood,
	"litter":      litter,
	"echo-batch":  echoBatch,
	"echo-long":   echoLongEntry,
	"repeat-rows": repeatRows,
	"replay":      replayOldMessages,
	"noise":       sendNoise,
	"bloat":       bloat,
	"blobs":       spoilBulk,
	"shards":      sendBadBatches,
	"drain":       drain,
	"hoard":       hoard,
	"hoard-valid": hoardValid,
	"spy":         spy,
	"members":     deceiveMembers,
	"shares":      offerWrongShares,
	"routes":      misroute,
	"coup":        stageCoup,
	"repeat":      repeatEveryKind,
	"inflate":     inflateEveryKind,
	"withhold":    withholdEveryKind,
	"venues":      forgeForVenues,
	"readings":    misreadClock,
}

// atWorkers lists the attacks that a worker can make. The rest need the log or the council.
var atWorkers = []string{"answers", "replay", "noise", "blobs", "shards", "drain", "hoard", "hoard-valid"}

// Corrupt returns the adjustment that makes a node Byzantine. It reads its settings with getenv.
func Corrupt(getenv func(string) string) func(*replica.Options) {
	return func(o *replica.Options) {
		l := &adversary{
			Network: o.Links, Node: o.Config, net: o.Config.Network, group: o.Config.ID.Group(), options: o, log: o.Log,
			liars: strings.Fields(getenv("KORVANE_LIARS")), counts: map[string]uint{},
		}
		l.Host.AtExit(func() { l.dead.Store(true) })
		o.Links = l
		watchSignatures(l)
		for name := range strings.FieldsSeq(getenv("KORVANE_ATTACKS")) {
			if l.Worker == 0 || slices.Contains(atWorkers, name) {
				attacks[name](l)
			}
		}
	}
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// A message is on its way to or from a peer.
type message struct {
	peer  protocol.NodeID
	lane  transport.Lane
	topic transport.Topic
	body  []byte
}

func (m message) with(body []byte) message {
	m.body = body
	return m
}

// An adversary stands between a node and its links.
type adversary struct {
	transport.Network // the real links
	*config.Node
	net     *protocol.Network
	group   protocol.Group
	options *replica.Options
	log     *slog.Logger
	liars   []string

	// These are fixed before Start.
	sending  []func(message) []message // each says what to send instead
	hearing  []func(message) bool      // each says whether the node may hear it
	replying []func(topic transport.Topic, request, reply []byte) []byte
	tasks    []func()
	handlers [256]func(int, []byte)
	servers  [256]func(int, []byte) ([]byte, error)
	handled  [256]bool

	dead atomic.Bool // Only a simulated process runs on for a while once it is dead.

	mu     sync.Mutex
	counts map[string]uint
}

// told notes an attack, ever more seldom.
func (l *adversary) told(attack string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.counts[attack]++; bits.OnesCount(l.counts[attack]) == 1 {
		l.log.Info("told", "attack", attack, "times", l.counts[attack])
	}
}

// breach notes that an honest node did what it never may.
func (l *adversary) breach(format string, args ...any) {
	l.log.Error("breach", "what", fmt.Sprintf(format, args...))
}

// every repeats act once the links are up.
func (l *adversary) every(interval time.Duration, act func()) {
	l.tasks = append(l.tasks, func() {
		for range time.Tick(interval) {
			if l.dead.Load() {
				return
			}
			act()
		}
	})
}

// reachable lists the other nodes of these groups that would get a message now.
func (l *adversary) reachable(groups ...protocol.Group) (nodes []protocol.NodeID) {
	for _, g := range groups {
		for i := range g.Size() {
			if id := g.Node(i); id != l.ID && l.Alive(int(id)) {
				nodes = append(nodes, id)
			}
		}
	}
	return nodes
}

// tell sends a message of the Byzantine node's own to whole groups.
func (l *adversary) tell(attack string, topic transport.Topic, body []byte, groups ...protocol.Group) {
	for _, id := range l.reachable(groups...) {
		l.Network.Send(int(id), transport.Bulk, topic, body)
		l.told(attack)
	}
}

func (l *adversary) Send(to int, lane transport.Lane, topic transport.Topic, body []byte) {
	if to == int(l.ID) {
		l.Network.Send(to, lane, topic, body)
		return
	}
	messages := []message{{protocol.NodeID(to), lane, topic, body}}
	for _, change := range l.sending {
		var changed []message
		for _, m := range messages {
			changed = append(changed, change(m)...)
		}
		messages = changed
	}
	for _, m := range messages {
		l.Network.Send(int(m.peer), m.lane, m.topic, m.body)
	}
}

func (l *adversary) Handle(topic transport.Topic, handle func(int, []byte)) {
	l.handlers[topic] = handle
	l.handled[topic] = true
	l.Network.Handle(topic, func(from int, body []byte) {
		heard := true
		for _, hear := range l.hearing {
			heard = from == int(l.ID) || hear(message{peer: protocol.NodeID(from), topic: topic, body: body}) && heard
		}
		if heard {
			handle(from, body)
		}
	})
}

func (l *adversary) Serve(topic transport.Topic, serve func(int, []byte) ([]byte, error)) {
	l.servers[topic] = serve
	l.Network.Serve(topic, func(from int, request []byte) ([]byte, error) {
		reply, err := serve(from, request)
		for _, change := range l.replying {
			if from != int(l.ID) { // It does not lie to its own workers.
				reply = change(topic, request, reply)
			}
		}
		return reply, err
	})
}

func (l *adversary) Start() error {
	err := l.Network.Start()
	for _, task := range l.tasks {
		go task()
	}
	return err
}

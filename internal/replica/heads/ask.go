package heads

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"time"

	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/replica/transport"
	"korvane.example/korvane/protocol"
)

const (
	// askEvery bounds how often one keeper can have this node verify and look up its answer.
	askEvery = 2 * time.Second
	// askTimeout ends a question, which is then put again.
	askTimeout = 30 * time.Second
	// repeatEvery is how often a deposit is repeated, and a keeper that has refused is asked again.
	repeatEvery = 10 * time.Second
)

// A keeper is what this node knows of one node that keeps its heads.
type keeper struct {
	id protocol.NodeID

	aliveAt  time.Time
	asking   bool
	askAfter time.Time
	// Since this node started, it has given some reply, which is a refusal if its program keeps no heads; and it has given an answer.
	replied, answered bool
	// pause, unless zero, follows questions that have ended with neither. Being linked is then no reason to wait for it.
	pause time.Duration
	// current says that the last answer is, as far as is known, from its present run, and that the link has held since.
	current bool
	run     uint64

	sent   []byte // the last deposit since that answer
	sentAt time.Time
	// pressed is the last block whose head it has been asked to save at once, and saved the last that it has said is saved.
	pressed, saved uint64
}

// An answer is how a question to a keeper ended. Its heads are verified.
type answer struct {
	from  *keeper
	err   error
	run   uint64
	heads []head
	epoch uint32 // the latest that was known before they were
}

func (a *answer) has(m Mark) bool {
	return slices.ContainsFunc(a.heads, func(h head) bool { return h.Mark == m })
}

// ask puts the question to each keeper whose answer is needed. One whose last answer is not dealt with cannot add to it.
func (g *Guard) ask(ctx context.Context) {
	for _, k := range g.keepers {
		alive := g.Links.Alive(int(k.id))
		k.current = k.current && alive // The group may fork while its keepers are out of reach.
		if alive {
			k.aliveAt = time.Now()
		} else {
			k.pause = 0
		}
		if !alive || k.current || k.asking || time.Now().Before(k.askAfter) || g.awaits(k) {
			continue
		}
		k.asking = true
		go func() {
			select {
			case g.answers <- g.call(ctx, k):
			case <-ctx.Done():
			}
		}()
	}
}

func (g *Guard) call(ctx context.Context, k *keeper) answer {
	ctx, cancel := context.WithTimeout(transport.WithMaxReply(ctx, transport.MaxMessage), askTimeout)
	defer cancel()
	reply, err := g.Links.Call(ctx, int(k.id), g.Topic, wire.AppendUint(nil, g.Net().Epoch()))
	if err != nil {
		return answer{from: k, err: err}
	}
	r := wire.NewReader(reply)
	a := answer{from: k, run: r.Uint()}
	g.Hear(r.Bytes())
	a.epoch = g.Net().Epoch()
	var foils []protocol.Counterfoil
	for range g.group.Size() {
		p, _ := wire.Parse(r.Bytes(), readParcel) // A Byzantine seat may have left anything.
		for _, h := range p.heads {
			if !a.has(h.Mark) && g.genuine(h) {
				a.heads = append(a.heads, h)
			}
		}
		foils = append(foils, p.foils...)
	}
	for _, c := range foils {
		if !a.has(c.Mark()) && g.binds(c) {
			a.heads = append(a.heads, head{Mark: c.Mark()})
		}
	}
	return a
}

// genuine reports whether a quorum of this group has signed, with an honest holder of a seat among them.
func (g *Guard) genuine(h head) bool { return g.Net().VerifyCurrent(h.Attestation(g.group)) == nil }

func (g *Guard) hear(a answer) {
	k := a.from
	k.asking = false
	switch _, refused := errors.AsType[transport.RemoteError](a.err); {
	case refused:
		k.replied = true
		k.askAfter = time.Now().Add(repeatEvery)
		return
	case a.err != nil:
		k.pause = min(max(2*k.pause, beat/4), askEvery)
		k.askAfter = time.Now().Add(k.pause)
		return
	}
	g.epoch = min(g.epoch, a.epoch)
	binding := !k.answered && !g.quorumOf(k.id.Group(), hasAnswered)
	for _, h := range a.heads {
		g.wants = append(g.wants, &want{head: h, from: k.id, binding: binding || len(h.Shares) == 0})
	}
	*k = keeper{id: k.id, aliveAt: k.aliveAt, askAfter: time.Now().Add(askEvery), replied: true, answered: true, current: true, run: a.run}
}

func hasReplied(k *keeper) bool  { return k.replied }
func hasAnswered(k *keeper) bool { return k.answered }

func (g *Guard) quorumOf(group protocol.Group, counts func(*keeper) bool) bool {
	count := 0
	for _, k := range g.keepers {
		if k.id.Group() == group && counts(k) {
			count++
		}
	}
	return count >= group.Quorum()
}

func (g *Guard) anyQuorum(counts func(*keeper) bool) bool {
	return slices.ContainsFunc(protocol.Groups[:], func(group protocol.Group) bool { return g.quorumOf(group, counts) })
}

// deposit gives the latest heads to each keeper that holds nothing which this node has yet to find.
func (g *Guard) deposit() {
	if g.bundle == nil || g.lack.Load() != nil {
		return
	}
	height := g.latest[Block].Height
	if !g.anyQuorum(func(k *keeper) bool { return k.current }) { // Its peers may be unable to sign a head.
		height = max(height, g.Counterfoil().Height)
	}
	for _, k := range g.keepers {
		pressing := k.pressed < min(height, g.needed)
		if !k.current || g.awaits(k) || !pressing && bytes.Equal(k.sent, g.bundle) && time.Since(k.sentAt) < repeatEvery {
			continue
		}
		if msg := append(wire.AppendUint(nil, k.run), g.bundle...); k.saved < min(height, g.needed) {
			g.send(k.id, msgDepositNow, append(wire.AppendUint(nil, height), msg...))
			k.pressed = height
		} else {
			g.send(k.id, msgDeposit, msg)
			k.pressed = max(k.pressed, k.saved)
		}
		k.sent = g.bundle
		k.sentAt = time.Now()
	}
	if g.anyQuorum(func(k *keeper) bool { return bytes.Equal(k.sent, g.bundle) }) {
		g.kept.Store(g.latest[Block].Height)
		if epoch := max(g.latest[Block].Epoch, g.latest[AuditRecord].Epoch); g.carried.Swap(epoch) != epoch {
			g.Changed()
		}
	}
}

// Carried returns the last epoch in which this node has left a head with a quorum of some group of keepers, having found all that they held.
// It is 0 while the node is stopped. A head outlasts one handover, so none lapses if the next handover waits for this.
func (g *Guard) Carried() uint32 {
	if g.lack.Load() != nil {
		return 0
	}
	return g.carried.Load()
}

// Kept returns the last block whose head this node has sent to a quorum of some group of keepers.
func (g *Guard) Kept() uint64 { return g.kept.Load() }

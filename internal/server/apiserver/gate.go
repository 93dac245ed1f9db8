package apiserver

import (
	"context"
	"sync"
	"time"

	"korvane.example/korvane/api"
	pb "korvane.example/korvane/api/korvane/v1"
	"korvane.example/korvane/internal/replica"
	"korvane.example/korvane/protocol"
	"korvane.example/korvane/protocol/edsig"
)

const (
	// minCost makes many small calls count for their overhead.
	minCost = 4
	// unsentFactor is how many times a gate's capacity its unsent responses may come to.
	// Past that, the caller who has the most loses its oldest.
	unsentFactor = 2
)

// A Gate lets in the calls of one kind, up to a number of rows in progress that
// it shares fairly between callers. The rest get a prompt "retry later".
type Gate struct {
	node   *replica.Node
	room   *room
	unsent *crowd
	check  func(*pb.Pass) protocol.Reason
}

// NewGate returns a gate with room for so many rows.
func NewGate(n *replica.Node, capacity int) *Gate {
	return &Gate{node: n, room: newRoom(capacity), unsent: newCrowd(unsentFactor * capacity), check: memberPass(n)}
}

// ForWatcher makes the gate let in the node's own operator, and nobody else.
func (g *Gate) ForWatcher() *Gate {
	g.check = watchPass(g.node)
	return g
}

// Only makes the gate refuse all other callers before they take any room. Otherwise
// their unread refusals could push out the responses to those whom the gate is for.
func (g *Gate) Only(admits func(caller string) bool) *Gate {
	check := g.check
	g.check = func(pass *pb.Pass) protocol.Reason {
		fault := check(pass)
		if fault == protocol.OK && !admits(pass.GetMember()) {
			return protocol.NotAParty
		}
		return fault
	}
	return g
}

// IsOperator reports whether a caller is an authority's operator.
func IsOperator(caller string) bool {
	_, ok := protocol.OperatorOf(caller)
	return ok
}

// Paced makes the gate let in less while calls are slow. That suits calls which
// wait for this group's own work, and not for anybody else.
func (g *Gate) Paced() *Gate {
	g.room.paced = true
	return g
}

// Share bounds what one member may hold, where half of the room would be too much.
func (g *Gate) Share(rows int) *Gate {
	g.room.share = rows
	return g
}

// Enter checks the caller's pass and the call's size, and takes room for it.
// Call leave once the work is over, even if that is after the caller has gone.
// The room is then free for others. The call counts against its own caller until the response has been sent.
func (g *Gate) Enter(ctx context.Context, pass *pb.Pass, rows, maxRows int) (leave func(), err error) {
	n, v := g.node, visitOf(ctx)
	switch fault := g.check(pass); {
	case !n.Ready():
		return nil, api.Error(protocol.NotReady)
	case fault != protocol.OK:
		return nil, api.Error(fault)
	case rows > maxRows:
		return nil, api.Error(protocol.TooLarge)
	}

	caller := pass.GetMember()
	if !v.identify(caller) {
		return nil, api.Error(protocol.RetryLater)
	}
	return g.admit(v, caller, max(rows, minCost))
}

// admit takes room for a call. A call may be admitted several times, and each admission ends by itself.
func (g *Gate) admit(v *visit, caller string, cost int) (leave func(), err error) {
	if !g.room.take(caller, cost) {
		return nil, api.Error(protocol.RetryLater)
	}
	a := &admission{gate: g, caller: caller, cost: cost, entered: time.Now(), place: place{evict: v.place.evict}}
	v.admissions = append(v.admissions, a)
	return a.workDone, nil
}

// responseSent tells each of the call's admissions that its response has gone.
func (v *visit) responseSent() {
	for _, a := range v.admissions {
		a.responseSent()
	}
}

// An admission is one call's stay inside a gate. Its work and its response may end in either order.
type admission struct {
	gate    *Gate
	caller  string
	cost    int
	entered time.Time
	place   place // among the unsent responses

	mu           sync.Mutex
	worked, sent bool
}

// workDone frees the room. Were it held until the response was read, a few callers who never read could keep all of it.
func (a *admission) workDone() {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.worked = true
	if !a.sent {
		a.gate.room.addUnsent(a.caller, a.cost)
		a.gate.unsent.join(&a.place, a.caller, a.cost)
	}
	a.gate.room.give(a.caller, a.cost, a.entered, time.Now())
}

// responseSent is called when the response has been sent, or the caller has gone.
func (a *admission) responseSent() {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.sent = true
	if a.worked {
		a.gate.unsent.leave(&a.place)
		a.gate.room.addUnsent(a.caller, -a.cost)
	}
}

func memberPass(n *replica.Node) func(*pb.Pass) protocol.Reason {
	return func(pass *pb.Pass) protocol.Reason {
		if net := n.Net(); !net.CheckPass(new(api.ToPass(pass, n.Group)), n.ID, n.Now()) {
			return Sure(net, pass, protocol.BadPass)
		}
		return protocol.OK
	}
}

func watchPass(n *replica.Node) func(*pb.Pass) protocol.Reason {
	public := n.Config.Keys.Watch(n.ID).Signer().Public()
	key, _ := edsig.ParsePublicKey(public[:]) // one that was just made is good
	return func(pass *pb.Pass) protocol.Reason {
		if !n.Net().CheckWatchPass(new(api.ToPass(pass, n.Group)), key, n.ID, n.Now()) {
			return protocol.BadPass
		}
		return protocol.OK
	}
}

// anyPass takes the pass of anyone whom some gate would let in.
func anyPass(n *replica.Node) func(*pb.Pass) protocol.Reason {
	member, watcher := memberPass(n), watchPass(n)
	return func(pass *pb.Pass) protocol.Reason {
		if pass.GetMember() == protocol.Watcher {
			return watcher(pass)
		}
		return member(pass)
	}
}

// Insist calls submit, and again at intervals, until await succeeds or ctx ends.
func Insist(ctx context.Context, submit func(), await func(context.Context) error) error {
	for ctx.Err() == nil {
		submit()
		attempt, cancel := context.WithTimeout(ctx, ResubmitInterval)
		err := await(attempt)
		if cancel(); err == nil {
			return nil
		}
	}
	return ctx.Err()
}

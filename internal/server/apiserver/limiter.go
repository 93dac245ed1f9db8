package apiserver

import (
	"context"
	"sync"

	"korvane.example/korvane/api"
	pb "korvane.example/korvane/api/korvane/v1"
	"korvane.example/korvane/internal/base/eviction"
	"korvane.example/korvane/internal/replica"
	"korvane.example/korvane/protocol"
	"korvane.example/korvane/protocol/edsig"
)

const (
	// minCost makes many small calls count for their overhead.
	minCost = 4
	// unsentFactor is how many times a limiter's capacity its unsent responses may come to. Past that, the
	// caller who has the most loses its oldest, but those that have only just been made are spared.
	unsentFactor = 2
)

// A Limiter lets in the calls of one kind, up to a number of rows in progress that it shares fairly
// between callers. A caller with less than an equal part waits a moment for its turn. The rest get a prompt "retry later".
type Limiter struct {
	node   *replica.Node
	quota  *quota
	unsent *eviction.Pool
	check  func(*pb.Pass) protocol.Reason
}

// NewLimiter returns a limiter with room for so many rows.
func NewLimiter(n *replica.Node, capacity int) *Limiter {
	return &Limiter{node: n, quota: newQuota(capacity), unsent: eviction.NewPatientPool(unsentFactor * capacity), check: memberAuthToken(n)}
}

// ForWatcher makes the limiter let in the node's own operator, and nobody else.
func (g *Limiter) ForWatcher() *Limiter {
	g.check = watchAuthToken(g.node)
	return g
}

// Only makes the limiter refuse all other callers before they take any room. Otherwise their unread
// refusals could push out the responses to those whom the limiter is for.
func (g *Limiter) Only(admits func(caller string) bool) *Limiter {
	check := g.check
	g.check = func(authToken *pb.Pass) protocol.Reason {
		fault := check(authToken)
		if fault == protocol.OK && !admits(authToken.GetMember()) {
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

// Share bounds what one member may hold, where half of the quota would be too much.
func (g *Limiter) Share(rows int) *Limiter {
	g.quota.share = rows
	return g
}

// Enter checks the caller's auth token and the call's size, and takes room for it. Call leave once the work
// is over, even if that is after the caller has gone. The quota is then free for others. The call counts
// against its own caller until the response has been sent.
func (g *Limiter) Enter(ctx context.Context, authToken *pb.Pass, rows, maxRows int) (leave func(), err error) {
	if err := checkCall(ctx, g.node, g.check, authToken, rows, maxRows); err != nil {
		return nil, err
	}
	return g.admit(ctx, visitOf(ctx), authToken.GetMember(), max(rows, minCost))
}

// Lengthen counts more rows against a caller who has entered, until its response has been sent. They take no room from others.
func (g *Limiter) Lengthen(ctx context.Context, authToken *pb.Pass, rows int) error {
	return g.lengthen(visitOf(ctx), authToken.GetMember(), rows)
}

func (g *Limiter) lengthen(v *visit, caller string, rows int) error {
	if !g.quota.takeUnsent(caller, rows) {
		return api.Error(protocol.RetryLater)
	}
	// The admission counts the rows for itself, so those that were taken for it are given back.
	g.note(v, caller, rows, func() { g.quota.addUnsent(caller, -rows) }).workDone()
	return nil
}

// checkCall says why a call is refused whatever room there is. Otherwise it charges the call's memory to its caller.
func checkCall(ctx context.Context, n *replica.Node, check func(*pb.Pass) protocol.Reason, authToken *pb.Pass, rows, maxRows int) error {
	switch fault := check(authToken); {
	case !n.Ready():
		return api.Error(protocol.NotReady)
	case fault != protocol.OK:
		return api.Error(fault)
	case rows > maxRows:
		return api.Error(protocol.TooLarge)
	case !visitOf(ctx).identify(authToken.GetMember()):
		return api.Error(protocol.RetryLater)
	}
	return nil
}

// admit takes room for a call. A call may be admitted several times, and each admission ends by itself.
func (g *Limiter) admit(ctx context.Context, v *visit, caller string, cost int) (leave func(), err error) {
	if !g.quota.await(ctx, caller, cost) {
		return nil, api.Error(protocol.RetryLater)
	}
	return g.note(v, caller, cost, func() { g.quota.give(caller, cost) }).workDone, nil
}

func (g *Limiter) note(v *visit, caller string, cost int, release func()) *admission {
	return v.admit(&admission{
		caller: caller, cost: cost, unsent: g.unsent,
		addUnsent: func(rows int) { g.quota.addUnsent(caller, rows) },
		release:   release,
	})
}

func (v *visit) admit(a *admission) *admission {
	a.place.Evict = v.place.Evict
	v.admissions = append(v.admissions, a)
	return a
}

// responseSent tells each of the call's admissions that its response has gone.
func (v *visit) responseSent() {
	for _, a := range v.admissions {
		a.responseSent()
	}
}

// Inner makes a call that a handler makes for itself, in its caller's name. Such a call has no response
// to send, so it counts against the caller only until it returns. A handler may make one at a time.
func Inner(ctx context.Context, call func()) {
	v := visitOf(ctx)
	outer := v.admissions
	v.admissions = nil
	call()
	v.responseSent()
	v.admissions = outer
}

// An admission is one call's stay inside a limiter. Its work and its response may end in either order.
type admission struct {
	caller string
	cost   int
	unsent *eviction.Pool
	place  eviction.Place // among the unsent responses
	// addUnsent changes the rows that count against the caller alone, and release frees the room for others.
	addUnsent func(rows int)
	release   func()

	mu           sync.Mutex
	worked, sent bool
}

// workDone frees the quota. Were it held until the response was read, a few callers who never read could keep all of it.
func (a *admission) workDone() {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.worked = true
	if !a.sent {
		a.addUnsent(a.cost)
		a.unsent.Join(&a.place, a.caller, a.cost)
	}
	a.release()
}

// responseSent is called when the response has been sent, or the caller has gone.
func (a *admission) responseSent() {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.sent = true
	if a.worked {
		a.unsent.Leave(&a.place)
		a.addUnsent(-a.cost)
	}
}

func memberAuthToken(n *replica.Node) func(*pb.Pass) protocol.Reason {
	return func(authToken *pb.Pass) protocol.Reason {
		if net := n.Net(); !net.CheckAuthToken(new(api.ToAuthToken(authToken, n.Group)), n.ID, n.Now()) {
			return Sure(net, authToken, protocol.BadPass)
		}
		return protocol.OK
	}
}

func watchAuthToken(n *replica.Node) func(*pb.Pass) protocol.Reason {
	public := n.Config.Keys.Watch(n.ID).Signer().Public()
	key, _ := edsig.ParsePublicKey(public[:]) // one that was just made is good
	return func(authToken *pb.Pass) protocol.Reason {
		if !n.Net().CheckWatchAuthToken(new(api.ToAuthToken(authToken, n.Group)), key, n.ID, n.Now()) {
			return protocol.BadPass
		}
		return protocol.OK
	}
}

// anyAuthToken takes the auth token of anyone whom some limiter would let in.
func anyAuthToken(n *replica.Node) func(*pb.Pass) protocol.Reason {
	member, watcher := memberAuthToken(n), watchAuthToken(n)
	return func(authToken *pb.Pass) protocol.Reason {
		if authToken.GetMember() == protocol.Watcher {
			return watcher(authToken)
		}
		return member(authToken)
	}
}

// Insist calls submit, and again at intervals, until await succeeds or ctx ends.
func Insist(ctx context.Context, submit func(), await func(context.Context) error) error {
	for ctx.Err() == nil {
		submit()
		attempt, cancel := context.WithTimeout(ctx, ResubmitInterval)
		err := await(attempt)
		cancel()
		if err == nil {
			return nil
		}
	}
	return ctx.Err()
}

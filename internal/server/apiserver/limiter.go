package apiserver

import (
	"context"
	"sync"

	"korvane.example/korvane/api"
	pb "korvane.example/korvane/api/korvane/v1"
	"korvane.example/korvane/internal/replica"
	"korvane.example/korvane/protocol"
	"korvane.example/korvane/protocol/edsig"
)

// minCost makes many small calls count for their overhead.
const minCost = 4

// A Limiter lets in the calls of one kind, up to a number of rows in progress that it shares fairly
// between callers. A caller with less than an equal part waits a moment for its turn. The rest get a prompt "retry later".
type Limiter struct {
	node   *replica.Node
	quota  *quota
	floods *floods
	log    *logSpace // nil unless its rows go through a log
	check  func(*pb.Pass) protocol.Reason
}

// Limiter returns the limiter of a room. A process asks for each only once.
func (s *Scheduler) Limiter(room Room) *Limiter {
	r := rooms[room]
	g := &Limiter{node: s.node, floods: s.rightOfWay.floods, quota: newQuota(r.size, r.share), check: r.audience.check(s.node)}
	if r.ofLog {
		g.log = newLogSpace(s.rightOfWay, g.quota)
	}
	return g
}

// check returns what says why an auth token is not of this audience.
func (a audience) check(n *replica.Node) func(*pb.Pass) protocol.Reason {
	if a == watcher {
		return watchAuthToken(n)
	}
	check := memberAuthToken(n)
	return func(authToken *pb.Pass) protocol.Reason {
		fault, caller := check(authToken), authToken.GetMember()
		if fault == protocol.OK && (a == operators && !IsOperator(caller) || a == stewards && !isSteward(caller)) {
			return protocol.NotAParty
		}
		return fault
	}
}

// isSteward reports whether a caller is an operator, or an issuer, who has no name.
func isSteward(caller string) bool { return IsOperator(caller) || caller == "" }

// IsOperator reports whether a caller is an authority's operator.
func IsOperator(caller string) bool {
	_, ok := protocol.OperatorOf(caller)
	return ok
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
	}
	if v := visitOf(ctx); !v.known { // Its auth token did not come first.
		if !v.identify(authToken.GetMember()) {
			return api.Error(protocol.RetryLater)
		}
		v.giveWay(ctx, v.member)
	}
	return nil
}

// admit takes room for a call. A call may be admitted several times, and each admission ends by itself.
func (g *Limiter) admit(ctx context.Context, v *visit, caller string, cost int) (leave func(), err error) {
	var release func()
	if g.log != nil {
		release = g.log.await(ctx, v, caller, cost)
	} else if g.quota.await(ctx, caller, cost, v.patience()) {
		release = func() { g.quota.give(caller, cost) }
	}
	if release == nil {
		if g.quota.exceeds(caller, cost) {
			g.floods.exceeded(caller, v.procedure)
		}
		return nil, api.Error(protocol.RetryLater)
	}
	return g.note(v, caller, cost, release).workDone, nil
}

func (g *Limiter) note(v *visit, caller string, cost int, release func()) *admission {
	return v.admit(&admission{
		caller: caller, cost: cost,
		addUnsent: func(rows int) { g.quota.addUnsent(caller, rows) },
		release:   release,
	})
}

func (v *visit) admit(a *admission) *admission {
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
	}
	a.release()
}

// responseSent is called when the response has been sent, or the caller has gone.
func (a *admission) responseSent() {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.sent = true
	if a.worked {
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

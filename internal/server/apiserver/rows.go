package apiserver

import (
	"context"
	"slices"
	"sync"
	"time"

	"korvane.example/korvane/api"
	pb "korvane.example/korvane/api/korvane/v1"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/internal/replica"
	"korvane.example/korvane/protocol"
)

// A Row is something that a member signed for a log: a ledger transaction, a request or a mandate.
type Row interface {
	Append([]byte) []byte
	Signer() string
}

// A Decider is a state machine that answers rows, and knows which configuration version it has reached.
type Decider[R Row, Out any] interface {
	machine.StateMachine[Out]
	Network() *protocol.Network
	// Took reports whether it was this very row, with this signature, that used its id.
	Took(*R) bool
}

// Sure turns a refusal into NotReady if it may be wrong, because the caller knows a later configuration version.
func Sure(net *protocol.Network, authToken *pb.Pass, reason protocol.Reason) protocol.Reason {
	if reason.Dated() && authToken.GetEdition() > net.ConfigVersion {
		return protocol.NotReady
	}
	return reason
}

// A Caller is the sender of one call. It is for one goroutine at a time.
type Caller struct {
	token protocol.AuthToken
	at    protocol.NodeID
	came  time.Time
	// holds says whether the auth token holds in checkedIn.
	checkedIn *protocol.Network
	holds     bool
}

// CallerOf returns the sender of a call that has just come.
func CallerOf(n *replica.Node, authToken *pb.Pass) *Caller {
	return &Caller{token: api.ToAuthToken(authToken, n.Group), at: n.ID, came: n.Now()}
}

// Is reports whether the caller has shown the key that a signer has in this configuration version.
// That a call was let in does not say so, since it can outlast its key.
func (c *Caller) Is(net *protocol.Network, signer string) bool {
	if c.token.Member != signer {
		return false
	}
	if c.checkedIn != net {
		c.checkedIn = net
		c.holds = net.CheckAuthToken(&c.token, c.at, c.came)
	}
	return c.holds
}

// InFlight lets one row at a time with each id be on its way from this node to the log. Only the first row
// with an id counts against its signer's quota, and every node would check the signatures of all the others.
type InFlight[R Row] struct {
	// ID returns the id that a row's signer gave it.
	ID   func(*R) string
	rows sync.Map // a *R for each inFlightKey
}

type inFlightKey struct{ signer, id string }

func (c *InFlight[R]) key(row *R) inFlightKey {
	return inFlightKey{signer: (*row).Signer(), id: c.ID(row)}
}

// Acquire reports whether this row is the one to submit for its id. If so it holds the place until Release.
func (c *InFlight[R]) Acquire(row *R) bool {
	holder, _ := c.rows.LoadOrStore(c.key(row), row)
	return holder == row
}

// Release gives up the places that these rows hold.
func (c *InFlight[R]) Release(rows []R) {
	for i := range rows {
		c.rows.CompareAndDelete(c.key(&rows[i]), &rows[i])
	}
}

// Decide has the log order each row in which check finds no fault, and waits for all their results.
// Look says whether a state machine has seen a row, and gives its result once there is one. Decide
// calls leave when the work is over.
func Decide[R Row, M Decider[R, Out], Out any](ctx context.Context, n *replica.Node, f *replica.Follower[M, Out], inFlight *InFlight[R], authToken *pb.Pass,
	rows []R, check func(*protocol.Network) []protocol.Reason, look func(M, *R) (result *pb.Result, ordered bool), leave func()) ([]*pb.Result, error) {
	var net *protocol.Network
	f.View(func(m M) { net = m.Network() })
	faults := check(net)
	// A row whose key is replaced keeps its result if it was taken. Any other such row could be a thief's probe of
	// its owner's ids, terms, quota or funds. So only the owner's present key is told what became of its id.
	caller := CallerOf(n, authToken)
	follow := func(m M, i int) (*pb.Result, bool) {
		replaced := faults[i] == protocol.KeyReplaced || m.Network().SignerReplaced(n.Group, rows[i].Signer(), net.ConfigVersion)
		if !replaced || m.Took(&rows[i]) {
			return look(m, &rows[i])
		}
		if caller.Is(m.Network(), rows[i].Signer()) {
			if result, ordered := look(m, &rows[i]); ordered {
				return result, true
			}
		}
		return &pb.Result{Refusal: api.Refusal(protocol.KeyReplaced, "")}, true
	}

	results := make([]*pb.Result, len(rows))
	var open []int
	for i, fault := range faults {
		if fault == protocol.OK || fault == protocol.KeyReplaced {
			open = append(open, i)
		} else {
			results[i] = &pb.Result{Refusal: api.Refusal(Sure(net, authToken, fault), "")}
		}
	}

	submitted := false
	submit := func() {
		var entry machine.Entry
		for some := range slices.Chunk(open, RowsPerView) {
			f.View(func(m M) {
				for _, i := range some {
					if _, ordered := follow(m, i); !ordered && inFlight.Acquire(&rows[i]) {
						entry.Items = append(entry.Items, rows[i].Append(nil))
					}
				}
			})
		}
		if len(entry.Items) > 0 {
			submitted = true
			_ = n.Orderer.SubmitFor(n.Net().FirmNamed(caller.token.Member), entry) // if the pool is full, the next turn tries again
		}
	}
	await := func(ctx context.Context) (err error) {
		for len(open) > 0 && err == nil {
			err = f.Await(ctx, func(m M) bool {
				for range RowsPerView {
					if len(open) == 0 {
						break
					}
					results[open[0]], _ = follow(m, open[0])
					if results[open[0]] == nil {
						return false
					}
					open = open[1:]
				}
				return true
			})
		}
		return err
	}
	err := Insist(ctx, submit, await)
	if err == nil {
		visitOf(ctx).ordered.Store(submitted)
		inFlight.Release(rows)
		leave()
		return results, nil
	}
	// Rows that this call set going keep their room, or hanging up would lift the limit.
	go func() {
		defer leave()
		defer inFlight.Release(rows)
		if submitted {
			_ = Insist(context.WithoutCancel(ctx), submit, await)
		}
	}()
	return nil, err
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

package client

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"korvane.example/korvane/api"
	pb "korvane.example/korvane/api/korvane/v1"
	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/protocol"
)

// refreshes lets one refresh serve all the callers who were waiting when it began.
type refreshes struct {
	turn      chan struct{}
	begun     atomic.Uint64
	succeeded uint64 // the number of the last that did, under turn
}

// Refresh brings [Client.Network] up to date. It checks each amendment from the genesis on: five operators'
// approvals, and five authorities' seal. It ends once five authorities have no later configuration version.
// Those include an honest signer of anything that was done under a later one, so there was nothing.
//
// Calls refresh by themselves before they believe that a member, a security or a key is unknown. The
// client also refreshes in the background whenever an answer tells of a later configuration version.
func (c *Client) Refresh(ctx context.Context) error {
	r := &c.refreshes
	before := r.begun.Load()
	select {
	case r.turn <- struct{}{}:
		defer func() { <-r.turn }()
	case <-ctx.Done():
		return &UnansweredError{Group: protocol.Council, Cause: ctx.Err()}
	}
	if r.succeeded > before {
		return nil
	}
	number, quorum := r.begun.Add(1), protocol.Council.Quorum()
	p := poll[struct{}]{
		client: c, group: protocol.Council, pace: &c.readPace, rows: 1, need: quorum, same: equal[struct{}],
		ask: func(ctx context.Context, n *node, _ []int) ([]ballot[struct{}], error) {
			theirs, err := c.learnFrom(ctx, n)
			if err != nil || theirs > c.Network().ConfigVersion {
				return []ballot[struct{}]{{}}, err
			}
			return []ballot[struct{}]{{need: quorum}}, nil
		},
	}
	_, err := p.gather(ctx)
	if err == nil {
		r.succeeded = number
	}
	return err
}

// member returns a member's number. It refreshes before it calls a name unknown.
func (c *Client) member(ctx context.Context, name string) (protocol.Member, error) {
	if member, known := c.Network().Member(name); known {
		return member, nil
	}
	if err := c.Refresh(ctx); err != nil {
		return 0, err
	}
	member, known := c.Network().Member(name)
	if !known {
		return 0, &RefusedError{Reason: protocol.UnknownMember}
	}
	return member, nil
}

// learnFrom takes all the amendments that a node can prove, and returns the configuration version that it reports.
func (c *Client) learnFrom(ctx context.Context, n *node) (configVersion uint32, _ error) {
	for {
		net := c.Network()
		roster := net.Roster()
		response, err := n.governance.GetAmendments(ctx, &pb.GetAmendmentsRequest{After: net.ConfigVersion, Accumulated: uint32(roster.Amendments().Size)})
		if err != nil {
			return 0, err
		}
		net, err = c.adoptSealed(net, response.Amendments)
		if err != nil && net.Roster() != roster {
			continue // The paths lead to a handover that is no longer the latest.
		}
		if err != nil {
			return 0, falsify(err)
		}
		if len(response.Amendments) == 0 || response.Edition <= net.ConfigVersion {
			return response.Edition, nil
		}
	}
}

// adoptSealed takes amendments up to the first that is not proved, and returns the configuration version that it reached.
func (c *Client) adoptSealed(net *protocol.Network, amendments []*pb.SealedAmendment) (*protocol.Network, error) {
	for _, m := range amendments {
		amendment, badAmendment := wire.Parse(m.GetAmendment(), protocol.ReadAmendment)
		seal, badSeal := wire.Parse(m.GetSeal(), protocol.ReadAttestation)
		path, badPath := api.ToPath(m.GetPath())
		if err := errors.Join(badAmendment, badSeal, badPath); err != nil {
			return net, err
		}
		next, err := net.AmendSealed(amendment, seal, path)
		if err != nil {
			return net, err
		}
		c.seals.Store(amendment.Claim(), seal)
		net = next
		c.adopt(net)
	}
	return net, nil
}

func (c *Client) adopt(net *protocol.Network) {
	for known := c.Network(); known.ConfigVersion < net.ConfigVersion; known = c.Network() {
		if c.network.CompareAndSwap(known, net) {
			c.news.announce()
		}
	}
}

// Every response names the configuration version of its node. Nothing proves that, so the client uses it as a reason to refresh.
const (
	// newsTimeout bounds a refresh that no call waits for.
	newsTimeout = 5 * time.Second
	// falseNewsPause is how long a node's reports are ignored after one that could not be proved.
	falseNewsPause = 10 * time.Second
)

// configVersionNews keeps track of nodes' reports of later configuration versions, and of who waits for one.
type configVersionNews struct {
	mu sync.Mutex
	// ignoredUntil keeps a Byzantine node from causing a refresh with each of its answers.
	ignoredUntil [protocol.Nodes]time.Time
	amended      chan struct{} // closed when the client next learns a configuration version
}

// next returns a channel that is closed when the client learns a later configuration version.
func (e *configVersionNews) next() <-chan struct{} {
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.amended == nil {
		e.amended = make(chan struct{})
	}
	return e.amended
}

func (e *configVersionNews) announce() {
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.amended != nil {
		close(e.amended)
		e.amended = nil
	}
}

// hearOfConfigVersion refreshes in the background if a node reports a configuration version that the client lacks.
func (c *Client) hearOfConfigVersion(from protocol.NodeID, configVersion uint32) {
	if configVersion <= c.Network().ConfigVersion {
		return
	}
	news := &c.news
	news.mu.Lock()
	defer news.mu.Unlock()
	if time.Now().Before(news.ignoredUntil[from]) {
		return
	}
	news.ignoredUntil[from] = time.Now().Add(falseNewsPause)
	go func() {
		ctx, cancel := context.WithTimeout(context.Background(), newsTimeout)
		defer cancel()
		_ = c.Refresh(ctx) // If it fails, a later answer brings the news again.
		if c.Network().ConfigVersion >= configVersion {
			news.mu.Lock()
			defer news.mu.Unlock()
			news.ignoredUntil[from] = time.Time{}
		}
	}()
}

// run returns an answer for each row. After an error, the unsettled rows have the zero value.
//
// Two Byzantine nodes and one authority that lags can agree that a new member is unknown. So auth tokens
// say which configuration version the client has, and no honest node gives such a refusal by an earlier
// one. If there turns out to be no later one either, the refusal is true. Otherwise the poll starts again.
// So it does if a handover has become known meanwhile, for a retired node may be among those who refused.
func (p *poll[V]) run(ctx context.Context) ([]V, error) {
	results, err := p.runAtLatestConfigVersion(ctx)
	if e, ok := err.(*UnansweredError); ok {
		e.write = p.write
	}
	if p.write && p.sent.Load() {
		err = AfterSending(p.group, err)
	}
	return results, err
}

func (p *poll[V]) runAtLatestConfigVersion(ctx context.Context) ([]V, error) {
	for {
		configVersion, epoch := p.client.Network().ConfigVersion, p.client.Network().Epoch()
		results, err := p.gather(ctx)
		refused, _ := errors.AsType[*RefusedError](err)
		if refused != nil && refused.Reason.Dated() || err == nil && len(p.dated) > 0 {
			if failure := p.client.Refresh(ctx); failure != nil {
				err = unconfirmed(failure)
			} else if p.client.Network().ConfigVersion > configVersion || p.client.Network().Epoch() > epoch {
				continue
			} else {
				return results, err
			}
		}
		for _, row := range p.dated {
			results[row] = *new(V)
		}
		return results, err
	}
}

// unconfirmed returns the error of a poll whose refusals could not be held against the latest configuration version.
func unconfirmed(failure error) error {
	e, ok := errors.AsType[*UnansweredError](failure)
	if !ok {
		e = &UnansweredError{Group: protocol.Council, Cause: failure}
	}
	return e
}

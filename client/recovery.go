package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect/v2"

	pb "korvane.example/korvane/api/korvane/v1"
	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/protocol"
)

// askQuorum calls a group's nodes until a quorum has no objection, or so many have the same that one of them is honest. It returns that.
func (c *Client) askQuorum(ctx context.Context, g protocol.Group, ask func(context.Context, *node) (objection string, _ error)) (string, error) {
	p := poll[string]{
		client: c, group: g, pace: &c.readPace, rows: 1, need: g.Quorum(), same: equal[string],
		ask: func(ctx context.Context, n *node, _ []int) ([]ballot[string], error) {
			objection, err := ask(ctx, n)
			if objection != "" {
				return []ballot[string]{{value: objection, need: believed(g), fleeting: true}}, err
			}
			return []ballot[string]{{need: g.Quorum()}}, err
		},
	}
	got, err := p.run(ctx)
	if err != nil {
		return "", err
	}
	return got[0], nil
}

// keepersPatience is how long a keeper is given that no quorum depends on.
const keepersPatience = 3 * time.Second

// KeptHeads returns the places in its history for which a group has signed, and that the other groups keep for it. It needs no node of that group.
// The last head may have reached only a few keepers, so it hears all that answer in good time.
func (c *Client) KeptHeads(ctx context.Context, of protocol.Group) ([]protocol.Mark, error) {
	marks, err := c.headsAtQuorums(ctx, of)
	if err != nil {
		return nil, err
	}
	more, _ := c.HeadsInReach(ctx, of)
	return append(marks, more...), nil
}

// HeadsInReach is [Client.KeptHeads] for keepers that may be too few for a quorum. It asks each once, and says how many have answered.
func (c *Client) HeadsInReach(ctx context.Context, of protocol.Group) (marks []protocol.Mark, answered int) {
	ctx, cancel := context.WithTimeout(ctx, keepersPatience)
	defer cancel()
	var mu sync.Mutex
	var calls sync.WaitGroup
	for id := range protocol.NodeID(protocol.Nodes) {
		if id.Group().IsLedger() == of.IsLedger() {
			continue
		}
		calls.Go(func() {
			if kept, err := c.headsAt(ctx, c.seat(id), of); err == nil {
				mu.Lock()
				defer mu.Unlock()
				marks = append(marks, kept...)
				answered++
			}
		})
	}
	calls.Wait()
	return marks, answered
}

// headsAtQuorums asks only a quorum of each group of keepers.
func (c *Client) headsAtQuorums(ctx context.Context, of protocol.Group) ([]protocol.Mark, error) {
	var mu sync.Mutex
	var marks []protocol.Mark
	for _, keepers := range protocol.Groups {
		if keepers.IsLedger() == of.IsLedger() {
			continue
		}
		if _, err := c.askQuorum(ctx, keepers, func(ctx context.Context, n *node) (string, error) {
			kept, err := c.headsAt(ctx, n, of)
			mu.Lock()
			defer mu.Unlock()
			marks = append(marks, kept...)
			return "", err
		}); err != nil {
			return nil, err
		}
	}
	mu.Lock()
	defer mu.Unlock()
	return slices.Clone(marks), nil
}

func (c *Client) headsAt(ctx context.Context, keeper *node, of protocol.Group) (marks []protocol.Mark, _ error) {
	response, err := keeper.recovery.GetKeptHeads(ctx, &pb.GetKeptHeadsRequest{Group: uint32(of)})
	heads := response.GetHeads()
	for _, encoded := range heads[:min(len(heads), 2*of.Size())] {
		// A keeper passes on whatever a Byzantine seat has left, so a false head is not held against it.
		if h, err := wire.Parse(encoded, protocol.ReadKeptHead); err == nil && c.Network().VerifyCurrent(h.Attestation(of)) == nil {
			marks = append(marks, h.Mark)
		}
	}
	return marks, err
}

// InstructionsTaken returns how many of the council's a ledger has taken at least. Earlier releases do not say.
func (c *Client) InstructionsTaken(ctx context.Context, ledger protocol.Group) (uint64, error) {
	return c.reached(ctx, ledger, nil, func(ctx context.Context, n *node) (uint64, error) {
		response, err := n.recovery.GetKeptHeads(ctx, &pb.GetKeptHeadsRequest{})
		return response.GetTaken(), err
	})
}

// CheckAuditLog fails unless a quorum of its group has the audit log that ends with a claim. They may have gone on since.
// The shard is nil for the council's own, and for a ledger's.
func (c *Client) CheckAuditLog(ctx context.Context, end protocol.Claim, shard *uint32) error {
	objection, err := c.askQuorum(ctx, end.Speaker(), func(ctx context.Context, n *node) (string, error) {
		response, err := n.recovery.CheckTape(ctx, &pb.CheckTapeRequest{Frames: end.Number, Root: end.Root[:], Shard: shard})
		if err != nil || response.Holds {
			return "", err
		}
		return "the running nodes do not have it", nil
	})
	if objection != "" {
		return errors.New(objection)
	}
	return err
}

// checkGaps fails if a motion recovers a ledger from behind a signed head, and does not say so.
func (c *Client) checkGaps(ctx context.Context, m protocol.Motion) error {
	for _, change := range m.Changes {
		if r, ok := change.(protocol.Recovery); ok && !c.Network().Enacted(c.Network().MotionDigest(m)) {
			marks, err := c.headsAtQuorums(ctx, r.Group)
			if err := cmp.Or(err, r.OwnsUpTo(marks)); err != nil {
				return err
			}
		}
	}
	return c.CheckReceipts(ctx, m)
}

// ErrOvertakenPlan means that the council would not heed a ledger's recovery.
var ErrOvertakenPlan = errors.New("the lost replicas have answered the council since its export: enact shut-out, and plan again")

// CheckReceipts fails with [ErrOvertakenPlan] if the council has a receipt that a motion's recovery, which has had no handover, does not account for.
func (c *Client) CheckReceipts(ctx context.Context, m protocol.Motion) error {
	for _, change := range m.Changes {
		r, ok := change.(protocol.Recovery)
		if !ok {
			continue
		}
		received, err := c.reached(ctx, protocol.Council, nil, func(ctx context.Context, n *node) (uint64, error) {
			response, err := n.recovery.GetKeptHeads(ctx, &pb.GetKeptHeadsRequest{Group: uint32(r.Group)})
			return response.GetTaken(), err
		})
		if err == nil && received > r.Taken[r.Group] {
			if err = c.Refresh(ctx); err == nil && !slices.Contains(c.Network().Recoveries(), r) {
				err = ErrOvertakenPlan
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// checkDecree fails if it recovers the council from behind a signed head, and does not say so. Once ReserveLedger has ordered a recovery, no other can be.
func (c *Client) checkDecree(ctx context.Context, d protocol.Decree) error {
	if d.Transition == nil {
		return nil
	}
	witnessed, err := c.reached(ctx, protocol.ReserveLedger, nil, func(ctx context.Context, n *node) (uint64, error) {
		response, err := n.recovery.GetKeptHeads(ctx, &pb.GetKeptHeadsRequest{})
		return response.GetWitnessed(), err
	})
	if err != nil || witnessed > uint64(d.Epoch) {
		return err
	}
	marks, err := c.headsAtQuorums(ctx, protocol.Council)
	return cmp.Or(err, d.Transition.Recovery.OwnsUpTo(marks))
}

// Decree has both ledgers order what five operators have decreed. If that is a recovery, it then gives them its handover. It is safe to repeat.
func (c *Client) Decree(ctx context.Context, d protocol.Decree) error {
	if err := c.checkDecree(ctx, d); err != nil {
		return err
	}
	d.Witnesses = nil
	for _, ledger := range protocol.Ledgers {
		shares, err := c.putDecree(ctx, ledger, d)
		if _, unanswered := errors.AsType[*UnansweredError](err); unanswered {
			err = AfterSending(ledger, err)
		}
		if err != nil && ledger != protocol.TitleNet {
			err = fmt.Errorf("%s has ordered it, but: %w", protocol.TitleNet, err)
		}
		if err != nil {
			return err
		}
		d.Witnesses = append(d.Witnesses, shares...)
	}
	if d.Transition == nil {
		return nil
	}
	h := protocol.Handover{Attestation: protocol.Attestation{Claim: d.Claim(), Epoch: d.Epoch, Shares: d.Witnesses}, Transition: *d.Transition}
	for _, ledger := range protocol.Ledgers {
		if _, err := c.askQuorum(ctx, ledger, func(ctx context.Context, n *node) (string, error) {
			_, err := n.recovery.PutHandover(ctx, &pb.PutHandoverRequest{Handover: h.Append(nil)})
			return "", err
		}); err != nil {
			return AfterSending(ledger, err)
		}
	}
	return c.Network().Follow(h)
}

// putDecree returns a quorum's shares of the decree's handover, if it has one.
func (c *Client) putDecree(ctx context.Context, ledger protocol.Group, d protocol.Decree) ([]protocol.SignatureShare, error) {
	var mu sync.Mutex
	var shares [protocol.Nodes]protocol.SignatureShare
	objection, err := c.askQuorum(ctx, ledger, func(ctx context.Context, n *node) (string, error) {
		response, err := n.recovery.PutDecree(ctx, &pb.PutDecreeRequest{Decree: d.Append(nil)})
		if err != nil || response.Objection != "" || d.Transition == nil {
			return response.GetObjection(), err
		}
		share := protocol.SignatureShare{Signer: uint8(n.id)}
		copy(share.Signature[:], response.Signature)
		if !c.Network().IsWitness(d.Epoch, d.Claim(), share) {
			return "", falsify("its signature on the handover does not hold")
		}
		mu.Lock()
		defer mu.Unlock()
		shares[n.id] = share
		return "", nil
	})
	if objection != "" {
		err = fmt.Errorf("%s does not take the decree: %s", ledger, objection)
	}
	mu.Lock()
	defer mu.Unlock()
	return slices.DeleteFunc(slices.Clone(shares[:]), func(s protocol.SignatureShare) bool { return s.Signer == 0 }), err
}

// ErrLacksBlock means that a node's log ends before a block, or has another there.
var ErrLacksBlock = errors.New("its history lacks this disk's last block")

// ErrCannotReread is what [Client.UnconfirmedWholeSince] gives for a node of an earlier release.
var ErrCannotReread = errors.New("its release cannot be asked to read its history again")

// UnconfirmedWholeSince has a node and its workers read all their history again, and reports whether they have found it intact since some time.
// It does not wait for that. A release that cannot be asked gives [ErrCannotReread]. If the node lacks a block, the error is [ErrLacksBlock].
func (c *Client) UnconfirmedWholeSince(ctx context.Context, id protocol.NodeID, since time.Time, block protocol.Mark) (whole bool, _ error) {
	n, err := c.node(id)
	if err != nil {
		return false, err
	}
	processes := []*node{n}
	if id.Group() == protocol.Council {
		holders := c.askRoutes(ctx, n)
		if holders == nil {
			return false, fmt.Errorf("%s does not say where its shards are", id)
		}
		processes = append(processes, holders...)
	}
	whole = true
	for i, process := range processes {
		if process == nil || slices.Index(processes, process) < i {
			continue
		}
		response, err := process.recovery.CheckHistory(ctx, &pb.CheckHistoryRequest{
			AskedMsAgo: uint32(min(time.Since(since).Milliseconds(), math.MaxUint32)), Height: block.Height, Hash: block.Hash[:],
		})
		if response.GetLacksBlock() {
			return false, ErrLacksBlock
		}
		if connect.CodeOf(err) == connect.CodeUnimplemented {
			return false, ErrCannotReread
		} else if err != nil {
			return false, fmt.Errorf("%s: %w", id, err)
		}
		whole = whole && response.Whole
	}
	return whole, nil
}

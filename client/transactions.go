package client

import (
	"context"
	"slices"

	"korvane.example/korvane/api"
	pb "korvane.example/korvane/api/korvane/v1"
	"korvane.example/korvane/protocol"
)

// A Result says what became of a ledger transaction or a reservation request.
type Result struct {
	// Answered is false only beside an error, for a row whose fate is not known.
	Answered bool
	// Reason says why it was refused. The signer's present key gets the result of an id, whichever of its keys signed the row.
	// KeyReplaced uses up no id, and is all that others are told. So sign such a row again only under the same id.
	Reason protocol.Reason
	// Version is the version of the ledger that first reflects an applied ledger transaction.
	Version uint64
}

// Applied reports whether the ledger has carried it out.
func (r Result) Applied() bool { return r.Answered && r.Reason == protocol.OK }

// Provisional reports whether an amendment can end the refusal, as an admission or a listing can. Such a refusal uses up no id,
// so whoever has seen the signed row can then have it carried out. Put it right only under the same id.
func (r Result) Provisional() bool { return r.Answered && r.Reason.Dated() }

// SubmitTransactions has one ledger carry out any number of signed mints, burns and transfers, and
// returns a result for each that two replicas agree on. Beside an error it still returns the results
// that it has. A burn or a transfer whose funds a cycle has locked is answered once the cycle lets go of them.
//
// This handle's reads show what was applied. Another handle's are sure to only after [Handle.AwaitVersion].
func (h *Handle) SubmitTransactions(ctx context.Context, ledger protocol.Group, transactions ...protocol.Transaction) ([]Result, error) {
	results := make([]Result, len(transactions))
	if !ledger.IsLedger() {
		return results, errNotLedger(ledger)
	}
	messages := make([]*pb.Order, len(transactions))
	var parts [][]int
	postings := 0
	for i, o := range transactions {
		if !carriableTransaction(ledger, o) {
			results[i] = Result{Answered: true, Reason: h.client.Network().CheckTransactions(ledger, transactions[i:i+1])[0]}
			continue
		}
		if len(parts) == 0 || len(parts[len(parts)-1]) == api.MaxRequests || postings+len(o.Postings) > api.MaxPostings {
			parts = append(parts, nil)
			postings = 0
		}
		messages[i] = api.FromTransaction(o)
		postings += len(o.Postings)
		parts[len(parts)-1] = append(parts[len(parts)-1], i)
	}
	err := h.write(ctx, ledger, &h.client.transactionPace, parts, results,
		func(ctx context.Context, n *node, authToken *pb.Pass, part []int) ([]*pb.Result, error) {
			response, err := n.ledger.PlaceOrders(ctx, &pb.PlaceOrdersRequest{Pass: authToken, Orders: pick(messages, part)})
			return response.GetResults(), err
		})
	var applied floor
	for _, r := range results {
		applied.version = max(applied.version, r.Version)
	}
	h.saw(ctx, applied.counts(ledger))
	return results, err
}

// Decided is the state of a ledger transaction that has its result. Before that it is Unknown, or Waiting for a cycle to let go of its funds.
const Decided State = "decided"

// A TransactionStatus says what became of an id for a ledger transaction.
type TransactionStatus struct {
	State State
	// Result is Answered once it is Decided.
	Result Result
	// Digest is then the [protocol.Network.TransactionDigest] of the terms that used the id.
	Digest protocol.Hash
}

// Transactions says what became of the member's or the issuer's own ledger transactions, whichever of its keys signed them.
// Two replicas agree on a result, which is final. Three agree on Unknown, which is not: a signed copy may still be on its way.
// Beside an error it still returns the statuses that it has.
func (h *Handle) Transactions(ctx context.Context, ledger protocol.Group, ids ...string) ([]TransactionStatus, error) {
	statuses := make([]TransactionStatus, len(ids))
	if !ledger.IsLedger() {
		return statuses, errNotLedger(ledger)
	}
	var sendable []int
	for i, id := range ids {
		if carriable(id) {
			sendable = append(sendable, i)
		} else {
			statuses[i].State = Unknown
		}
	}
	for part := range slices.Chunk(sendable, api.MaxRequests) {
		asked := pick(ids, part)
		p := poll[TransactionStatus]{
			client: h.client, group: ledger, pace: &h.client.readPace, rows: len(part), need: believed(ledger), same: equal[TransactionStatus],
			ask: func(ctx context.Context, n *node, rows []int) ([]ballot[TransactionStatus], error) {
				return h.transactionsAt(ctx, n, pick(asked, rows))
			},
		}
		got, err := p.run(h.seen.floorOf(ctx))
		var decided floor
		for i, row := range part {
			statuses[row] = got[i]
			decided.version = max(decided.version, got[i].Result.Version)
		}
		h.saw(ctx, decided.counts(ledger))
		if err != nil {
			return statuses, err
		}
	}
	return statuses, nil
}

func (h *Handle) transactionsAt(ctx context.Context, n *node, ids []string) ([]ballot[TransactionStatus], error) {
	authToken, err := h.authToken(n)
	if err != nil {
		return nil, err
	}
	response, err := n.ledger.GetOrders(ctx, &pb.GetOrdersRequest{Pass: authToken, Ids: ids})
	if err != nil {
		return nil, err
	}
	ledger := n.id.Group()
	ballots := make([]ballot[TransactionStatus], len(response.Statuses))
	for i, m := range response.Statuses {
		status, need := TransactionStatus{State: stateOf(pb.OrderStatus_State_name, int32(m.GetState()))}, believed(ledger)
		switch {
		case status.State == Unknown:
			need = ledger.Quorum()
		case status.State == Decided && m.Result != nil && len(m.Digest) == len(status.Digest):
			status.Result = resultBallot(ledger, m.Result).value
			status.Digest = protocol.Hash(m.Digest)
		case status.State != Waiting:
			return nil, falsify("it is no status of a ledger transaction")
		}
		ballots[i] = ballot[TransactionStatus]{value: status, need: need}
	}
	return ballots, nil
}

// AwaitVersion returns once three replicas have applied a version of their ledger, such as that of a [Result].
// Any three include an honest one of them, so from then on [Handle.CatchUp] and [Handle.Funding] reach that version through every handle.
func (h *Handle) AwaitVersion(ctx context.Context, ledger protocol.Group, version uint64) error {
	if !ledger.IsLedger() {
		return errNotLedger(ledger)
	}
	p := poll[struct{}]{
		client: h.client, group: ledger, pace: &h.client.readPace, rows: 1, need: ledger.Quorum(), same: alike[struct{}],
		ask: func(ctx context.Context, n *node, _ []int) ([]ballot[struct{}], error) {
			m, err := n.about.GetInfo(ctx, &pb.GetInfoRequest{})
			if err != nil {
				return nil, err
			}
			if !m.Signing || m.Applied < version {
				return []ballot[struct{}]{{putOff: protocol.NotReady}}, nil
			}
			return []ballot[struct{}]{{need: ledger.Quorum()}}, nil
		},
	}
	_, err := p.run(ctx)
	return err
}

func carriableTransaction(ledger protocol.Group, o protocol.Transaction) bool {
	return o.Ledger == ledger && len(o.Postings) <= protocol.MaxPostings && carriable(o.ID, o.From) &&
		!slices.ContainsFunc(o.Postings, func(p protocol.Posting) bool { return !carriable(p.Member, p.Asset) })
}

// write sends the parts one after another, since a later row may rely on an
// earlier one. Every node gets the identical list, so the group orders it once.
func (h *Handle) write(ctx context.Context, g protocol.Group, pace *pace, parts [][]int, results []Result,
	call func(ctx context.Context, n *node, authToken *pb.Pass, part []int) ([]*pb.Result, error)) error {
	for i, part := range parts {
		p := poll[Result]{
			client: h.client, group: g, pace: pace, rows: len(part),
			need: believed(g), spare: 1, write: true, whole: true, same: equal[Result],
			ask: func(ctx context.Context, n *node, _ []int) ([]ballot[Result], error) {
				authToken, err := h.authToken(n)
				if err != nil {
					return nil, err
				}
				messages, err := call(ctx, n, authToken, part)
				ballots := make([]ballot[Result], len(messages))
				for j, m := range messages {
					ballots[j] = resultBallot(g, m)
				}
				return ballots, err
			},
		}
		got, err := p.run(ctx)
		for j, row := range part {
			results[row] = got[j]
		}
		if err != nil && i > 0 {
			return AfterSending(g, err)
		} else if err != nil {
			return err
		}
	}
	return nil
}

func resultBallot(g protocol.Group, m *pb.Result) ballot[Result] {
	switch reason := reasonOf(m.Refusal); {
	case passing(reason):
		return ballot[Result]{putOff: reason}
	case reason != protocol.OK:
		// A refusal changes nothing, so replicas need not agree on when they gave it.
		// One that has yet to learn of a new key may give a row its old answer.
		return ballot[Result]{value: Result{Answered: true, Reason: reason}, need: believed(g), dated: reason.Dated(), fleeting: reason == protocol.KeyReplaced}
	}
	return ballot[Result]{value: Result{Answered: true, Version: m.Version}, need: believed(g)}
}

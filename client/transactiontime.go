package client

import (
	"context"
	"time"

	pb "korvane.example/korvane/api/korvane/v1"
	"korvane.example/korvane/protocol"
)

// TransactionTime returns when a ledger applied the caller's own transaction, in UTC. That is zero if the ledger's recovery has lost it.
// It waits until two replicas give the same time, which they never do for a transaction that is refused.
func (h *Handle) TransactionTime(ctx context.Context, ledger protocol.Group, id string) (time.Time, error) {
	if !ledger.IsLedger() {
		return time.Time{}, errNotLedger(ledger)
	}
	p := poll[time.Time]{
		client: h.client, group: ledger, pace: &h.client.readPace, rows: 1, need: believed(ledger), same: time.Time.Equal,
		ask: func(ctx context.Context, n *node, _ []int) ([]ballot[time.Time], error) {
			authToken, err := h.authToken(n)
			if err != nil {
				return nil, err
			}
			response, err := n.ledger.GetOrders(ctx, &pb.GetOrdersRequest{Pass: authToken, Ids: []string{id}, WithTimes: true})
			var ballots []ballot[time.Time]
			for _, m := range response.GetStatuses() {
				b := ballot[time.Time]{value: appliedAt(m.GetAppliedMs(), m.GetTimeLost()), need: believed(ledger)}
				if m.GetAppliedMs() == 0 {
					b = ballot[time.Time]{putOff: protocol.NotReady}
				}
				ballots = append(ballots, b)
			}
			return ballots, err
		},
	}
	got, err := p.run(ctx)
	return got[0], err
}

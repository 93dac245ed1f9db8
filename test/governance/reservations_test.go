//go:build long

package governance

import (
	"fmt"
	"testing"

	"korvane.example/korvane/client"
	"korvane.example/korvane/protocol"
)

func (c *cluster) reservations(reader *client.Handle, holder string) (ids []string) {
	c.Helper()
	for r, err := range reader.Reservations(c.ctx, holder) {
		c.must(err)
		ids = append(ids, r.Request.ID)
	}
	return ids
}

// awaitLaggards waits until every authority has applied all that any of them has now. Until then, a read may lag.
func (c *cluster) awaitLaggards() {
	c.Helper()
	info := func(authority int) client.Info {
		said, err := c.client.UnconfirmedInfo(c.ctx, protocol.Council.Node(authority))
		c.must(err)
		return said
	}
	var height uint64
	for i := range protocol.Authorities {
		height = max(height, info(i).Height)
	}
	for i := range protocol.Authorities {
		c.until(func() bool { return info(i).Applied >= height })
	}
}

// A thief pledges one cent to an accomplice as often as it can. The owner lists the pledges, and one motion frees them all.
func TestAThiefsReservationsAreLimitedListedAndReleased(t *testing.T) {
	t.Parallel()
	c := start(t)
	thief := c.as("robbed")
	requests := make([]protocol.Request, protocol.MaxReservations+1)
	for i := range requests {
		requests[i] = protocol.Request{Action: protocol.Margin, ID: fmt.Sprintf("%05d", i), Member: "robbed", Beneficiary: "suspect", Asset: cash, Amount: 1}
		c.must(thief.SignRequest(&requests[i]))
	}
	results, err := thief.Reserve(c.ctx, requests...)
	c.must(err)
	c.want(results[protocol.MaxReservations-1].Applied(), true)
	c.want(results[protocol.MaxReservations].Reason, protocol.TooManyReservations)

	c.awaitLaggards()
	for _, party := range []string{"robbed", "suspect"} {
		ids := c.reservations(c.as(party), "")
		c.want(len(ids), protocol.MaxReservations)
		for i, id := range ids {
			c.want(id, requests[i].ID)
		}
	}
	c.want(len(c.reservations(c.as("suspect"), "bank")), 0)
	c.want(len(c.reservations(c.as("bank"), "robbed")), 0)

	key := newKey("robbed 2")
	c.must(c.Enact(c.ctx, c.client, protocol.ReplaceKey{Member: "robbed", Key: key.Public()}, protocol.ReleaseReservations{Member: "robbed"}))
	owner := c.client.As("robbed", key)
	c.until(func() bool { return len(c.reservations(owner, "")) == 0 })
	r, err := owner.Reservation(c.ctx, "robbed", requests[2000].ID)
	c.must(err)
	c.want(r.Verdict, protocol.Abort)
	c.want(r.Certificate != nil, true)
	c.until(func() bool {
		positions, err := owner.LedgerPositions(c.ctx, protocol.ReserveLedger, client.Query{})
		c.must(err)
		return positions.Of(cash).Available == wealth
	})
	c.audit()
}

//go:build long

package office

import (
	"testing"

	"korvane.example/korvane/client"
	"korvane.example/korvane/protocol"
)

// Only version 3 queues a trade for room. Three authorities must read a shard's later cycles from their peers.
func TestAWaiterBehindAHaltSettlesAfterTheLaterTradeThatHasItsRoom(t *testing.T) {
	m := openAt(t, 3, 2, 2)
	venue := m.admitVenue(100_000)
	m.mandate(m.ada, 100, 0)
	m.mandate(m.bob, protocol.NoLimit, protocol.NoLimit)
	m.must(m.Enact(m.ctx, m.client, protocol.Halt{}))
	waiter, later := m.venueTrade("waiter", plentiful, 100), m.venueTrade("later", plentiful, 90)
	m.submit(venue, m.venueTrade("first", plentiful, 10))
	m.submit(venue, waiter)
	m.must(m.Enact(m.ctx, m.client, protocol.SetVenueLimit{Venue: exchange, Limit: 50_000})) // This takes a cut.
	m.killAWorkerAtThreeAuthorities()
	m.submit(venue, later)
	m.must(m.Enact(m.ctx, m.client, protocol.Resume{}))
	m.want("that the waiter settled last", m.reach(venue, waiter, client.Settled).Cycle > m.reach(venue, later, client.Settled).Cycle, "true")
}

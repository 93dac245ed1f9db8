package sim

import (
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/internal/lab/sim/cast"
	"korvane.example/korvane/protocol"
)

// lapseCycles is how many cycles after its own a batch lapses: a minute of the schedule.
// It is written out here so that the model does not share the shards' rule.
const lapseCycles = uint64(60_000 / cycleTime)

// planLapses has one authority act as a Byzantine one would with batches of its own. It gets five signatures
// on each, holds them back, and offers them to the log one by one around the cut at which they lapse. Once one
// has lapsed, every disk that had it loses it, as if all had been replaced. The run lasts until all are ordered.
func planLapses(w *world) {
	origin := pick(w, w.group(protocol.Council)...)
	for i := range 6 {
		o := w.members.sign(protocol.Obligation{
			Identity: protocol.Identity{TradeDate: cast.Today, Buyer: cast.Members[0], Seller: cast.Members[1], TradeID: "held back " + string(rune('a'+i))},
			Terms:    protocol.Terms{ISIN: w.securities[0], Quantity: 1, Cash: 1},
		})
		w.members.pending++
		h := &heldBatch{origin: origin, row: o, delay: lapseCycles - 3 + uint64(i)}
		w.after(w.healsAt, h.step)
	}
}

type heldBatch struct {
	origin *node
	row    protocol.Obligation
	delay  uint64 // how many cycles after the batch's own it is offered

	batch  *batch
	stored *protocol.Attestation
}

func (h *heldBatch) step() {
	n := h.origin
	switch {
	case !n.ready:
	case h.batch == nil:
		h.batch = n.newBatch(n.Net.Shard(&h.row.Identity), 0, []protocol.Obligation{h.row})
	case h.stored == nil:
		n.spread(h.batch)
		if stored, ok := n.tally.Attested(h.batch.stored); ok {
			h.stored = &stored
		}
	case n.check.batches[h.batch.stored.Root]:
		n.note("held batch taken")
		n.members.pending--
		return
	case n.check.lapsed[h.batch.stored.Root]:
		// The members never had an answer, and send the obligation again.
		n.note("held batch lapsed")
		n.members.pending--
		n.members.unacked = append(n.members.unacked, h.row)
		n.members.submit([]protocol.Obligation{h.row})
		return
	case n.check.closed >= h.batch.Cycle+h.delay:
		if n.check.closed >= h.batch.Cycle+lapseCycles {
			for _, peer := range n.peers() {
				delete(peer.held, h.batch.stored.Root)
			}
		}
		n.log.submit(n, machine.Entry{Attestation: *h.stored}.Encode())
	}
	n.after(tickTime, h.step)
}

package story

import (
	"korvane.example/korvane/internal/core/intake"
	"korvane.example/korvane/protocol"
)

// NewModification returns a party's signed modification of a trade, with a new reference.
func (w *World) NewModification(trade protocol.Obligation, from protocol.Party, c protocol.Conditions) protocol.Obligation {
	return w.OneSided(trade.Modification(from, w.id(), c))
}

// Modify has a party replace its present conditions of a saved trade.
func (w *World) Modify(trade protocol.Obligation, from protocol.Party, c protocol.Conditions) protocol.Obligation {
	w.t.Helper()
	shard := w.Shards[w.Net.Shard(&trade.Identity)]
	first, _ := shard.Find(&trade.Identity)
	c.Version = intake.ConditionsOf(w.Records[shard], first, shard.LastBatch()).Of(from).Version
	row := w.NewModification(trade, from, c)
	Want(w.t, "the answer to a modification", w.Submit(row)[0], protocol.Answer{Cycle: shard.Open()})
	return row
}

//go:build long

package intake_test

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"testing"

	"korvane.example/korvane/internal/core/intake"
	"korvane.example/korvane/internal/lab/sim/cast"
	"korvane.example/korvane/internal/lab/sim/story"
	"korvane.example/korvane/protocol"
)

// A sideDealer makes rows that often meet: few ids, few terms, and many repeats. A shard does not check signatures, so they are noise.
type sideDealer struct {
	*rand.Rand
	sides []protocol.Obligation
}

func (d *sideDealer) row(w *story.World, round int) (o protocol.Obligation) {
	switch kind := d.IntN(20); {
	case kind < 4 && len(d.sides) > 0:
		return d.sides[d.IntN(len(d.sides))]
	case kind < 6 && len(d.sides) > 0:
		return new(d.sides[d.IntN(len(d.sides))].SideID()).Withdrawal()
	}
	id := 4*round + d.IntN(40)
	o = bargain(fmt.Sprint("T", id), 100+uint64(d.IntN(8)/6))
	if d.IntN(4) == 0 {
		o = bargain("", 100+10_000*uint64(d.IntN(6))) // So the nearest in cash is the oldest too.
	}
	switch id % 5 {
	case 0:
		o.AcceptByMS = uint64(w.Net.Cutoff(uint64(2 + id/16)).UnixMilli())
	case 1:
		o.LastDay = cast.Today.AddDays(20)
	case 2:
		o.Buyer = "cyd"
		o.Shape = 2
	}
	if o.TradeID != "" && d.IntN(15) == 0 {
		return o
	}
	o = o.AsSide([]protocol.Party{buyer, seller}[d.IntN(2)], fmt.Sprint("R", id, []string{"", "a", "b", string(bytes.Repeat([]byte("c"), 60))}[d.IntN(4)]))
	if o.Side.From == buyer {
		o.Side.Tolerance = uint64(d.IntN(2))
	}
	binary.BigEndian.PutUint64(o.Signature(o.Side.From)[d.IntN(56):], d.Uint64())
	d.sides = append(d.sides, o)
	if d.IntN(15) == 0 {
		return new(o.SideID()).Withdrawal()
	}
	return o
}

// playSides returns all that a shard says to one seed's rows. In the round in which a network may switch, the others enact something idle.
func playSides(t *testing.T, seed uint64, version int, midway protocol.Change, restarts bool) (said []string, w *story.World) {
	w = story.New(t, func(g *protocol.Genesis) { g.Version = version })
	d, shard := sideDealer{Rand: rand.New(rand.NewPCG(seed, 0))}, w.Shards[0]
	say := func(things ...any) { said = append(said, fmt.Sprintf("%+v", things)) }
	for round := range 40 {
		rows := make([]protocol.Obligation, 1+d.IntN(80))
		for i := range rows {
			rows[i] = d.row(w, round)
		}
		w.Block(protocol.Council, w.BatchOf(shard.Network().ConfigVersion-uint32(min(round/31, round%2)), rows...))
		for i, answer := range w.Answered[len(w.Answered)-1].Answers {
			say(round, rows[i].SideID(), answer)
		}
		switch {
		case round == 17:
			w.Enact(midway)
		case round == 30:
			w.Enact(protocol.ReplaceKey{Member: "cyd", Key: cast.Key("cyd's second")})
		case round%4 == 3:
			w.Settle()
		}
		if restarts {
			restart(t, w)
		}
		for member := range protocol.Member(6) {
			say(shard.ListSides(intake.SideQuery{Member: member / 2, Allegements: member%2 == 1, Limit: 1000}))
		}
	}
	for i, side := range d.sides {
		status := sideStatus(w, side)
		say(side.SideID(), status)
		say(shard.WaitingUnder(&side.Identity))
		if first, saved := shard.Find(new(side.Trade(status.Match).Identity)); saved && i%4 == 0 {
			row, _ := intake.FindRow(w.Records[shard], first)
			blob, _ := w.Blob(row.Batch)
			proof, err := row.Prove(w.Net, blob)
			story.Want(t, "the error of a proof", err, nil)
			say(proof.Append(nil))
		}
	}
	return said, w
}

// Version 1 copies every side into its records, and so is a plain model of version 2, which reads them back from their batches.
func TestEveryVersionTellsSidesAlikeThroughASwitchAndRestarts(t *testing.T) {
	t.Parallel()
	idle := protocol.SetTotal{Total: protocol.SideTotal, Count: 1 << 20}
	for seed := range uint64(2) {
		want, _ := playSides(t, seed, protocol.FirstVersion, idle, false)
		for _, c := range []struct {
			version int
			midway  protocol.Change
		}{{1, idle}, {2, idle}, {3, idle}, {1, protocol.SetVersion{Version: 2}}, {2, protocol.SetVersion{Version: 3}}} {
			var snapshots [2][]byte
			for i := range snapshots {
				got, w := playSides(t, seed, c.version, c.midway, i == 1)
				for line := range want {
					if got[line] != want[line] {
						t.Fatalf("seed %d, %+v, run %d:\ngot  %s\nwant %s", seed, c, i, got[line], want[line])
					}
				}
				snapshots[i] = w.Shards[0].Snapshot()
			}
			story.Want(t, "that restarts leave the snapshot as it was", bytes.Equal(snapshots[0], snapshots[1]), true)
		}
	}
}

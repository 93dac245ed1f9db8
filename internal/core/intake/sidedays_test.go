//go:build long

package intake_test

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"korvane.example/korvane/internal/core/intake"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/internal/lab/sim/cast"
	"korvane.example/korvane/protocol"
)

// sideDays is the log of ten days of sides, whose trade dates are at both ends of the window and beyond them.
type sideDays struct {
	*cast.Cast
	*rand.Rand
	shard   *intake.Shard // never restarts
	records machine.Memory
	blobs   map[protocol.Hash][]byte
	height  uint64
	sent    []protocol.Obligation
	// applied is called after each block.
	applied func(entries []machine.Entry, answered []intake.Answered)
}

func newSideDays(seed uint64, version int) *sideDays {
	d := &sideDays{Rand: rand.New(rand.NewPCG(seed, 0)), records: machine.Memory{}, blobs: map[protocol.Hash][]byte{}}
	d.Cast = cast.New(func(g *protocol.Genesis) {
		g.Version = version
		g.CycleMS = (12 * time.Hour).Milliseconds()
		g.TradeDays = 2
		g.SideTotal = 1 << 20
	})
	d.shard = intake.NewShard(d.Net, 0, d.records)
	return d
}

func (d *sideDays) blob(hash protocol.Hash) ([]byte, error) { return d.blobs[hash], nil }

func (d *sideDays) put(blobs ...[]byte) (hashes []protocol.Hash, _ error) {
	for _, data := range blobs {
		hashes = append(hashes, sha256.Sum256(data))
		d.blobs[hashes[len(hashes)-1]] = data
	}
	return hashes, nil
}

func (d *sideDays) block(entries ...[]byte) {
	d.height++
	loaded, _ := machine.Load(d.Net, protocol.Council, 0, entries, d.shard, d.blob)
	d.applied(loaded.Entries, d.shard.Apply(d.height, loaded.Entries))
}

func (d *sideDays) vote(kind protocol.Kind, number uint64) {
	d.block(d.Entry(machine.Bulletin{Claim: d.shard.Network().ClockVote(kind, number, 0)}))
}

func (d *sideDays) approve(change protocol.Change) {
	d.block(d.Ballots(d.motion(change), 0, 1, 2, 3, 4)...)
}

func (d *sideDays) motion(change protocol.Change) protocol.Motion {
	net := d.shard.Network()
	return protocol.Motion{Lapses: net.Opened(d.shard.Open()).Add(24 * time.Hour).UnixMilli(), Repairs: net.Repairs, Note: fmt.Sprint(d.height), Changes: []protocol.Change{change}}
}

// sign gives a side noise for a signature, since a shard checks none.
func (d *sideDays) sign(o protocol.Obligation, from protocol.Party) protocol.Obligation {
	o = o.AsSide(from, fmt.Sprint("R", len(d.sent)))
	binary.BigEndian.PutUint64(o.Signature(from)[:], d.Uint64())
	d.sent = append(d.sent, o)
	return o
}

func (d *sideDays) newSide() protocol.Obligation {
	net, open, first := d.shard.Network(), d.shard.Open(), d.IntN(5)
	o := protocol.Obligation{
		Identity: protocol.Identity{TradeDate: net.Day(open).AddDays(d.IntN(4) - 2), Buyer: cast.Members[first], Seller: cast.Members[(first+1+d.IntN(4))%5]},
		Terms:    protocol.Terms{ISIN: "GILT", Quantity: uint64(1 + len(d.sent)/8), Cash: 100},
	}
	if d.IntN(3) > 0 {
		o.TradeID = fmt.Sprint("T", len(d.sent))
	}
	switch d.IntN(5) {
	case 0:
		o.AcceptByMS = uint64(net.Cutoff(open + uint64(d.IntN(3))).UnixMilli())
	case 1:
		o.LastDay = o.TradeDate.AddDays(20)
	}
	return d.sign(o, protocol.Party(1+d.IntN(2)))
}

// earlier returns any side that was sent, or else a recent one.
func (d *sideDays) earlier() protocol.Obligation {
	return d.sent[len(d.sent)-1-d.IntN(min(len(d.sent), []int{2000, 8000, len(d.sent)}[d.IntN(3)]))]
}

func (d *sideDays) anyRow() protocol.Obligation {
	switch o := d.earlier(); d.IntN(10) {
	case 0, 1:
		return o
	case 2:
		return new(o.SideID()).Withdrawal()
	case 3, 4, 5, 6:
		return d.sign(o, o.Side.From.Other())
	case 7:
		if o.TradeID != "" {
			return protocol.Obligation{Identity: o.Identity, Terms: o.Terms}
		}
	}
	return d.newSide()
}

func (d *sideDays) order(count int, signedIn uint32, row func() protocol.Obligation) {
	for rows := range slices.Chunk(make([]protocol.Obligation, count), intake.MaxBatch) {
		for i := range rows {
			rows[i] = row()
		}
		batch := intake.Batch{Header: intake.Header{Nonce: d.height, Cycle: d.shard.Open(), ConfigVersion: signedIn}, Rows: intake.SignedRows(d.Net, rows...)}
		hashes, _ := d.put(batch.Encode())
		d.block(d.Entry(machine.Bulletin{Claim: intake.StoredClaim(0, batch.Cycle, hashes[0])}))
	}
}

// play has a flood expire, and a key replaced while it waits. It calls pause between the steps, and amend once a cycle.
func (d *sideDays) play(flood int, pause, amend func()) {
	for cycle := uint64(1); cycle <= 20; cycle++ {
		signedIn := d.shard.Network().ConfigVersion
		d.order(100, signedIn, d.newSide)
		if cycle == 2 {
			d.order(flood, signedIn, d.newSide)
		}
		d.order(500, signedIn, d.anyRow)
		d.order(100, 0, d.anyRow)
		pause()
		if cycle == 4 {
			d.approve(protocol.ReplaceKey{Member: "cyd", Key: cast.Key("cyd's second")})
		}
		amend()
		d.vote(protocol.Cut, cycle)
		d.vote(protocol.RetentionCutoff, uint64(d.shard.Network().RetentionCutoff(cycle+1)))
		pause()
	}
}

// tell returns what a shard says of some sides, and the first page of each list.
func tell(shard *intake.Shard, sides []protocol.Obligation) (said []any) {
	for _, side := range sides {
		said = append(said, shard.FindSide(new(side.SideID())), fmt.Sprint(shard.WaitingUnder(&side.Identity)))
	}
	for member := range protocol.Member(10) {
		page, _ := shard.ListSides(intake.SideQuery{Member: member / 2, Allegements: member%2 == 1, Limit: 50})
		said = append(said, page)
	}
	return said
}

func (d *sideDays) sample() (sides []protocol.Obligation) {
	for range 200 {
		sides = append(sides, d.earlier())
	}
	return sides
}

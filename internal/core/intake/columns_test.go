package intake_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"korvane.example/korvane/internal/core/intake"
	"korvane.example/korvane/internal/lab/sim/cast"
	"korvane.example/korvane/internal/lab/sim/story"
	"korvane.example/korvane/protocol"
	"korvane.example/korvane/test/mutate"
)

// motleyBatch returns a few bundles, most of whose trades are plain and new, with signed rows between them.
func motleyBatch(w *story.World, random *rand.Rand) *intake.Batch {
	net := w.Council.Network()
	batch := &intake.Batch{Header: intake.Header{Nonce: random.Uint64(), ConfigVersion: net.ConfigVersion, Came: w.Shards[0].Now()}}
	for range 1 + random.IntN(3) {
		trades := make([]protocol.Obligation, 1+random.IntN(60)+random.IntN(12)/11*600)
		venue := cast.Venues[random.IntN(2)]
		for i := range trades {
			o := &trades[i]
			*o = w.NewVenueTrade(venue, "ada", "bob", "GILT", 2+random.Uint64N(1<<random.IntN(20)), 2+random.Uint64N(1<<random.IntN(62)))
			switch random.IntN(40) {
			case 0, 1, 2:
				o.TradeID = fmt.Sprint("again", random.IntN(4))
				o.Quantity = 1
				o.Cash = 1 + random.Uint64N(2)
			case 3:
				o.Buyer = "cyd"
			case 4:
				o.Seller = "cyd"
			case 5:
				o.ISIN = w.NewVenueTrade(venue, "ada", "bob", "BUND", 1, 1).ISIN
			case 6:
				o.Terms = o.Shaped(2)
			case 7:
				o.TradeDate = o.TradeDate.AddDays(random.IntN(5) - 2)
			case 8:
				o.SettlementDate = cast.Today.AddDays(1)
			case 9:
				o.TradeID += "é"
			}
		}
		bundle, _ := w.Bundle(venue, random.Uint64(), trades)
		batch.Add(net, &bundle, trades...)
		if random.IntN(2) == 0 {
			batch.Add(net, nil, w.NewTrade("ada", "bob", "GILT", 1, 1), w.Obligation(trades[0].Cancellation()))
		}
	}
	return batch
}

func TestPlainRowsAreAnsweredAndSavedLikeAnyOthers(t *testing.T) {
	reasons := map[protocol.Reason]int{}
	play := func(seed uint64, oneByOne bool) *story.World {
		random := rand.New(rand.NewPCG(seed, 0))
		w := mandated(t, oneShard, func(g *protocol.Genesis) { g.Venues[0].Limit = 70 })
		bund := w.NewVenueTrade(xams, "ada", "bob", "BUND", 1, 1).ISIN
		changes := []protocol.Change{
			protocol.Delist{ISIN: bund}, protocol.Suspend{Member: "cyd"}, protocol.List{ISIN: bund, FaceValue: 100}, protocol.Reinstate{Member: "cyd"},
			protocol.SuspendVenue{Venue: xetr}, protocol.ReinstateVenue{Venue: xetr},
		}
		for range 24 {
			batch := motleyBatch(w, random)
			switch event := random.IntN(6); {
			case event == 0:
				w.Give(w.NextMandate("cyd", cast.Venues[random.IntN(2)], 1000, 1000))
			case event == 1:
				w.Cut()
			case event < 4 && len(changes) > 0:
				w.Enact(changes[0])
				changes = changes[1:]
			}
			batch.Cycle = w.Shards[0].Open()
			prepared, err := intake.Prepare(w.Net, batch.Encode())
			story.Want(t, "what parsing says", err, nil)
			if oneByOne {
				prepared.OneByOne()
			}
			w.Shards[0].TakePreparedFrom(func(protocol.Hash) *intake.Prepared { return prepared })
			w.Block(protocol.Council, w.Store(batch))
			answered := w.Answered[len(w.Answered)-1]
			var items [][]byte
			for i, o := range batch.All(w.Net) {
				items = append(items, protocol.AppendAnswer(nil, o, answered.Answers[i]))
				reasons[answered.Answers[i].Reason]++
			}
			story.Want(t, "the tree of answers", answered.Tree, protocol.TreeOf(items))
		}
		w.Cut()
		return w
	}
	for seed := range uint64(12) {
		got, want := play(seed, false), play(seed, true)
		story.Want(t, "the answers", got.Answered, want.Answered)
		story.Want(t, "the records", got.Shards[0].Records(), want.Shards[0].Records())
		story.Want(t, "the snapshot", got.Shards[0].Snapshot(), want.Shards[0].Snapshot())
		story.Want(t, "the last cycles' chunks", lastChunks(got), lastChunks(want))
	}
	for _, reason := range []protocol.Reason{
		protocol.OK, protocol.Conflict, protocol.NoMandate, protocol.VenueLimit, protocol.NotReady, protocol.MemberSuspended, protocol.SecurityDelisted, protocol.VenueSuspended,
	} {
		if reasons[reason] == 0 {
			t.Errorf("no row was answered %q", reason)
		}
	}
}

func lastChunks(w *story.World) (chunks [2]intake.Chunk) {
	for i := range chunks {
		chunks[i], _ = w.Shards[0].Closed(w.Shards[0].Open() - 1 - uint64(i))
	}
	return chunks
}

// A verifier checks only the rows that are not plain, so no row with a fault may pass for plain.
func FuzzPlainRowsHaveNoFault(f *testing.F) {
	c := cast.New(cast.WithVenues, oneShard)
	check := func(t testing.TB, data []byte) {
		p, err := intake.Prepare(c.Net, data)
		if err != nil {
			return
		}
		batch := p.AsBatch()
		story.Want(t, "the encoding", batch.Encode(), data)
		story.Want(t, "the first fault", intake.FirstFault(intake.CheckRows(c.Net, 0, p.Unchecked())), intake.FirstFault(intake.CheckRows(c.Net, 0, batch.Rows)))
	}
	for shift := range 64 {
		o := bargain(strings.Repeat("~", 1+shift), 1<<shift)
		o.Venue = xams
		o.Quantity = 1<<shift - 1
		var batch intake.Batch
		batch.Add(c.Net, new(protocol.Bundle), o)
		f.Add(batch.Encode())
		for damaged := range mutate.Each(batch.Encode()) {
			check(f, damaged)
		}
		for at := 5; at < 20; at++ {
			for _, value := range []byte{0, 1, 2, 3, 0x1f, 0x7f, 0x80} {
				damaged := batch.Encode()
				damaged[at] = value
				check(f, damaged)
			}
		}
	}
	f.Fuzz(func(t *testing.T, data []byte) { check(t, data) })
}

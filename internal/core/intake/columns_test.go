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

// datedBatch returns bundles whose trades have many timings, a few of which are usual.
func datedBatch(w *story.World, random *rand.Rand) *intake.Batch {
	timings := []protocol.Timing{
		{SettlementDate: cast.Today.AddDays(1)}, {}, {SettlementDate: cast.Today}, {SettlementDate: cast.Today.AddDays(1), MayHold: true},
		{SettlementDate: cast.Today.AddDays(20)}, {LastDay: cast.Today.AddDays(1)}, {MayHold: true}, {AcceptByMS: 1}, {AcceptByMS: 1 << 42}, {AcceptByMS: 1<<42 + 1},
	}
	batch := motleyBatch(w, random)
	for _, bundle := range batch.Bundles {
		for i := range bundle.Count {
			if row := &batch.Rows[bundle.First+i]; !strings.HasPrefix(row.TradeID, "again") {
				row.Timing = timings[min(random.IntN(len(timings)), random.IntN(len(timings)), random.IntN(len(timings)))]
			}
		}
	}
	return batch
}

// usualBatch returns one bundle of trades for tomorrow, so that a limit falls within a run of plain rows.
func usualBatch(w *story.World, random *rand.Rand) *intake.Batch {
	trades := make([]protocol.Obligation, 300)
	for i := range trades {
		trades[i] = w.NewVenueTrade(xams, "ada", "bob", "GILT", 1, 1)
		trades[i].SettlementDate = cast.Today.AddDays(1)
	}
	bundle, _ := w.Bundle(xams, random.Uint64(), trades)
	batch := new(intake.Batch)
	batch.Add(w.Net, &bundle, trades...)
	return batch
}

func TestDatedPlainRowsTakePlacesLikeAnyOthers(t *testing.T) {
	for name, limit := range map[string]func(*protocol.Genesis){
		"a member's limit": func(g *protocol.Genesis) { g.DatedLimit = 700 },
		"the total":        func(g *protocol.Genesis) { g.DatedTotal = 1500 },
	} {
		reasons := map[protocol.Reason]int{}
		play := func(seed uint64, oneByOne bool) *story.World {
			random := rand.New(rand.NewPCG(seed, 0))
			w := mandated(t, oneShard, limit)
			for round := range 16 {
				if round%5 == 4 {
					w.Cut()
				}
				answerBatch(t, w, []func(*story.World, *rand.Rand) *intake.Batch{datedBatch, usualBatch}[seed%2](w, random), oneByOne, reasons)
			}
			w.Cut()
			return w
		}
		for seed := range uint64(4) {
			wantAlike(t, play(seed, false), play(seed, true))
		}
		if reasons[protocol.VenueLimit] == 0 || reasons[protocol.TooLate] == 0 {
			t.Errorf("under %s the answers were %v", name, reasons)
		}
	}
}

func TestAMandateThatHasEndedLetsNoPlainRowIn(t *testing.T) {
	for name, end := range map[string]func(*story.World){
		"a revocation": func(w *story.World) {
			w.Give(w.Mandate(protocol.Mandate{Member: "cyd", Venue: xams, Number: 2, Revoke: true}))
		},
		"a new key": func(w *story.World) { w.Enact(protocol.ReplaceKey{Member: "cyd", Key: cast.Key("a second")}) },
	} {
		w := mandated(t, oneShard)
		w.Give(w.NextMandate("cyd", xams, 1000, 1000))
		send := func() map[protocol.Reason]int {
			trades := []protocol.Obligation{w.NewVenueTrade(xams, "ada", "bob", "GILT", 1, 1), w.NewVenueTrade(xams, "ada", "cyd", "GILT", 1, 1)}
			bundle, _ := w.Bundle(xams, 1, trades)
			batch, reasons := new(intake.Batch), map[protocol.Reason]int{}
			batch.Add(w.Net, &bundle, trades...)
			answerBatch(t, w, batch, false, reasons)
			return reasons
		}
		story.Want(t, "the answers before "+name, send(), map[protocol.Reason]int{protocol.OK: 2})
		end(w)
		story.Want(t, "the answers after "+name, send(), map[protocol.Reason]int{protocol.OK: 1, protocol.NoMandate: 1})
	}
}

// answerBatch has a batch answered, with or without the shortcuts for plain rows, and counts the reasons.
func answerBatch(t *testing.T, w *story.World, batch *intake.Batch, oneByOne bool, reasons map[protocol.Reason]int) {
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

func wantAlike(t *testing.T, got, want *story.World) {
	story.Want(t, "the answers", got.Answered, want.Answered)
	story.Want(t, "the records", got.Shards[0].Records(), want.Shards[0].Records())
	story.Want(t, "the snapshot", got.Shards[0].Snapshot(), want.Shards[0].Snapshot())
	story.Want(t, "the last cycles' chunks", lastChunks(got), lastChunks(want))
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
			answerBatch(t, w, batch, oneByOne, reasons)
		}
		w.Cut()
		return w
	}
	for seed := range uint64(12) {
		wantAlike(t, play(seed, false), play(seed, true))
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
	timings := []protocol.Timing{{SettlementDate: cast.Today}, {LastDay: cast.Today.AddDays(protocol.MaxDays), MayHold: true}, {AcceptByMS: 1 << 42}, {Kind: protocol.PaymentAlone}}
	for seed := range 64 + len(timings) {
		shift := seed % 64
		o := bargain(strings.Repeat("~", 1+shift), 1<<shift)
		if seed >= 64 {
			shift = 9
			o.Timing = timings[seed-64]
		}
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

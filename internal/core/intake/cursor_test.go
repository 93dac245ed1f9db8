package intake_test

import (
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"korvane.example/korvane/internal/core/intake"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/internal/lab/sim/cast"
	"korvane.example/korvane/protocol"
)

// pageCounter counts the reads of batches.
type pageCounter struct {
	machine.Memory
	reads int
}

func (c *pageCounter) Read(e machine.Excerpt) []byte {
	c.reads++
	return c.Memory.Read(e)
}

func TestRowsThatAreSentAgainFindTheirTradesInAnyOrderAndShareTheirPages(t *testing.T) {
	net := cast.New().Net
	var trades, sent []protocol.Obligation
	for i := range 150 {
		o := bargain(fmt.Sprint("T", i), uint64(100+i))
		trades = append(trades, o)
		sent = append(sent, []protocol.Obligation{o, o}[:1+i%7/6]...) // Some rows save nothing.
	}
	shuffled, backwards := slices.Clone(trades), slices.Clone(trades)
	rand.New(rand.NewPCG(1, 47)).Shuffle(len(shuffled), func(i, j int) { shuffled[i], shuffled[j] = shuffled[j], shuffled[i] })
	slices.Reverse(backwards)
	for name, again := range map[string][]protocol.Obligation{"in order": trades, "shuffled": shuffled, "backwards": backwards} {
		records := &pageCounter{Memory: machine.Memory{}}
		shard := intake.NewShard(net, 0, records)
		apply := func(rows []protocol.Obligation) intake.Answered {
			data := (&intake.Batch{Rows: intake.SignedRows(net, rows...)}).Encode()
			return shard.Apply(1, []machine.Entry{{Attestation: protocol.Attestation{Claim: intake.StoredClaim(0, 1, sha256.Sum256(data))}, Items: [][]byte{data}}})[0]
		}
		apply(sent[:100])
		apply(sent[100:])
		records.reads = 0
		if retried := apply(again); slices.Contains(retried.Saved, true) || slices.ContainsFunc(retried.Answers, func(a protocol.Answer) bool { return a != protocol.Answer{Cycle: 1} }) {
			t.Errorf("%s: the retries are answered %v", name, retried.Answers)
		}
		if name == "in order" && records.reads > 7 {
			t.Errorf("seven pages take %d reads", records.reads)
		}

		cancellations := slices.Clone(again)
		var want []intake.Ref
		for i := range cancellations {
			cancellations[i].Cancel = true
			place := slices.IndexFunc(trades, func(o protocol.Obligation) bool { return o.TradeID == again[i].TradeID })
			want = append(want, intake.Ref{Cycle: 1, Index: uint32(place)})
		}
		apply(cancellations)
		shard.Apply(2, []machine.Entry{{Attestation: protocol.Attestation{Claim: net.ClockVote(protocol.Cut, 1, 0)}}})
		if chunk, _ := shard.Closed(1); !slices.Equal(chunk.Cancelled, want) {
			t.Errorf("%s: the cancellations name %v, want %v", name, chunk.Cancelled, want)
		}
	}
}

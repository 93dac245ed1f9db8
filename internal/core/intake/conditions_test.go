package intake_test

import (
	"crypto/sha256"
	"testing"

	"korvane.example/korvane/internal/core/intake"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/internal/lab/sim/cast"
	"korvane.example/korvane/internal/lab/sim/story"
	"korvane.example/korvane/protocol"
)

// lookupCounter counts the lookups that find a record. Once there has been a checkpoint, each is a read of the disk.
type lookupCounter struct {
	machine.Memory
	hits int
}

func (r *lookupCounter) Get(key []byte) ([]byte, bool) {
	value, found := r.Memory.Get(key)
	if found {
		r.hits++
	}
	return value, found
}

// An origin's budget is two million no-op rows at once, which a shard answers on one core while every cut waits behind them. That is
// bearable only if each costs about what a retry does: "one read of the index and one of 32 rows of a batch". New versions must be as cheap.
func TestAModificationCostsAShardAFewReadsHoweverManyVersionsItsTradeHas(t *testing.T) {
	const mostReads = 8
	net, records := cast.New().Net, &lookupCounter{Memory: machine.Memory{}}
	shard := intake.NewShard(net, 0, records)
	order := func(count int, want protocol.Reason, row func(i int) protocol.Obligation) {
		batch := intake.Batch{Header: intake.Header{Nonce: shard.LastBatch()}}
		for i := range count {
			batch.Add(net, nil, row(i))
		}
		data := batch.Encode()
		entry := machine.Entry{Attestation: protocol.Attestation{Claim: intake.StoredClaim(0, 1, sha256.Sum256(data))}, Items: [][]byte{data}}
		story.Want(t, "the last answer", shard.Apply(1, []machine.Entry{entry})[0].Answers[count-1].Reason, want)
	}
	trade := bargain("T", 100)
	order(1, protocol.OK, func(int) protocol.Obligation { return trade })
	wantFewReads := func(what string, rows int) {
		if reads := records.hits / rows; reads > mostReads {
			t.Errorf("%s reads %d records", what, reads)
		}
		records.hits = 0
	}
	for first := 0; first < protocol.MaxModifications; first += intake.MaxBatch { // what one member may do in one cycle
		order(intake.MaxBatch, protocol.OK, func(i int) protocol.Obligation {
			return trade.Modification(buyer, "M", protocol.Conditions{Version: uint64(first + i), Urgent: i%2 == 1})
		})
	}
	wantFewReads("each new version", protocol.MaxModifications)

	const last = protocol.MaxModifications - 1
	order(intake.MaxBatch, protocol.OK, func(i int) protocol.Obligation {
		return trade.Modification(buyer, "M", protocol.Conditions{Version: uint64(last - i), Urgent: i%2 == 0})
	})
	wantFewReads("each replay", intake.MaxBatch)
	order(intake.MaxBatch, protocol.StaleVersion, func(i int) protocol.Obligation {
		return trade.Modification(buyer, "other", protocol.Conditions{Version: uint64(last - i)})
	})
	wantFewReads("each stale version", intake.MaxBatch)
	order(intake.MaxBatch, protocol.FutureVersion, func(i int) protocol.Obligation {
		return trade.Modification(buyer, "M", protocol.Conditions{Version: uint64(last + 2 + i)})
	})
	wantFewReads("each jump ahead", intake.MaxBatch)
	order(intake.MaxBatch, protocol.OK, func(i int) protocol.Obligation {
		return trade.Modification(seller, "M", protocol.Conditions{Version: uint64(i)})
	})
	wantFewReads("each new version of the other party", intake.MaxBatch)

	first, _ := shard.Find(&trade.Identity)
	conditions := intake.ConditionsOf(records, first, shard.LastBatch())
	story.Want(t, "the conditions", []protocol.Conditions{conditions.Of(buyer), conditions.Of(seller)},
		[]protocol.Conditions{{Version: protocol.MaxModifications, Urgent: true}, {Version: intake.MaxBatch}})
}

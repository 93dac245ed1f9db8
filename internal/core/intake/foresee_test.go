package intake_test

import (
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"reflect"
	"sync"
	"testing"

	"korvane.example/korvane/internal/core/intake"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/internal/lab/sim/cast"
	"korvane.example/korvane/protocol"
)

// speckled returns a batch of signed rows, of which about one in so many conflicts with the first, or is a bundle of a venue without a mandate.
func speckled(c *cast.Cast, rows, oneIn int, random *rand.Rand) (batch intake.Batch) {
	for len(batch.Rows) < rows {
		o := bargain(fmt.Sprint("T", len(batch.Rows)), 100)
		switch random.IntN(2 * oneIn) {
		case 0:
			batch.Add(c.Net, nil, bargain("T0", 101))
		case 1:
			o.Venue = c.Net.Venues[0].Name
			trades := []protocol.Obligation{o, o, o}[:1+random.IntN(3)]
			bundle, _ := c.Bundle(o.Venue, uint64(len(batch.Rows)), trades)
			batch.Add(c.Net, &bundle, trades...)
		default:
			batch.Add(c.Net, nil, o)
		}
	}
	return batch
}

func TestAnAuthorityThatForeseesOnlyTheRootSignsTheSame(t *testing.T) {
	c := cast.New(cast.WithVenues)
	random := rand.New(rand.NewPCG(1, 47))
	patched := 0
	for rows := 1; rows < 400; rows += 1 + rows/40 {
		batch := speckled(c, rows, []int{3, 60, 1000}[rows%3], random)
		data := batch.Encode()
		apply := func(prepared *intake.Prepared) (intake.Answered, machine.Memory) {
			records := machine.Memory{}
			shard := intake.NewShard(c.Net, 0, records).TakePreparedFrom(func(protocol.Hash) *intake.Prepared { return prepared })
			entry := machine.Entry{Attestation: protocol.Attestation{Claim: intake.StoredClaim(0, 1, sha256.Sum256(data))}, Items: [][]byte{data}}
			return shard.Apply(1, []machine.Entry{entry})[0], records
		}
		want, wantRecords := apply(nil)
		var items [][]byte
		for i, o := range batch.All(c.Net) {
			items = append(items, protocol.AppendAnswer(nil, o, want.Answers[i]))
		}
		claim := protocol.TreeOf(items).Claim(want.Claim.Slot)

		for cycle := range uint64(2) {
			prepared, err := intake.Prepare(c.Net, data)
			if err != nil {
				t.Fatal(err)
			}
			var checking sync.WaitGroup // A slow check may still be under way when the batch is ordered.
			checking.Go(func() {
				if fault := intake.FirstFault(prepared.CheckBundles(c.Net, prepared.Bundles)); fault != protocol.OK {
					t.Errorf("a bundle among %d rows is found %s", rows, fault)
				}
			})
			prepared.ForeseeRoot(cycle)
			got, records := apply(prepared)
			checking.Wait()
			if got.Claim != claim || want.Claim != claim || !reflect.DeepEqual(records, wantRecords) {
				t.Errorf("%d rows are answered otherwise once cycle %d was foreseen", rows, cycle)
			}
			if got.Tree == nil && len(batch.Bundles) > 0 {
				patched++
			}
		}
	}
	if patched < 10 {
		t.Errorf("only %d batches with bundles had their foreseen root mended", patched)
	}
}

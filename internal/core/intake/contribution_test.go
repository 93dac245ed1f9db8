package intake

import (
	"crypto/sha256"
	"reflect"
	"strconv"
	"testing"

	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/protocol"
)

// saveRows has a shard save so many obligations in a block. Their cash counts up from first.
func saveRows(s *Shard, height uint64, first, count int) {
	var obligations []protocol.Obligation
	earliest, _ := s.net.Window(s.Open())
	for i := first; i < first+count; i++ {
		obligations = append(obligations, protocol.Obligation{
			Identity: protocol.Identity{TradeDate: earliest, Buyer: "ada", Seller: "bob", TradeID: strconv.Itoa(i)},
			Terms:    protocol.Terms{ISIN: s.net.Securities[0], Quantity: 1, Cash: uint64(i)},
		})
	}
	data := (&Batch{Header: Header{Nonce: height}, Rows: SignedRows(s.net, obligations...)}).Encode()
	stored := protocol.Attestation{Claim: StoredClaim(0, 0, sha256.Sum256(data))}
	s.Apply(height, []machine.Entry{{Attestation: stored, Items: [][]byte{data}}})
}

// CheckLongCycle is the body of TestAShardKeepsOnlyTheEndOfALongCycleInMemory, which has the network.
func CheckLongCycle(t *testing.T, net *protocol.Network) {
	const batches, batchRows = 150, 1000
	records := machine.Memory{}
	shard := NewShard(net, 0, records)
	for i := range batches {
		saveRows(shard, uint64(1+i), 1+i*batchRows, batchRows)
	}
	restarted := NewShard(net, 0, records)
	if err := restarted.Restore(shard.Snapshot()); err != nil {
		t.Fatal(err)
	}
	for _, s := range []*Shard{shard, restarted} {
		if kept := s.saved - s.tail[0].first; s.saved != batches*batchRows || kept < tailRows || kept > 2*tailRows {
			t.Fatalf("the shard keeps %d of its %d obligations in memory", kept, s.saved)
		}
		for from := 0; from < s.saved-2500; from += 2345 {
			var want Chunk
			for i := from; i < from+2500; i++ {
				terms := s.tail[0].terms[0]
				terms.Cash = int64(1 + i)
				want.add(Run{Height: uint64(1 + i/batchRows)}, append(want.Terms[:0:0], terms))
			}
			if got, _ := s.Contribution(1).Chunk(records, from, 2500); !reflect.DeepEqual(got, want) {
				t.Fatalf("the chunk from %d has the wrong obligations, or the runs %v", from, got.Runs)
			}
		}
	}
}

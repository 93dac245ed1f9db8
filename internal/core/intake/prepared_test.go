package intake_test

import (
	"crypto/sha256"
	"fmt"
	"reflect"
	"testing"

	"korvane.example/korvane/internal/core/intake"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/internal/lab/sim/cast"
	"korvane.example/korvane/internal/lab/sim/story"
	"korvane.example/korvane/protocol"
)

func TestNoAnswerDependsOnWhatWasForeseen(t *testing.T) {
	net := cast.New(cast.WithVenues).Net
	var fresh []protocol.Obligation
	for i := range 70 {
		fresh = append(fresh, bargain(fmt.Sprint("T", i), 100))
	}
	var saved, conflicting, mixed intake.Batch
	saved.Add(net, nil, fresh...)
	conflicting.Add(net, nil, append(fresh, bargain("T1", 101))...)
	for i, o := range fresh[:5] {
		mixed.Add(net, nil, fresh[10:10+i%2]...)
		o.Venue = net.Venues[0].Name
		mixed.Add(net, &protocol.Bundle{Seed: [32]byte{byte(i)}}, o, o, o)
	}
	for name, batch := range map[string]*intake.Batch{"saved": &saved, "conflicting": &conflicting, "mixed": &mixed} {
		data := batch.Encode()
		apply := func(prepared *intake.Prepared) (intake.Answered, machine.Memory) {
			records := machine.Memory{}
			shard := intake.NewShard(net, 0, records).TakePreparedFrom(func(protocol.Hash) *intake.Prepared { return prepared })
			entry := machine.Entry{Attestation: protocol.Attestation{Claim: intake.StoredClaim(0, 1, sha256.Sum256(data))}, Items: [][]byte{data}}
			return shard.Apply(1, []machine.Entry{entry})[0], records
		}
		want, wantRecords := apply(nil)
		var items [][]byte
		for i, o := range batch.All(net) {
			items = append(items, protocol.AppendAnswer(nil, o, want.Answers[i]))
		}
		if !reflect.DeepEqual(want.Tree, protocol.TreeOf(items)) {
			t.Errorf("the %s batch has not the tree of its answers", name)
		}
		for cycle := range uint64(3) {
			prepared, err := intake.Prepare(net, data)
			if err != nil {
				t.Fatal(err)
			}
			prepared.Foresee(cycle)
			if got, records := apply(prepared); !reflect.DeepEqual(got, want) || !reflect.DeepEqual(records, wantRecords) {
				t.Errorf("the %s batch is answered otherwise once cycle %d was foreseen", name, cycle)
			}
		}
	}
}

// Whoever prepared a batch may still be checking its rows while the shard answers them, and after a key has been replaced.
func TestABatchPreparedBeforeAMotionIsAnsweredAlikeAndLeftUnchanged(t *testing.T) {
	for _, replaced := range []string{"ada", "cyd"} {
		answer := func(handed bool) intake.Answered {
			w := story.New(t)
			batch := intake.Batch{Header: intake.Header{Cycle: 2}, Rows: intake.SignedRows(w.Net,
				w.Side(bargain("", 103), seller, "B1", 0), w.Side(bargain("", 100), buyer, "A1", 3), w.Obligation(bargain("T", 100)))}
			prepared, err := intake.Prepare(w.Net, batch.Encode())
			if err != nil {
				t.Fatal(err)
			}
			w.Enact(protocol.ReplaceKey{Member: replaced, Key: cast.Key("a second")})
			if handed {
				w.Shards[0].TakePreparedFrom(func(protocol.Hash) *intake.Prepared { return prepared })
			}
			w.Block(protocol.Council, w.Store(&batch))
			story.Want(t, "the prepared rows", new(prepared.AsBatch()).Encode(), batch.Encode())
			return w.Answered[len(w.Answered)-1]
		}
		want := answer(false)
		story.Want(t, "that the sides are matched", want.Answers[1].Match.Cash == 103, replaced == "cyd")
		story.Want(t, "the answers to the prepared batch", answer(true), want)
	}
}

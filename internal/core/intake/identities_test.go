package intake_test

import (
	"strconv"
	"testing"

	"korvane.example/korvane/internal/core/intake"
	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/internal/lab/sim/story"
	"korvane.example/korvane/protocol"
)

// collide grinds trade ids until two identities share their short key, as any two members could.
func collide(w *story.World) (first, second protocol.Obligation) {
	first = w.NewTrade("ada", "bob", "GILT", 10, 100)
	second = w.NewTrade("ada", "bob", "GILT", 7, 70)
	seen := map[[intake.FingerprintSize]byte]int{}
	for i := 0; ; i++ {
		second.TradeID = strconv.Itoa(i)
		hash := second.Identity.Hash()
		fingerprint := [intake.FingerprintSize]byte(hash[len(hash)-intake.FingerprintSize:])
		if other, again := seen[fingerprint]; again {
			first.TradeID = strconv.Itoa(other)
			return w.Obligation(first), w.Obligation(second)
		}
		seen[fingerprint] = i
	}
}

func TestIdentitiesThatShareAShortKeyAreNeverConfused(t *testing.T) {
	first, second := collide(story.New(t))
	for name, together := range map[string]bool{"in one batch": true, "in two": false} {
		t.Run(name, func(t *testing.T) {
			w := story.New(t)
			changed := second
			changed.Terms = first.Terms
			changed = w.Obligation(changed)
			conflict := protocol.Answer{Reason: protocol.Conflict, Differs: protocol.TermQuantity | protocol.TermCash}
			if together {
				story.Want(t, "answers", w.Submit(first, second, changed, second), []protocol.Answer{{Cycle: 1}, {Cycle: 1}, conflict, {Cycle: 1}})
			} else {
				w.Submit(first)
				_, saved := w.Shards[0].Find(&second.Identity)
				story.Want(t, "whether the second is found before it is sent", saved, false)
				story.Want(t, "answers", w.Submit(second), []protocol.Answer{{Cycle: 1}})
			}
			w.Cut()
			answers := w.Submit(changed, second, first, w.Obligation(second.Cancellation()))
			story.Want(t, "later answers", answers, []protocol.Answer{conflict, {Cycle: 1}, {Cycle: 1}, {Cycle: 2}})
			for index, o := range []protocol.Obligation{first, second} {
				ref, terms, _ := w.Shards[0].FindTrade(&o.Identity)
				_, cancelled := intake.CancellationOf(w.Shards[0].Records(), ref)
				story.Want(t, "what is saved", []any{ref, terms, cancelled}, []any{intake.Ref{Cycle: 1, Index: uint32(index)}, o.Terms, index == 1})
			}
		})
	}
}

// measuredRecords notes the longest stretch of a batch that is read.
type measuredRecords struct {
	machine.Records
	longest int
}

func (r *measuredRecords) Read(e machine.Excerpt) []byte {
	r.longest = max(r.longest, e.Size)
	return r.Records.Read(e)
}

func TestEveryRowOfALongBatchIsFoundFromOnePage(t *testing.T) {
	w := story.New(t)
	var rows []protocol.Obligation
	var want []uint32
	next := uint32(0)
	for i := range 200 {
		o := w.NewTrade("ada", "bob", "GILT", 64, 6400)
		switch {
		case i%7 == 6:
			rows = append(rows, rows[i/2])
			want = append(want, want[i/2])
			continue
		case i%5 == 4:
			o.Shape = uint8(2 + i%3)
		}
		rows = append(rows, w.Obligation(o))
		want = append(want, next)
		next += uint32(o.PartCount())
	}
	w.Submit(rows...)

	records := &measuredRecords{Records: w.Shards[0].Records()}
	shard := intake.NewShard(w.Net, 0, records)
	if err := shard.Restore(w.Shards[0].Snapshot()); err != nil {
		t.Fatal(err)
	}
	whole := records.longest
	records.longest = 0
	for i, o := range rows {
		ref, terms, _ := shard.FindTrade(&o.Identity)
		story.Want(t, "row "+strconv.Itoa(i), []any{ref, terms}, []any{intake.Ref{Cycle: 1, Index: want[i]}, o.Terms})
	}
	if records.longest == 0 || records.longest > whole/5 {
		t.Errorf("a lookup read %d bytes of %d", records.longest, whole)
	}
}

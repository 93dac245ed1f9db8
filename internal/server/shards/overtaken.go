package shards

import (
	"hash/maphash"
	"maps"
	"slices"

	"korvane.example/korvane/internal/core/intake"
	"korvane.example/korvane/protocol"
)

// A row is overtaken if another authority's batch saved its obligation while its own batch was on its way. A Byzantine
// authority can do that to every row that it is asked to store, so such a row must not count as its sender's retry.
//
// Each obligation excuses one row at an authority. That is what its saving gave back to the authority's own budget of no-op rows.
// So does each cancellation, and each row of one party that has had an effect, such as a side.
type races struct {
	obligations losses
	// Those other rows have no positions. So rivals has, for each batch of ours that is on its way, the batches that have saved any row since it was sent.
	rivals map[protocol.Hash][]*rival
}

// A rival is another authority's batch.
type rival struct {
	batch protocol.Hash
	saved []bool
	// changes has the keys of those rows that it saved, and that have excused no row yet. It is nil until a row asks.
	changes map[uint64]bool
}

func isChange(o *protocol.Obligation) bool { return o.RowKind() != protocol.TradeRow }

var changeSeed = maphash.MakeSeed()

// keyOfChange costs far less than a digest, and nobody can choose a row that has another's.
func keyOfChange(o *protocol.Obligation) uint64 {
	return maphash.Comparable(changeSeed, protocol.Obligation{Identity: o.Identity, Terms: o.Terms, Cancel: o.Cancel, Side: o.Side})
}

// excuse reports whether the batch saved a change, which has excused no row yet.
func (r *rival) excuse(net *protocol.Network, key uint64, load func(protocol.Hash) ([]byte, error)) bool {
	if r.changes == nil {
		r.changes = map[uint64]bool{}
		eachRow(net, r.batch, load, func(i int, o *protocol.Obligation) {
			if r.saved[i] && isChange(o) {
				r.changes[keyOfChange(o)] = true
			}
		})
	}
	defer delete(r.changes, key)
	return r.changes[key]
}

// eachRow visits none if the batch cannot be read. Its rows then excuse nothing and count as retries, which is safe.
func eachRow(net *protocol.Network, hash protocol.Hash, load func(protocol.Hash) ([]byte, error), visit func(int, *protocol.Obligation)) {
	data, err := load(hash)
	if err != nil {
		return
	}
	batch, err := intake.ParseBatch(net, data)
	if err != nil {
		return
	}
	for i, o := range batch.All(net) {
		visit(i, o)
	}
}

// losses is the obligations that other authorities' batches have saved, while ours were on their way.
type losses struct {
	// savedElsewhere has, for each batch of ours that is on its way, what other authorities' batches have saved since it was sent.
	savedElsewhere map[protocol.Hash][]positions
	excused        map[intake.Ref]bool
}

// positions are those from first up to, and without, end.
type positions struct{ first, end intake.Ref }

func (p positions) contains(ref intake.Ref) bool {
	return p.first.Compare(ref) <= 0 && ref.Compare(p.end) < 0
}

// begin notes that a batch of ours has been sent.
func (r *races) begin(batch protocol.Hash) {
	r.obligations.begin(batch)
	if r.rivals == nil {
		r.rivals = map[protocol.Hash][]*rival{}
	}
	r.rivals[batch] = nil
}

func (r *losses) begin(batch protocol.Hash) {
	if r.savedElsewhere == nil {
		r.savedElsewhere = map[protocol.Hash][]positions{}
		r.excused = map[intake.Ref]bool{}
	}
	r.savedElsewhere[batch] = nil
}

// end forgets a batch of ours, and the excuses that no other could use again.
func (r *races) end(batch protocol.Hash) {
	r.obligations.end(batch)
	delete(r.rivals, batch)
}

func (r *losses) end(batch protocol.Hash) {
	delete(r.savedElsewhere, batch)
	if len(r.excused) == 0 {
		return
	}
	var oldest []intake.Ref
	for _, saved := range r.savedElsewhere {
		if len(saved) > 0 {
			oldest = append(oldest, saved[0].first)
		}
	}
	if len(oldest) == 0 {
		clear(r.excused)
		return
	}
	first := slices.MinFunc(oldest, intake.Ref.Compare)
	maps.DeleteFunc(r.excused, func(ref intake.Ref, _ bool) bool { return ref.Compare(first) < 0 })
}

// lose notes that the shard has answered another authority's batch.
func (r *races) lose(a intake.Answered) {
	if a.First != a.End {
		r.obligations.add(positions{first: a.First, end: a.End})
	}
	if slices.Contains(a.Saved, true) {
		winner := &rival{batch: a.Batch, saved: a.Saved}
		for ours := range r.rivals {
			r.rivals[ours] = append(r.rivals[ours], winner)
		}
	}
}

func (r *losses) add(p positions) {
	for batch, saved := range r.savedElsewhere {
		if last := len(saved) - 1; last >= 0 && saved[last].end == p.first {
			saved[last].end = p.end
		} else {
			r.savedElsewhere[batch] = append(saved, p)
		}
	}
}

// excuse reports whether a position was taken while a batch of ours was on its way, and has excused no row yet.
func (r *losses) excuse(batch protocol.Hash, ref intake.Ref) bool {
	if r.excused[ref] || !slices.ContainsFunc(r.savedElsewhere[batch], func(p positions) bool { return p.contains(ref) }) {
		return false
	}
	r.excused[ref] = true
	return true
}

// overtaken says which rows of an answered batch of ours were overtaken. It loads the batch only if some may have been.
func (r *races) overtaken(shard *intake.Shard, a intake.Answered, load func(protocol.Hash) ([]byte, error)) (rows []int) {
	saved := r.obligations.savedElsewhere[a.Batch]
	net, rivals := shard.Network(), r.rivals[a.Batch]
	if len(saved)+len(rivals) == 0 || !slices.Contains(a.Saved, false) {
		return nil
	}
	eachRow(net, a.Batch, load, func(i int, o *protocol.Obligation) {
		excused := false
		switch answer := a.Answers[i]; {
		case a.Saved[i]:
		case isChange(o):
			key := keyOfChange(o)
			excused = slices.ContainsFunc(rivals, func(r *rival) bool { return r.excuse(net, key, load) })
		case answer.Reason == protocol.OK && len(saved) > 0 && answer.Cycle >= saved[0].first.Cycle:
			ref, found := shard.Find(&o.Identity)
			excused = found && r.obligations.excuse(a.Batch, ref)
		}
		if excused {
			rows = append(rows, i)
		}
	})
	return rows
}

// overtaken returns how many of a parcel's rows were overtaken.
func (p parcel) overtaken() int {
	select {
	case <-p.batch.ordered:
	default:
		return 0
	}
	from, _ := slices.BinarySearch(p.batch.overtaken, p.first)
	to, _ := slices.BinarySearch(p.batch.overtaken, p.first+len(p.rows))
	return to - from
}

package intake

import (
	"errors"
	"fmt"
	"sort"

	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/protocol"
)

// accumulator returns the tree over the summaries of a cycle's batches. Its hashes are in their filings.
func (s span) accumulator(records machine.Records) protocol.Accumulator {
	return func(index uint64) []protocol.Hash {
		filing, _ := Filed(records, s.after+1+index)
		return filing.hashes
	}
}

func (s span) head(records machine.Records) protocol.TreeHead {
	return s.accumulator(records).Head(s.last - s.after)
}

// A SavedRow is the place of a saved obligation among the batches of a closed cycle.
type SavedRow struct {
	// Batch names the blob that Prove needs.
	Batch protocol.Hash

	records machine.Records
	batches span
	number  uint64 // of the batch, counting from the cycle's first
	ref     Ref
}

// FindRow finds the batch that saved an obligation, once the obligation's first cycle is cut.
// It needs only the shard's records, and so does not make the shard wait.
func FindRow(records machine.Records, ref Ref) (SavedRow, bool) {
	batches, closed := machine.Lookup(records, numberKey(keyCycle, ref.Cycle), readSpan)
	later := sort.Search(int(batches.last-batches.after), func(i int) bool {
		filing, _ := Filed(records, batches.after+1+uint64(i))
		return filing.First.Index > ref.Index
	})
	if !closed || later == 0 {
		return SavedRow{}, false
	}
	filing, filed := Filed(records, batches.after+uint64(later))
	return SavedRow{Batch: filing.Batch, records: records, batches: batches, number: uint64(later - 1), ref: ref}, filed
}

// Prove builds the row's proof. It hashes the answers to the whole batch again, which spares intake from storing them.
func (r SavedRow) Prove(net *protocol.Network, blob []byte) (protocol.RowProof, error) {
	batch, err := ParseOrdered(net, blob)
	if err != nil {
		return protocol.RowProof{}, fmt.Errorf("batch %x: %w", r.Batch, err)
	}
	filing, _ := Filed(r.records, r.batches.after+1+r.number)
	leaves := make([]protocol.Hash, len(batch.Rows))
	passed, row := 0, -1
	next := filing.First.Index // where the next row that saves anything begins
	var part protocol.PartOf
	var proved, provedEarlierSide protocol.Obligation
	var item []byte
	first := r.ref
	for i, o := range batch.All(net) {
		answer := protocol.Answer{Cycle: r.ref.Cycle}
		if passed < len(filing.Passed) && int(filing.Passed[passed]) == i {
			answer = filing.passedAnswers[passed]
			passed++
		} else {
			terms := o.Terms
			if o.OneSided() {
				answer.Match = matchAt(net, r.records, Ref{Cycle: r.ref.Cycle, Index: next}, &batch.Rows[i])
			}
			if next <= r.ref.Index && r.ref.Index < next+uint32(terms.PartCount()) {
				row = i
				proved = *o
				first.Index = next
				part = terms.PartOf(int(r.ref.Index - next))
			}
			next += uint32(terms.PartCount())
		}
		item = protocol.AppendAnswer(item[:0], o, answer)
		leaves[i] = protocol.Leaf(item)
	}
	answers := protocol.NewTree(leaves)
	summary := filing.summary(answers.Head())
	if row < 0 || summary.Leaf() != filing.hashes[0] {
		return protocol.RowProof{}, errors.New("the batch does not match its filing")
	}
	if proved.OneSided() {
		number := rowNumber((r.batches.after+1+r.number)*MaxBatch + uint64(row))
		earlier, err := signedEarlierSide(r.records, first, &batch.Rows[row], number)
		if err != nil {
			return protocol.RowProof{}, err
		}
		provedEarlierSide = earlier.Obligation(net)
	}
	return protocol.RowProof{
		Obligation:  proved,
		EarlierSide: provedEarlierSide,
		Part:        part.Part,
		InAnswers:   protocol.Inclusion{Index: uint64(row), Path: answers.Path(row)},
		Batch:       summary,
		InBatches:   r.batches.accumulator(r.records).Prove(r.number, r.batches.last-r.batches.after),
		Batches:     r.batches.head(r.records),
	}, nil
}

package intake

import (
	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/core/netting"
	"korvane.example/korvane/protocol"
)

// A Chunk is a stretch of a shard's contribution to a cycle. The contribution is counted as one
// sequence: its obligations, its cancellations, and then its modifications. Obligations are only ever added at the end,
// so most chunks exist long before the cut, and are alike at every authority.
type Chunk struct {
	// Terms has the obligations, oldest first, and Runs says which blocks of the log saved them.
	Terms []netting.Obligation
	Runs  []Run
	// Cancelled names, in log order, the obligations whose cancellations were saved in
	// this cycle. They may be of any age, and may have had their outcome long ago.
	Cancelled []Ref
	// Modified has the modifications that were saved in this cycle, in log order. The same is true of their obligations.
	Modified []Modification
	// Last says that the contribution ends inside this chunk. Only then is Leaf set.
	Last bool
	// Leaf stands for the contribution in the proposal. It is the leaf of the head of the tree over the
	// cycle's batches, which grows as they are answered.
	Leaf protocol.Hash
}

// A Run counts the obligations of a chunk that one block saved, and that came the same way.
type Run struct {
	Height uint64
	// Venue is the venue in whose bundles they came, or 0 if both parties signed them.
	Venue protocol.Venue
	// Mandates is how many mandates the log had taken before them, if they came from a venue.
	Mandates uint64
	// Timing is the same for them all. It leaves out the time for acceptance, which has done its work, and the kind, which the amounts show.
	Timing protocol.Timing
	// Cancelled says that they are dated, and that their cancellations saved them. They count against no limit on what is open.
	Cancelled bool
	// Leg is set for a leg of a repo. Timing then has that leg's dates, and the time of the close.
	Leg   protocol.RepoLeg
	Count int
}

// Len returns how much of the sequence the chunk covers.
func (p Chunk) Len() int { return len(p.Terms) + len(p.Cancelled) + len(p.Modified) }

// SavedUpTo returns only those of the chunk's obligations that the blocks up to a height saved.
// It leaves out the cancellations, the modifications and the end, which a chunk has only once its cycle is cut.
func (p Chunk) SavedUpTo(height uint64) Chunk {
	runs, terms := 0, 0
	for runs < len(p.Runs) && p.Runs[runs].Height <= height {
		terms += p.Runs[runs].Count
		runs++
	}
	return Chunk{Terms: p.Terms[:terms], Runs: p.Runs[:runs]}
}

// After returns a chunk's obligations, but for the first so many.
func (p Chunk) After(count int) Chunk {
	rest := Chunk{Terms: p.Terms[min(count, len(p.Terms)):]}
	for _, run := range p.Runs {
		skipped := min(count, run.Count)
		count -= skipped
		run.Count -= skipped
		if run.Count > 0 {
			rest.Runs = append(rest.Runs, run)
		}
	}
	return rest
}

// add appends some of the obligations of a run.
func (p *Chunk) add(run Run, terms []netting.Obligation) {
	if len(terms) == 0 {
		return
	}
	run.Count = len(terms)
	p.Runs = appendRun(p.Runs, run)
	p.Terms = append(p.Terms, terms...)
}

// appendRun appends a run, or makes the last one longer if they differ only in their counts.
func appendRun(runs []Run, run Run) []Run {
	if len(runs) > 0 {
		last, alike := &runs[len(runs)-1], run
		alike.Count = last.Count
		if alike == *last {
			last.Count += run.Count
			return runs
		}
	}
	return append(runs, run)
}

func (r Run) append(b []byte) []byte {
	b = wire.AppendUint(wire.AppendUint(wire.AppendUint(b, r.Height), r.Venue), r.Mandates)
	b = r.Timing.AppendTiming(b)
	if r.Timing.HasClose() {
		b = append(b, byte(r.Leg))
	}
	return wire.AppendUint(wire.AppendBool(b, r.Cancelled), r.Count)
}

func readRun(r *wire.Reader) Run {
	run := Run{
		Height:   r.Uint(),
		Venue:    protocol.Venue(r.UpTo(protocol.MaxVenues)),
		Mandates: r.Uint(),
		Timing:   protocol.ReadTiming(r),
	}
	if run.Timing.HasClose() {
		run.Leg = protocol.RepoLeg(r.UpTo(uint64(protocol.CloseLeg)))
	}
	run.Cancelled = r.Bool()
	run.Count = int(r.Uint32())
	return run
}

// Encode returns the chunk in about a dozen bytes for each obligation.
func (p Chunk) Encode() []byte {
	b := wire.AppendList(make([]byte, 0, 64+16*p.Len()), p.Terms, AppendTerms)
	b = wire.AppendList(b, p.Runs, Run.append)
	b = wire.AppendList(wire.AppendList(b, p.Cancelled, Ref.Append), p.Modified, Modification.Append)
	return append(wire.AppendBool(b, p.Last), p.Leaf[:]...)
}

// ReadChunk undoes Encode.
func ReadChunk(r *wire.Reader) (p Chunk) {
	p.Terms = wire.List(r, 5, ReadTerms)
	p.Runs = wire.List(r, 3, readRun)
	counted := 0
	for _, run := range p.Runs {
		r.Require(run.Count > 0)
		counted += run.Count
	}
	r.Require(counted == len(p.Terms))
	p.Cancelled = wire.List(r, 3, protocol.ReadPosition)
	p.Modified = ReadModifications(r)
	p.Last = r.Bool()
	p.Leaf = r.Hash()
	return p
}

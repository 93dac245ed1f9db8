package intake

import (
	"slices"
	"sort"
	"sync"

	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/protocol"
	"korvane.example/korvane/protocol/hashes"
)

// A Prepared batch is one that has been parsed, with the hashes that follow from its bytes alone. Whoever checks a
// batch hands this to the shard, whose one thread is then left with only the work that depends on the log's order.
// A shard that is handed nothing prepares the batch itself, so no answer depends on who did.
//
// Several goroutines may use it at once, and none may change its rows.
type Prepared struct {
	parsed
	net      *protocol.Network // any that has all the batch's names
	keys     []byte            // each row's short key, end to end
	pageSums []protocol.Hash
	sides    sideHashes

	mu sync.Mutex
	// sheet has all the rows. It serves another batch once the answers have been hashed, and is then nil.
	sheet *worksheet
	foresight
}

// Prepare parses a batch as ParseBatch does.
func Prepare(net *protocol.Network, data []byte) (*Prepared, error) {
	batch, err := parse(net, data)
	if err != nil {
		return nil, err
	}
	p := &Prepared{parsed: batch, net: net, keys: make([]byte, batch.Len()*shortKeySize)}
	p.sheet = p.newSheet(p.Len(), itself)
	identities := p.sheet.hashes
	p.sheet.spelling.IdentityHashes(identities)
	for row := range identities {
		shard := net.ShardOf(identities[row])
		if !p.plain(row) && len(p.row(row).TradeID) == protocol.PairIDSize {
			shard = net.Shard(new(p.row(row).Identity(net))) // A pair's id does not pick its shard.
		}
		if shard != p.Shard {
			return nil, wire.ErrMalformed
		}
		(*shortKey)(p.keys[row*shortKeySize:]).set(p.date(row), &identities[row])
	}
	p.sides = p.hashSides(&p.sheet.spelling)
	p.pageSums = make([]protocol.Hash, len(p.pageOffsets)-1)
	hashes.Sum(p.pageSums, nil, func(page int) []byte { return data[p.pageOffsets[page]:p.pageOffsets[page+1]] })
	return p, nil
}

// A worksheet has what is needed of some rows only while they are hashed. That is over half of the memory that a batch is
// written to, so it serves one batch after another, and stays in the processor's cache.
type worksheet struct {
	spelling protocol.Spelling
	// hashes has an entry for each row. If hasLeaves, those of the rows that are in bundles are their leaves there.
	hashes    []protocol.Hash
	hasLeaves bool
}

var worksheets = sync.Pool{New: func() any { return new(worksheet) }}

// newSheet spells out so many of the rows, whose numbers must rise.
func (p *Prepared) newSheet(count int, number func(i int) int) *worksheet {
	w := worksheets.Get().(*worksheet)
	w.spelling.Reset()
	w.hashes = slices.Grow(w.hashes[:0], count)[:count]
	w.hasLeaves = false
	p.spell(p.net, &w.spelling, count, number)
	return w
}

func itself(row int) int { return row }

// fillLeaves takes the numbers with which the sheet was made.
func (w *worksheet) fillLeaves(bundles []Bundle, number func(i int) int) {
	if w.hasLeaves {
		return
	}
	w.hasLeaves = true
	place := func(row int) int { return sort.Search(len(w.hashes), func(i int) bool { return number(i) >= row }) }
	for _, b := range bundles {
		if from, to := place(b.First), place(b.First+b.Count); from < to {
			w.spelling.Slice(from, to).BundleLeaves(w.hashes[from:to], b.Seed)
		}
	}
}

// takeSheet returns a sheet of all the rows, which is then the caller's alone. It needs p.mu.
func (p *Prepared) takeSheet() *worksheet {
	w := p.sheet
	p.sheet = nil
	if w == nil {
		w = p.newSheet(p.Len(), itself)
	}
	w.fillLeaves(p.Bundles, itself)
	return w
}

// Footprint returns about how many bytes of memory the batch takes beside its encoding, once its answers are foreseen.
func (p *Prepared) Footprint() int {
	const ofAnyRow, ofAnother = 160, 240
	size := p.Len() * ofAnyRow
	if len(p.others) > 0 {
		size += len(p.data) + cap(p.others)*ofAnother // Their texts are in a copy of the data.
	}
	return size
}

// Unchecked returns the rows that are for [CheckRows]. Parsing has shown that the others have no fault in themselves.
func (p *Prepared) Unchecked() []Row { return p.others }

// CheckBundles is [Batch.CheckBundles]. The leaves are kept for the answers.
func (p *Prepared) CheckBundles(net *protocol.Network, bundles []Bundle) []protocol.Reason {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.sheet = p.takeSheet()
	return checkBundles(net, p.ConfigVersion, bundles, func(b Bundle) (protocol.Venue, []protocol.Hash) {
		return p.bundledBy(b.First), p.sheet.hashes[b.First:][:b.Count]
	})
}

// TakePreparedFrom has the shard ask for each batch that it is about to answer. The source returns nil for one that it does not have.
func (s *Shard) TakePreparedFrom(source func(batch protocol.Hash) *Prepared) *Shard {
	s.answering.source = source
	return s
}

package intake

import (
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
	net *protocol.Network // any that has all the batch's names
	// spelling has all the rows. It serves another batch once the answers have been foreseen, and is then nil.
	spelling *protocol.Spelling
	keys     []byte // each row's short key, end to end
	pageSums []protocol.Hash
	sides    sideHashes

	// leaves has an entry for each row. It is first the hash of the row's identity, and then its leaf if it is in a bundle.
	leaves  []protocol.Hash
	leafing sync.Once

	foreseeing sync.Once
	foreseen   uint64        // the cycle for which allSaved acknowledges every row
	allSaved   protocol.Tree // nil if many rows are one-sided, since their answers cannot be foreseen
}

// Prepare parses a batch as ParseBatch does.
func Prepare(net *protocol.Network, data []byte) (*Prepared, error) {
	batch, err := parse(net, data)
	if err != nil {
		return nil, err
	}
	p := &Prepared{parsed: batch, net: net, keys: make([]byte, batch.Len()*shortKeySize), leaves: make([]protocol.Hash, batch.Len())}
	p.spelling = p.spellAll()
	p.spelling.IdentityHashes(p.leaves)
	for row := range p.leaves {
		shard := net.ShardOf(p.leaves[row])
		if !p.plain(row) && len(p.row(row).TradeID) == protocol.PairIDSize {
			shard = net.Shard(new(p.row(row).Identity(net))) // A pair's id does not pick its shard.
		}
		if shard != p.Shard {
			return nil, wire.ErrMalformed
		}
		(*shortKey)(p.keys[row*shortKeySize:]).set(p.date(row), &p.leaves[row])
	}
	p.sides = p.hashSides(p.spelling)
	p.pageSums = make([]protocol.Hash, len(p.pageOffsets)-1)
	hashes.Sum(p.pageSums, nil, func(page int) []byte { return data[p.pageOffsets[page]:p.pageOffsets[page+1]] })
	return p, nil
}

// spellings are a third of the memory that a batch is written to, and are needed only for a moment.
var spellings = sync.Pool{New: func() any { return new(protocol.Spelling) }}

func (p *Prepared) spellAll() *protocol.Spelling {
	spelling := spellings.Get().(*protocol.Spelling)
	spelling.Reset()
	p.spell(p.net, spelling, p.Len(), func(row int) int { return row })
	return spelling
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

// bundleLeaves returns the leaves of the bundles' rows, in their places among all the rows.
func (p *Prepared) bundleLeaves() []protocol.Hash {
	p.leafing.Do(func() {
		for _, b := range p.Bundles {
			p.spelling.Slice(b.First, b.First+b.Count).BundleLeaves(p.leaves[b.First:][:b.Count], b.Seed)
		}
	})
	return p.leaves
}

// CheckBundles is [Batch.CheckBundles]. The leaves are kept for the answers.
func (p *Prepared) CheckBundles(net *protocol.Network, bundles []Bundle) []protocol.Reason {
	return checkBundles(net, p.ConfigVersion, bundles, func(b Bundle) (protocol.Venue, []protocol.Hash) {
		return p.bundledBy(b.First), p.bundleLeaves()[b.First:][:b.Count]
	})
}

// fewAmong reports whether it is cheaper to change so many leaves of a tree than to build it.
func fewAmong(some, rows int) bool { return some <= rows/4 }

// Foresee builds the tree of answers for the usual case, in which every row is acknowledged for this cycle. Only its first call does anything.
func (p *Prepared) Foresee(cycle uint64) {
	p.foreseeing.Do(func() {
		if fewAmong(len(p.sides.slots), p.Len()) {
			usual := &protocol.Answer{Cycle: cycle}
			p.foreseen = cycle
			p.allSaved = p.buildTree(p.spelling, func(int) *protocol.Answer { return usual })
			spellings.Put(p.spelling)
			p.spelling = nil
		}
	})
}

// treeOf returns the tree over the answers to the batch's rows. All but the unusual rows are acknowledged for a cycle.
func (p *Prepared) treeOf(answers []protocol.Answer, cycle uint64, unusual []int) protocol.Tree {
	if fewAmong(len(unusual), p.Len()) {
		p.Foresee(cycle)
		if p.allSaved != nil && p.foreseen == cycle {
			return p.allSaved.With(unusual, p.answerLeaves(answers, unusual))
		}
	}
	p.foreseeing.Do(func() {}) // Nobody takes the spelling away after this.
	spelling, usual := p.spelling, &protocol.Answer{Cycle: cycle}
	if spelling == nil {
		spelling = p.spellAll()
		defer spellings.Put(spelling)
	}
	return p.buildTree(spelling, func(row int) *protocol.Answer {
		if len(unusual) == 0 || unusual[0] != row {
			return usual
		}
		unusual = unusual[1:]
		return &answers[row]
	})
}

func saltIn(leaf *protocol.Hash) *protocol.Salt { return (*protocol.Salt)(leaf[:]) }

// answerLeaves returns the leaves of the answers to some of the rows.
func (p *Prepared) answerLeaves(answers []protocol.Answer, rows []int) []protocol.Hash {
	leaves, salts := make([]protocol.Hash, len(rows)), p.bundleLeaves()
	var spelling protocol.Spelling
	p.spell(p.net, &spelling, len(rows), func(i int) int { return rows[i] })
	spelling.AnswerLeaves(leaves, func(i int) (*protocol.Answer, *protocol.Salt) { return &answers[rows[i]], saltIn(&salts[rows[i]]) })
	return leaves
}

func (p *Prepared) buildTree(spelling *protocol.Spelling, answer func(row int) *protocol.Answer) protocol.Tree {
	leaves, salts := make([]protocol.Hash, p.Len()), p.bundleLeaves()
	spelling.AnswerLeaves(leaves, func(row int) (*protocol.Answer, *protocol.Salt) { return answer(row), saltIn(&salts[row]) })
	return protocol.NewTree(leaves)
}

// TakePreparedFrom has the shard ask for each batch that it is about to answer. The source returns nil for one that it does not have.
func (s *Shard) TakePreparedFrom(source func(batch protocol.Hash) *Prepared) *Shard {
	s.answering.source = source
	return s
}

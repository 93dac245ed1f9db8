package intake

import (
	"slices"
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
	Batch
	net      *protocol.Network // any that has all the batch's names
	keys     []byte            // each row's short key, end to end
	pageSums []protocol.Hash
	sides    sideHashes

	bundleLeaves func() [][]protocol.Hash // works them out at its first call

	foreseeing sync.Once
	foreseen   uint64        // the cycle for which allSaved acknowledges every row
	allSaved   protocol.Tree // nil if a row is one-sided, since its answer cannot be foreseen
}

// Prepare parses a batch as ParseBatch does.
func Prepare(net *protocol.Network, data []byte) (*Prepared, error) {
	batch, err := ParseOrdered(net, data)
	if err != nil {
		return nil, err
	}
	p := &Prepared{Batch: batch, net: net, keys: make([]byte, 0, len(batch.Rows)*shortKeySize)}
	var id protocol.Identity
	identity := func(row int) *protocol.Identity {
		id = p.Rows[row].Identity(net)
		return &id
	}
	for row, hash := range protocol.IdentityHashes(len(p.Rows), identity) {
		shard := net.ShardOf(hash)
		if len(p.Rows[row].TradeID) == protocol.PairIDSize {
			shard = net.Shard(identity(row)) // A pair's id does not pick its shard.
		}
		if shard != p.Shard {
			return nil, wire.ErrMalformed
		}
		key := shortKeyOf(p.Rows[row].TradeDate, hash)
		p.keys = append(p.keys, key[:]...)
	}
	p.sides = hashSides(p.Rows)
	p.pageSums = make([]protocol.Hash, len(p.pageOffsets)-1)
	hashes.Sum(p.pageSums, nil, func(page int) []byte { return data[p.pageOffsets[page]:p.pageOffsets[page+1]] })
	p.bundleLeaves = sync.OnceValue(func() [][]protocol.Hash { return p.leavesOf(net, p.Bundles) })
	return p, nil
}

// CheckBundles is [Batch.CheckBundles] for some bundles that follow each other. Their leaves are kept for the answers.
func (p *Prepared) CheckBundles(net *protocol.Network, bundles []Bundle) []protocol.Reason {
	if len(bundles) == 0 {
		return nil
	}
	first := slices.IndexFunc(p.Bundles, func(b Bundle) bool { return b.First == bundles[0].First })
	return p.checkBundles(net, bundles, p.bundleLeaves()[first:][:len(bundles)])
}

// Foresee builds the tree of answers for the usual case, in which every row is acknowledged for this cycle. Only its first call does anything.
func (p *Prepared) Foresee(cycle uint64) {
	p.foreseeing.Do(func() {
		for i := range p.Rows {
			if p.Rows[i].OneSided() {
				return
			}
		}
		p.foreseen = cycle
		p.allSaved = p.buildTree(func(int) protocol.Answer { return protocol.Answer{Cycle: cycle} })
	})
}

// treeOf returns the tree over the answers to the batch's rows.
func (p *Prepared) treeOf(answers []protocol.Answer) protocol.Tree {
	usual := protocol.Answer{Cycle: answers[0].Cycle}
	if !slices.ContainsFunc(answers, func(a protocol.Answer) bool { return a != usual }) {
		p.Foresee(usual.Cycle)
		if p.allSaved != nil && p.foreseen == usual.Cycle {
			return p.allSaved
		}
	}
	return p.buildTree(func(row int) protocol.Answer { return answers[row] })
}

func (p *Prepared) buildTree(answer func(row int) protocol.Answer) protocol.Tree {
	var o protocol.Obligation
	bundles, leaves := p.Bundles, p.bundleLeaves()
	return protocol.NewTree(protocol.AnswerLeaves(len(p.Rows), func(row int) (*protocol.Obligation, protocol.Answer) {
		p.Rows[row].spellSigned(p.net, &o)
		if o.FromVenue() {
			if row >= bundles[0].First+bundles[0].Count {
				bundles = bundles[1:]
				leaves = leaves[1:]
			}
			o.Salt = protocol.SaltOf(leaves[0][row-bundles[0].First])
		}
		return &o, answer(row)
	}))
}

// TakePreparedFrom has the shard ask for each batch that it is about to answer. The source returns nil for one that it does not have.
func (s *Shard) TakePreparedFrom(source func(batch protocol.Hash) *Prepared) *Shard {
	s.answering.source = source
	return s
}

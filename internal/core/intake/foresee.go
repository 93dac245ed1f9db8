package intake

import (
	"slices"

	"korvane.example/korvane/protocol"
)

// A foresight is the tree of a batch's answers for the usual case, in which every row is acknowledged for one cycle.
type foresight struct {
	tried bool
	cycle uint64
	// levels lacks the lowest so many of the tree's. It is nil if many rows are one-sided, since their answers cannot be foreseen.
	levels  protocol.Tree
	lacking int
}

// lackedByPeers is how many levels are not kept of another authority's batch. That leaves an eighth of the hashes.
const lackedByPeers = 3

// fewAmong reports whether it is cheaper to change so many leaves of a tree than to build it.
func fewAmong(some, rows int) bool { return some <= rows/4 }

// Foresee builds the tree of answers for the usual case, in which every row is acknowledged for this cycle. Only its first call does anything.
func (p *Prepared) Foresee(cycle uint64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.foresee(cycle, 0)
}

// ForeseeRoot is Foresee for an authority that will only sign the answers, and prove none. [Answered.Tree] may then be nil.
func (p *Prepared) ForeseeRoot(cycle uint64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.foresee(cycle, lackedByPeers)
}

func (p *Prepared) foresee(cycle uint64, lacking int) {
	if !p.tried && fewAmong(len(p.sides.slots), p.Len()) {
		usual := &protocol.Answer{Cycle: cycle}
		p.levels = protocol.NewTree(p.takeSheet().finish(lacking, func(int) *protocol.Answer { return usual }))
		p.cycle = cycle
		p.lacking = lacking
	}
	p.tried = true
}

// treeOf returns the root of the tree over the answers to the batch's rows, and the tree unless only its root was foreseen.
// All but the unusual rows are acknowledged for a cycle.
func (p *Prepared) treeOf(answers []protocol.Answer, cycle uint64, unusual []int) (protocol.Tree, protocol.Hash) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if fewAmong(len(unusual), p.Len()) {
		p.foresee(cycle, 0)
	}
	p.tried = true
	if p.levels != nil && p.cycle == cycle {
		if places, rows := p.around(unusual); fewAmong(len(places), len(p.levels[0])) || len(places) == 1 {
			tree := p.levels.With(places, p.hashesOver(answers, rows))
			if p.lacking > 0 {
				return nil, tree.Head().Root
			}
			return tree, tree.Head().Root
		}
	}
	usual := &protocol.Answer{Cycle: cycle}
	tree := protocol.NewTree(p.takeSheet().finish(0, func(row int) *protocol.Answer {
		if len(unusual) == 0 || unusual[0] != row {
			return usual
		}
		unusual = unusual[1:]
		return &answers[row]
	}))
	return tree, tree.Head().Root
}

// around returns the places in the lowest level that is kept which lie above some rows, and all the rows below those.
func (p *Prepared) around(some []int) (places, rows []int) {
	for _, row := range some {
		if place := row >> p.lacking; len(places) == 0 || places[len(places)-1] != place {
			places = append(places, place)
			for below := place << p.lacking; below < min((place+1)<<p.lacking, p.Len()); below++ {
				rows = append(rows, below)
			}
		}
	}
	return places, rows
}

// hashesOver returns the hashes for those places.
func (p *Prepared) hashesOver(answers []protocol.Answer, rows []int) []protocol.Hash {
	if len(rows) == 0 {
		return nil
	}
	number := func(i int) int { return rows[i] }
	w := p.newSheet(len(rows), number)
	w.fillLeaves(p.Bundles, number)
	return w.finish(p.lacking, func(i int) *protocol.Answer { return &answers[rows[i]] })
}

// finish returns the level of the tree that lies so far above the answers to the sheet's rows, and gives the sheet back. It must have its leaves.
func (w *worksheet) finish(height int, answer func(i int) *protocol.Answer) []protocol.Hash {
	defer worksheets.Put(w)
	// A row's salt is the start of its leaf in the bundle, and is read before the leaf of its answer takes that place.
	w.spelling.AnswerLeaves(w.hashes, func(i int) (*protocol.Answer, *protocol.Salt) { return answer(i), (*protocol.Salt)(w.hashes[i][:]) })
	return slices.Clone(protocol.SubtreeRoots(w.hashes, height))
}

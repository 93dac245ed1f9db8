package replica

import (
	"fmt"
	"slices"
	"sync"

	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/protocol"
)

// evidencePerSigner bounds what is kept. One item of evidence is enough to prove an equivocation.
const evidencePerSigner = 8

// An evidenceFile keeps contradictory signatures across restarts.
type evidenceFile struct {
	path string

	mu      sync.Mutex
	kept    []protocol.Evidence
	against [protocol.Nodes][]protocol.Slot
}

func openEvidence(path string, net *protocol.Network) *evidenceFile {
	f := &evidenceFile{path: path}
	data, _ := readSealed(path) // there is usually none, and peers have seen the same lies
	kept, _ := wire.Parse(data, func(r *wire.Reader) []protocol.Evidence { return wire.List(r, 1, protocol.ReadEvidence) })
	for _, e := range kept {
		if !f.add(e, net.Equivocators(e)) {
			f.kept = append(f.kept, e) // It is against a node that has since been replaced.
		}
	}
	return f
}

// forgive makes room for evidence against a seat's new holder.
func (f *evidenceFile) forgive(seat protocol.NodeID) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.against[seat] = nil
}

// add reports whether the evidence was worth keeping.
func (f *evidenceFile) add(e protocol.Evidence, equivocators []protocol.NodeID) (kept bool) {
	for _, equivocator := range equivocators {
		if slots := f.against[equivocator]; len(slots) < evidencePerSigner && !slices.Contains(slots, e.A.Claim.Slot) {
			f.against[equivocator], kept = append(slots, e.A.Claim.Slot), true
		}
	}
	if kept {
		f.kept = append(f.kept, e)
	}
	return kept
}

// Report keeps evidence, and tells the operator.
func (n *Node) Report(evidence ...protocol.Evidence) {
	for _, e := range evidence {
		equivocators, f := n.Net().Equivocators(e), n.evidence
		f.mu.Lock()
		if f.add(e, equivocators) {
			n.Log.Error("contradictory signatures", "equivocators", fmt.Sprint(equivocators), "slot", e.A.Claim.Slot.String())
			if err := writeSealed(f.path, wire.AppendList(nil, f.kept, protocol.Evidence.Append)); err != nil {
				n.Fatal(err)
			}
		}
		f.mu.Unlock()
		if slices.Contains(equivocators, n.ID) {
			n.Fatal(fmt.Errorf("this node's %s contradicts its group: its state or its program differs from theirs", e.A.Claim.Slot))
		}
	}
}

// Evidence returns the contradictory signatures that this node has seen.
func (n *Node) Evidence() []protocol.Evidence {
	n.evidence.mu.Lock()
	defer n.evidence.mu.Unlock()
	return slices.Clone(n.evidence.kept)
}

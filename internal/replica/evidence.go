package replica

import (
	"fmt"
	"path/filepath"
	"slices"
	"sync"

	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/protocol"
)

// evidencePerSigner bounds what is kept. One item of evidence is enough to prove an equivocation.
const evidencePerSigner = 8

// An EvidenceFile keeps contradictory signatures across restarts.
type EvidenceFile struct {
	*Self
	path string

	mu      sync.Mutex
	kept    []protocol.Evidence
	against [protocol.Nodes][]protocol.Slot
}

func openEvidence(self *Self) (*EvidenceFile, error) {
	f := &EvidenceFile{Self: self, path: filepath.Join(self.Config.DataDir, "evidence")}
	// There is usually none. If it is damaged, peers have seen the same lies.
	kept, err := loadSealed(f.path, self.Log, func(r *wire.Reader) []protocol.Evidence { return wire.List(r, 1, protocol.ReadEvidence) })
	if err != nil {
		return nil, err
	}
	for _, e := range kept {
		if !f.add(e, self.Net().Equivocators(e)) {
			f.kept = append(f.kept, e) // It is against a node that has since been replaced.
		}
	}
	return f, nil
}

// recount counts only the evidence against a seat's present holder. Every start acts on all handovers
// again, so that holder may have equivocated since the handover that calls for this. So may any other node,
// and what was signed in the new epoch could not be verified if this node started without that handover.
func (f *EvidenceFile) recount(seat protocol.NodeID) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.against[seat] = nil
	for _, e := range f.kept {
		for _, equivocator := range f.Net().Equivocators(e) {
			f.charge(equivocator, e.A.Claim.Slot)
		}
	}
}

// charge notes a slot in which a seat's holder has equivocated, and reports whether that is news for which there is room.
func (f *EvidenceFile) charge(seat protocol.NodeID, slot protocol.Slot) bool {
	if len(f.against[seat]) == evidencePerSigner || slices.Contains(f.against[seat], slot) {
		return false
	}
	f.against[seat] = append(f.against[seat], slot)
	return true
}

// add reports whether the evidence was worth keeping.
func (f *EvidenceFile) add(e protocol.Evidence, equivocators []protocol.NodeID) (kept bool) {
	for _, equivocator := range equivocators {
		if f.charge(equivocator, e.A.Claim.Slot) {
			kept = true
		}
	}
	if kept {
		f.kept = append(f.kept, e)
	}
	return kept
}

// Report keeps evidence, and tells the operator.
func (f *EvidenceFile) Report(evidence ...protocol.Evidence) {
	for _, e := range evidence {
		f.mu.Lock()
		equivocators := f.Net().Equivocators(e) // With the lock held, so that no recount comes between this and the charge.
		if f.add(e, equivocators) {
			f.Log.Error("contradictory signatures", "equivocators", fmt.Sprint(equivocators), "slot", e.A.Claim.Slot.String())
			if err := writeSealed(f.path, wire.AppendList(nil, f.kept, protocol.Evidence.Append)); err != nil {
				f.Fatal(err)
			}
		}
		f.mu.Unlock()
		if slices.Contains(equivocators, f.ID) {
			f.Fatal(fmt.Errorf("this node's %s contradicts its group: its state or its program differs from theirs", e.A.Claim.Slot))
		}
	}
}

// List returns the contradictory signatures that this node has seen.
func (f *EvidenceFile) List() []protocol.Evidence {
	f.mu.Lock()
	defer f.mu.Unlock()
	return slices.Clone(f.kept)
}

// count returns how many equivocations of a seat's holder are proved.
func (f *EvidenceFile) count(seat protocol.NodeID) int {
	f.mu.Lock()
	defer f.mu.Unlock()
	return len(f.against[seat])
}

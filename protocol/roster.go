package protocol

import (
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/protocol/edsig"
)

// A Transition is what the outgoing roster signs to end its epoch: the change of a seat, and the history so far.
// Each names the one before, so the latest that a reader knows fixes them all, whatever retired keys sign later.
type Transition struct {
	Change ReplaceNode
	// Recovery, unless it is nil, stands in the place of Change.
	Recovery *Recovery
	// Lineage is the encoded changes that lead from the genesis to the key of the issuer who has consented, if there are any.
	Lineage string
	// Previous is the root of the previous handover's claim, or zero.
	Previous Hash
	// Commits is the accumulator of all proposals committed so far, in order of cycle.
	Commits TreeHead
	// Amendments is the accumulator of all amendments so far, in order.
	Amendments TreeHead
}

// Append appends the transition's encoding.
func (t Transition) Append(b []byte) []byte {
	b = append(b, t.Lineage...)
	if t.Recovery != nil {
		b = t.Recovery.Append(b)
	} else {
		b = t.Change.Append(b)
	}
	return t.Amendments.Append(t.Commits.Append(append(b, t.Previous[:]...)))
}

// Seats lists the seats that change hands, which are all of one group, with their new holders.
func (t Transition) Seats() []ReplaceNode {
	if t.Recovery != nil {
		return t.Recovery.seats()
	}
	return []ReplaceNode{t.Change}
}

func (t Transition) keys() (keys []Key) {
	for _, seat := range t.Seats() {
		keys = append(keys, seat.Info.keys()...)
	}
	return keys
}

func (t Transition) group() Group { return t.Seats()[0].Node.Group() }

// RecoversCouncil reports whether it is both ledgers that sign the transition.
func (t Transition) RecoversCouncil() bool { return t.Recovery != nil && t.Recovery.Group == Council }

// TransitionOf begins the transition for a ReplaceNode or a Recovery, as far as a configuration version knows it.
func (n *Network) TransitionOf(change Change) (t Transition) {
	t.set(change)
	t.Lineage = n.lineage(t.group(), change)
	t.Amendments = n.AmendmentsHead()
	return t
}

func (t *Transition) set(change Change) {
	switch c := change.(type) {
	case ReplaceNode:
		t.Change = c
	case Recovery:
		t.Recovery = &c
	}
}

// ReadTransition undoes Append.
func ReadTransition(r *wire.Reader) (t Transition) {
	t.Lineage = readLineage(r)
	t.set(ReadSeatChange(r))
	t.Previous = r.Hash()
	t.Commits = ReadTreeHead(r)
	t.Amendments = ReadTreeHead(r)
	return t
}

// Claim returns what the outgoing roster signs to begin an epoch.
func (t Transition) Claim(epoch uint32) Claim {
	return TreeOf([][]byte{t.Append(nil)}).Claim(Slot{Kind: NewRoster, Number: uint64(epoch)})
}

// ReadSeatChange undoes the Append of a ReplaceNode or a Recovery.
func ReadSeatChange(r *wire.Reader) Change {
	tag := nextTag(r)
	c := readChange(r)
	r.Require(!r.Failed() && (tag == tagReplaceNode || tag == tagRecovery) && c.check() == nil)
	return c
}

// A Handover begins an epoch. It is signed by the council of the epoch before, or if it recovers that by both ledgers, so
// anyone who has the genesis can follow the handovers to the present roster.
type Handover struct {
	Attestation Attestation
	Transition
}

// Append appends the handover's encoding.
func (h Handover) Append(b []byte) []byte { return h.Transition.Append(h.Attestation.Append(b)) }

// ReadHandover undoes Append.
func ReadHandover(r *wire.Reader) Handover {
	return Handover{
		Attestation: ReadAttestation(r),
		Transition:  ReadTransition(r),
	}
}

// ReadHandovers takes a list of all the handovers from the genesis to some epoch.
func ReadHandovers(r *wire.Reader) []Handover {
	var epoch uint32
	return wire.List(r, 64, func(r *wire.Reader) Handover {
		h := ReadHandover(r)
		r.Require(h.Attestation.Epoch == epoch)
		epoch++
		return h
	})
}

// MarshalText implements encoding.TextMarshaler.
func (h Handover) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, h.Append(nil)), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (h *Handover) UnmarshalText(text []byte) error {
	data, err := hex.AppendDecode(nil, text)
	if err == nil {
		*h, err = wire.Parse(data, ReadHandover)
	}
	return err
}

// A Roster says who holds each seat in one epoch. It never changes.
type Roster struct {
	// Epoch counts the handovers since the genesis.
	Epoch uint32

	nodes      [Nodes]NodeInfo
	since      [Nodes]uint32
	attestKeys [Nodes]*edsig.PublicKey
	lineages   [len(Groups)]string // of each group's last handover
	recovered  [len(Groups)]uint32
	handover   Handover
	before     *Roster
}

// Node describes the holder of a seat.
func (r *Roster) Node(id NodeID) NodeInfo { return r.nodes[id] }

// Since returns the epoch in which the holder of a seat took it.
func (r *Roster) Since(id NodeID) uint32 { return r.since[id] }

// HandoverRoot returns what the next handover must name as Previous.
func (r *Roster) HandoverRoot() Hash { return r.handover.Attestation.Claim.Root }

// Amendments returns the accumulator of the amendments that came before the roster's handover.
func (r *Roster) Amendments() TreeHead { return r.handover.Amendments }

// Keeps reports whether a seat has the same holder in both rosters.
func (r *Roster) Keeps(other *Roster, id NodeID) bool { return r.nodes[id] == other.nodes[id] }

// lists reports whether a node has held a key, in this epoch or before.
func (r *Roster) lists(k Key) bool {
	for ; r != nil; r = r.before {
		if slices.ContainsFunc(r.nodes[:], func(n NodeInfo) bool { return k == n.AttestKey || k == n.VoteKey || k == n.LinkKey }) {
			return true
		}
	}
	return false
}

// rosters is the chain of rosters as far as it is known. But for [Network.Follow] it only ever grows, and
// what it says of an epoch never changes, so all who share it can rely on it.
type rosters struct {
	mu    sync.Mutex // is held to add one
	known atomic.Pointer[[]*Roster]
	// countersigned is the latest countersignature that is known.
	countersigned atomic.Pointer[Attestation]
	moves         [Nodes]atomic.Pointer[[]knownMove] // the latest of each seat's last two holders
}

func newRosters(first *Roster) *rosters {
	r := new(rosters)
	r.known.Store(&[]*Roster{first})
	return r
}

// Roster returns the latest roster that is known.
func (n *Network) Roster() *Roster {
	known := *n.rosters.known.Load()
	return known[len(known)-1]
}

// RosterOf returns an epoch's roster, if that is known.
func (n *Network) RosterOf(epoch uint32) (*Roster, bool) {
	if known := *n.rosters.known.Load(); uint64(epoch) < uint64(len(known)) {
		return known[epoch], true
	}
	return nil, false
}

// Epoch returns the latest epoch that is known.
func (n *Network) Epoch() uint32 { return n.Roster().Epoch }

// Node describes the latest known holder of a seat.
func (n *Network) Node(id NodeID) NodeInfo { return n.Roster().nodes[id] }

// HandoversAfter returns the known handovers that follow an epoch, oldest first.
func (n *Network) HandoversAfter(epoch uint32) (handovers []Handover) {
	for _, r := range *n.rosters.known.Load() {
		if r.Epoch > epoch {
			handovers = append(handovers, r.handover)
		}
	}
	return handovers
}

// ErrUnknownEpoch means that a handover has yet to be learned.
var ErrUnknownEpoch = errors.New("the roster of that epoch is not known")

// CheckHandover verifies a handover under the roster that it ends, which must be known.
func (n *Network) CheckHandover(h Handover) error {
	a := h.Attestation
	if a.Claim != h.Claim(a.Epoch+1) || h.Recovery == nil && h.Change.check() != nil || h.Recovery != nil && h.Recovery.check() != nil {
		return ErrWrongClaim
	}
	verify := n.Verify
	if h.RecoversCouncil() {
		verify = func(a Attestation) error { return n.verifyWitnesses(a, Ledgers[:]...) }
	}
	outgoing, known := n.RosterOf(a.Epoch)
	if !known {
		return ErrUnknownEpoch
	}
	if err := verify(a); err != nil {
		return err
	}
	return n.checkTransition(outgoing, h.Transition)
}

func (n *Network) checkTransition(outgoing *Roster, t Transition) error {
	// The amendment was checked likewise. This holds even against a corrupt council.
	issuer, err := n.issuerBy(t.group(), t.Lineage)
	switch {
	case err != nil || !strings.HasPrefix(t.Lineage, outgoing.lineages[t.group()]):
		err = errors.New("it does not show the issuer's key")
	case t.Recovery != nil:
		err = t.Recovery.checkConsent(n, issuer)
	default:
		err = n.checkConsent(t.Change, issuer)
	}
	if err != nil {
		return err
	}
	if t.Previous != outgoing.HandoverRoot() {
		return errors.New("it follows another handover than the one that is known")
	}
	keys := t.keys()
	for i, k := range keys {
		if _, err := edsig.ParsePublicKey(k[:]); err != nil || outgoing.lists(k) || slices.Contains(keys[:i], k) {
			return fmt.Errorf("the key %x is no good, or has been used before", k)
		}
	}
	return nil
}

// WithoutHandovers returns the same network, knowing only the first roster. What either learns does not affect the other.
func (n *Network) WithoutHandovers() *Network {
	first, _ := n.RosterOf(0)
	apart := *n
	apart.rosters = newRosters(first)
	return &apart
}

// Learn verifies handovers, oldest first, and adds the rosters that are new. Every configuration
// version of the network then knows them.
func (n *Network) Learn(handovers ...Handover) error {
	return n.learnAll(handovers, func(Handover) bool { return false })
}

func (n *Network) learnAll(handovers []Handover, supersedes func(Handover) bool) error {
	for _, h := range handovers {
		if err := n.learn(h, supersedes); err != nil {
			return fmt.Errorf("the handover to epoch %d: %w", h.Attestation.Claim.Number, err)
		}
	}
	return nil
}

func (n *Network) learn(h Handover, supersedes func(Handover) bool) error {
	if err := n.CheckHandover(h); err != nil {
		return err
	}
	n.rosters.mu.Lock()
	defer n.rosters.mu.Unlock()
	if outgoing, ok := n.RosterOf(h.Attestation.Epoch); !ok || outgoing.HandoverRoot() != h.Previous {
		return ErrUnknownEpoch // It has been superseded since the check.
	}
	if known, ok := n.RosterOf(h.Attestation.Epoch + 1); ok && known.HandoverRoot() == h.Attestation.Claim.Root {
		return nil
	} else if ok && !supersedes(h) {
		return errors.New("another is known already, so five keys of the roster before it have equivocated")
	}
	known := (*n.rosters.known.Load())[:h.Attestation.Epoch+1]
	next := *known[len(known)-1]
	next.Epoch++
	next.handover = h
	next.lineages[h.group()] = h.Lineage
	next.before = known[len(known)-1]
	if h.Recovery != nil {
		next.recovered[h.group()] = next.Epoch
	}
	for _, c := range h.Seats() {
		next.nodes[c.Node] = c.Info
		next.since[c.Node] = next.Epoch
		next.attestKeys[c.Node], _ = edsig.ParsePublicKey(c.Info.AttestKey[:]) // It has been checked.
	}
	n.rosters.known.Store(new(append(known[:len(known):len(known)], &next)))
	return nil
}

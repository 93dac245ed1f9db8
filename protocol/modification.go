package protocol

import (
	"fmt"

	"korvane.example/korvane/internal/base/wire"
)

// MaxModifications is how many obligations one member may modify in a cycle. Each shard has an equal
// part, and each part of a shaped trade counts. A further change to the same trade counts again.
const MaxModifications = 1 << 16

// Conditions are what one party has last asked of a saved trade. At version 0 it has asked nothing.
// Each party has its own versions, so neither can keep the other's changes from being taken.
type Conditions struct {
	Version uint64 `json:"version,omitzero,string"`
	// Hold keeps every cycle from trying the trade. Only one that was matched from sides, or has MayHold, can be held.
	Hold bool `json:"hold,omitzero"`
	// Urgent lets the trade take the place of the party's other debits of the same account.
	Urgent bool `json:"urgent,omitzero"`
}

// Modification returns the row, not yet signed, by which a party replaces the version that is named in
// the conditions with their Hold and Urgent. The reference has the form of a trade id. It tells a retry
// from another row that names the same version, so each modification should have a new one.
func (id *Identity) Modification(from Party, reference string, c Conditions) Obligation {
	return Obligation{Identity: *id, Side: Side{From: from, Reference: reference, Modify: true, Replaces: c.Version, Hold: c.Hold, Urgent: c.Urgent}}
}

// checkModification is checkForm for a row that has any of a modification's fields.
func (s Side) checkModification(tradeID string, cancel, bare bool) Reason {
	switch {
	case !s.Modify || s.Withdraw || s.Tolerance != 0 || s.FirstCycle != 0 || cancel || !bare:
		return BadModification
	case !validName(s.Reference), !validName(tradeID) && !IsPairID(tradeID):
		return BadID
	}
	return OK
}

// ReleaseHolds ends every hold that a member has made before the cut, as after the theft of its key.
type ReleaseHolds struct{ Member string }

// Append implements Change.
func (c ReleaseHolds) Append(b []byte) []byte {
	return appendFramed(b, tagReleaseHolds, wire.AppendBytes(nil, c.Member))
}

func readReleaseHolds(r *wire.Reader) ReleaseHolds { return ReleaseHolds{Member: r.Text()} }

// String implements Change.
func (c ReleaseHolds) String() string {
	return fmt.Sprintf("End every hold that the member %+q has when this is enacted. The next cycle tries those trades, unless the member holds them again.", c.Member)
}

func (c ReleaseHolds) check() error { return checkName(c.Member) }

func (c ReleaseHolds) apply(n *Network) error {
	m, ok := n.Member(c.Member)
	if !ok {
		return fmt.Errorf("%+q is no member", c.Member)
	}
	n.holdsReleased.set(n.ConfigVersion, m, n.Since)
	return nil
}

// HoldsReleased returns the cycle from which a motion has last ended a member's holds, or zero.
func (n *Network) HoldsReleased(m Member) uint64 { return n.holdsReleased.entries[m] }

// HoldsEndingIn returns the parties to a trade whose holds end as a cycle of this configuration version opens.
func (n *Network) HoldsEndingIn(cycle uint64, buyer, seller Member) (parties Party) {
	if n.HoldsReleased(buyer) == cycle {
		parties |= BuyerParty
	}
	if n.HoldsReleased(seller) == cycle {
		parties |= SellerParty
	}
	return parties
}

// ModificationsSearched is how many versions of a trade's conditions a search by reference covers.
const ModificationsSearched = 16

// A FoundModification has the version that it replaced, and the first cycle that heeds it. That is 0 if none was found.
type FoundModification struct{ Replaces, Cycle uint64 }

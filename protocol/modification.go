package protocol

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

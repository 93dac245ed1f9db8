package replica

import "os"

// LateDesign picks one of the designs that are being compared. It is "cut" if ledgers tell their balances when they
// hear the cut, "every" if they tell every change at once, "commit" if the pause lasts until the commit, and empty otherwise.
var LateDesign = os.Getenv("KORVANE_LATE_DESIGN")

// OnCut has a ledger replica told of each cut that five authorities have voted for.
func (at *Attester) OnCut(hear func(cycle uint64)) { at.onCut = hear }

//go:build long

package upgrade

import "testing"

// These are large enough to take the same paths under the limits of a real network.
func TestNettingChoosesAsEachReleaseDidInLargeBooks(t *testing.T) {
	wantOldDigests(t, map[string]oldMarket{
		"large-peeled":  {members: 600, securities: 3000, trades: 300_000, cash: 100, bonds: 100, emptied: 100, urgent: 500, struck: 500},
		"large-drafted": {members: 600, securities: 3000, trades: 400_000, cash: 100, bonds: 100, emptied: 100, urgent: 500, drafts: 2},
		"brief-contest": {members: 600, securities: 3000, trades: 40_000, cash: 50, bonds: 90},
	})
}

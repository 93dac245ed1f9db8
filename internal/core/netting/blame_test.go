package netting

import (
	"slices"
	"testing"

	"korvane.example/korvane/protocol"
)

// The test stands in for a bug in an earlier stage.
func TestAnObligationLeftOutForNoReasonStopsNothing(t *testing.T) {
	m := market{
		due:  []Obligation{{Buyer: 0, Seller: 1, Security: 1, Quantity: 1, Cash: 1}},
		held: map[protocol.Account]int64{protocol.AccountOf(0, protocol.Cash): 1, protocol.AccountOf(1, 1): 1},
	}
	b := m.open(Limits{}).large
	f := &fitting{largeBook: b, Request: m.request(ByObligation), out: slices.Clone(b.struck), spent: make([]bool, b.members())}
	f.stand()
	var e entry
	f.load(0, &e)
	f.leaveOut(&e)
	if shortfalls, _ := f.blame(f.lackingAccount); !slices.Equal(shortfalls, []Shortfall{{Index: 0}}) {
		t.Errorf("the shortfalls are %+v, and nobody should be blamed", shortfalls)
	}
}

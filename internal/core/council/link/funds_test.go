package link

import (
	"slices"
	"testing"

	"korvane.example/korvane/protocol"
)

func TestReceiptsCannotGrowTheFundsPastTheirLimit(t *testing.T) {
	balances := func(asset protocol.Asset, amount int64) (legs []protocol.Leg) {
		for m := range protocol.Member(100) {
			legs = append(legs, protocol.Leg{Account: protocol.AccountOf(m, asset), Amount: amount})
		}
		return legs
	}
	const limit = 150
	var f Funds
	for asset := protocol.Asset(1); asset <= 10; asset++ {
		f.Set(balances(asset, 1), limit)
	}
	if got := len(f.Legs()); got != limit {
		t.Errorf("the table has %d accounts", got)
	}
	f.Set(balances(protocol.Cash, 1), limit)
	if !slices.Equal(f[protocol.Cash], balances(protocol.Cash, 1)) {
		t.Error("one ledger's accounts crowd out the other's")
	}
	f.Set(balances(1, 0), limit)
	if cap(f[1]) > 0 {
		t.Errorf("emptied accounts keep room for %d", cap(f[1]))
	}
}

func TestALongMoveIsTheSumOfItsLegs(t *testing.T) {
	var held, legs []protocol.Leg
	// One asset has more accounts than a core takes at a time.
	for asset, members := range []protocol.Member{70_000, 0, 3, 20_000, 20_000, 5} {
		for m := range members {
			account := protocol.AccountOf(m, protocol.Asset(asset))
			if m%3 > 0 && asset < 5 {
				held = append(held, protocol.Leg{Account: account, Amount: int64(m % 3)})
			}
			legs = append(legs, protocol.Leg{Account: account, Amount: 7})
			if m%3 > 0 && asset < 5 {
				legs[len(legs)-1].Amount = -1
			}
		}
	}
	f := FundsOf(held)
	f.Move(legs)
	if want, _ := protocol.AddLegs(held, legs); !slices.Equal(f.Legs(), want) {
		t.Errorf("it leaves %d accounts, where %d are due, or other amounts", len(f.Legs()), len(want))
	}
}

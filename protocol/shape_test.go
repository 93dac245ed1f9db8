package protocol

import (
	"math"
	"math/big"
	"slices"
	"testing"

	"pgregory.net/rapid"
)

func TestPartsAddUpAtTheTradesPrice(t *testing.T) {
	amount := rapid.OneOf(rapid.Uint64Range(1, 40), rapid.Uint64Range(1, math.MaxInt64), rapid.Uint64Range(math.MaxInt64-40, math.MaxInt64))
	product := func(a, b uint64) *big.Int { return new(big.Int).Mul(big.NewInt(int64(a)), big.NewInt(int64(b))) }
	rapid.Check(t, func(t *rapid.T) {
		asked := rapid.IntRange(0, 300).Draw(t, "parts")
		whole := Terms{ISIN: bond, Quantity: amount.Draw(t, "quantity"), Cash: amount.Draw(t, "cash")}.Shaped(asked)
		parts := whole.Parts()
		if !whole.validShape() || len(parts) != whole.PartCount() || len(parts) > max(1, min(asked, MaxParts)) {
			t.Fatalf("%+v has the parts %v", whole, parts)
		}
		if larger := (Terms{Quantity: whole.Quantity, Cash: whole.Cash, Shape: uint8(len(parts) + 1)}); len(parts) < asked && larger.validShape() {
			t.Fatalf("%+v could have had another part", whole)
		}
		left := whole
		for i, part := range parts {
			off := product(part.Cash, whole.Quantity)
			off.Sub(off, product(whole.Cash, part.Quantity))
			switch {
			case part.Quantity < 1 || part.Cash < 1 || part.Quantity > left.Quantity || part.Cash > left.Cash || part.ISIN != bond || part.Shape != 0:
				t.Fatalf("%+v has the part %+v", whole, part)
			case i < len(parts)-1 && part.Quantity != left.Quantity/2:
				t.Fatalf("%+v is not half of %d units", part, left.Quantity)
			case off.CmpAbs(big.NewInt(int64(whole.Quantity))) >= 0:
				t.Fatalf("%+v is a cent from the price of %+v", part, whole)
			}
			left.Quantity -= part.Quantity
			left.Cash -= part.Cash
		}
		if left.Quantity != 0 || left.Cash != 0 {
			t.Fatalf("the parts of %+v leave %+v", whole, left)
		}
	})
}

func TestATradeIsDividedIntoAHalfAQuarterAndSoOn(t *testing.T) {
	got := Terms{Quantity: 100, Cash: 1001, Shape: 4}.Parts()
	want := []Terms{{Quantity: 50, Cash: 501}, {Quantity: 25, Cash: 250}, {Quantity: 12, Cash: 120}, {Quantity: 13, Cash: 130}}
	if !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}

// A proof or a trade file can hold terms that nobody has checked.
func TestAnyTermsCanBeDivided(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		terms := Terms{Quantity: rapid.Uint64().Draw(t, "quantity"), Cash: rapid.Uint64().Draw(t, "cash"), Shape: rapid.Uint8().Draw(t, "shape")}
		if parts := terms.Parts(); len(parts) < 1 || len(parts) > MaxParts {
			t.Fatalf("%+v has the parts %v", terms, parts)
		}
	})
}

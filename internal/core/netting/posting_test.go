package netting

import (
	"math/rand/v2"
	"reflect"
	"testing"

	"korvane.example/korvane/protocol"
)

// New securities, new members and wide amounts keep coming, since each makes the tally grow a list that the lanes read.
func TestPostingBesideStoringLeavesTheSameBook(t *testing.T) {
	dice := rand.New(rand.NewPCG(1, 45))
	beside, inTurn := NewTally(Limits{}, nil), NewTally(Limits{}, nil)
	for batch := range 10 * postingRows / 1000 {
		terms := make([]Obligation, 1000)
		for i := range terms {
			buyer := protocol.Member(dice.IntN(10 + batch))
			terms[i] = Obligation{
				Buyer: buyer, Seller: buyer + 1, Security: protocol.Asset(1 + dice.IntN(200+batch/90*500)),
				Quantity: 1 + dice.Int64N(100), Cash: 1 + dice.Int64N(1<<(cashBits+1)),
			}
		}
		beside.Add(terms)
		inTurn.Add(terms)
		inTurn.postAll()
		if last := beside.Len() - 1; beside.Terms(last) != terms[len(terms)-1] {
			t.Fatalf("obligation %d is %v", last, beside.Terms(last))
		}
	}
	beside.Open(nil)
	inTurn.Open(nil)
	if !reflect.DeepEqual(beside.assets, inTurn.assets) {
		t.Error("the accounts differ")
	}
	for position := range uint32(beside.Len()) {
		if got, want := *beside.at(position), *inTurn.at(position); got != want {
			t.Fatalf("row %d is %v, want %v", position, got, want)
		}
	}
}

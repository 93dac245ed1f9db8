package main

import (
	"math/bits"
	"testing"

	"korvane.example/korvane/protocol"
)

// Under other ids, a later release would make every payment again.
func TestTheIDsThatFollowFromTermsNeverChange(t *testing.T) {
	transfer := ledgerPayment{row: protocol.Transaction{Kind: protocol.Transfer, From: "ada", Postings: []protocol.Posting{{Member: "bob", Asset: "CASH", Amount: 100}}}}
	margin := reservationPayment{row: protocol.Request{Action: protocol.Margin, Member: "ada", Beneficiary: "bob", Asset: "CASH", Amount: 100}}
	got := [...]string{idOfTry(transfer, 0), idOfTry(transfer, 1), idOfTry(margin, 0), claimID("X"), oldPaymentID(margin)}
	if want := [...]string{"TERMSDZHD2O27WAIMCVD7CWCJO", "TERMSZSXAJIFTFCN5X25HGGEIT", "TERMSD22LFYY725PSXDVO6F23Z", "X-claim", "TERMSD22LFYY725PSXDVO6F23Z-made"}; got != want {
		t.Errorf("got %q, want %q", got, want)
	}
}

func TestTheFirstOpenTryIsFoundInFewReads(t *testing.T) {
	for first := range 3 {
		for spent := first; spent < 300; spent++ {
			reads := 0
			got, err := firstOpenTry(first, func(number int) (idUse, error) {
				reads++
				switch {
				case number < spent:
					return idSpent, nil
				case number == spent:
					return idPaid, nil
				}
				return idUnused, nil
			})
			if err != nil || got != (try{try: spent, use: idPaid}) || reads > 2*bits.Len(uint(spent-first))+1 {
				t.Fatalf("from %d, with %d spent: %+v in %d reads, %v", first, spent, got, reads, err)
			}
		}
	}
}

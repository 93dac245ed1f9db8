package ledger

import (
	"testing"

	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/internal/lab/sim/cast"
	"korvane.example/korvane/protocol"
)

func TestAPaymentIsPutOffUnlessTheNextReceiptCanNameIt(t *testing.T) {
	l := New(cast.New().Net, protocol.ReserveLedger, machine.Memory{})
	heavy, _ := l.net.Member("ada")
	l.usage.Add(heavy, tracedFloor)
	wantPutOff := func(want [4]bool) {
		t.Helper()
		var got [4]bool
		for i, o := range []protocol.Transaction{{Kind: protocol.Transfer, From: "ada"}, {Kind: protocol.Transfer, From: "bob"}, {Kind: protocol.Mint}, {Kind: protocol.Burn}} {
			got[i] = l.Postponed(&o)
		}
		if got != want {
			t.Errorf("after %d payments, a heavy payer, a light one, a mint and a burn are put off: %v", len(l.trace.Payments), got)
		}
	}
	l.trace.Payments = make([]protocol.PaymentTag, protocol.MaxTracedPayments/2)
	wantPutOff([4]bool{true})
	l.trace.Payments = make([]protocol.PaymentTag, protocol.MaxTracedPayments)
	wantPutOff([4]bool{true, true, true, true})

	receipt := l.carryOut(instruction{steps: []protocol.Step{protocol.Inquiry{}}})
	if !(protocol.ReceiptLimit{Traced: true}).Allows(len(receipt.Items), len(receipt.Items[0])) {
		t.Error("the council would not take a receipt with a full trace")
	}
	wantPutOff([4]bool{})
}

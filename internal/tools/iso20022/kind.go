package iso20022

import (
	"slices"

	"korvane.example/korvane/protocol"
)

// PaymentAlone is the proprietary type of transaction that the service gives a payment free of delivery.
const PaymentAlone = "PFOD"

// The standard writes a payment alone as an instruction against payment with a quantity of zero. A zero by mistake must not
// let the counterparty take the cash for nothing, so its type of transaction must also be one that is no trade.
var (
	freeTypes    = []string{"TRAD", "COLI", "COLO", "PORT", "OWNE", "OWNI", "CLAI", "CORP"}
	paymentTypes = []string{"CLAI", "CORP", "COLI", "COLO", "PAIR", "NETT"}
)

// kind reads whether the instruction is a sale, a free delivery or a payment alone. The network is told nothing more of its type.
func (r *reading) kind(root *node, receives, closes bool) {
	payment := r.require(root, "SttlmTpAndAddtlParams/Pmt", "OTHR")
	free := r.oneOf(payment, "OTHR", "APMT", "FREE") == "FREE"
	parameters := r.require(root, "SttlmParams", "SETR")
	own, code := parameters.find("SctiesTxTp/Prtry"), parameters.find("SctiesTxTp/Cd")
	if !closes {
		r.refuseLoneLeg(code)
	}
	switch {
	case closes && own == nil:
		r.financingKind(parameters, free, receives)
	case free:
		r.Side.Kind = protocol.FreeDelivery
		r.oneOf(r.require(parameters, "SctiesTxTp/Cd", "SETR"), "SETR", freeTypes...)
	case own != nil:
		r.Side.Kind = protocol.PaymentAlone
		r.oneOf(r.require(own, "Id", "SETR"), "SETR", PaymentAlone)
		r.note(own, "Issr", "SchmeNm")
	case slices.Contains(paymentTypes, code.take()):
		r.Side.Kind = protocol.PaymentAlone
	default:
		r.oneOf(r.require(parameters, "SctiesTxTp/Cd", "SETR"), "SETR", "TRAD")
	}
	if code != nil && !closes && code.take() != "TRAD" {
		r.Noted = append(r.Noted, code.path())
	}
	if reason := r.Network.CheckKind(&r.Side.Timing, false); reason != protocol.OK {
		r.refuse(payment, "OTHR", "%s: the network settles only trades against payment until protocol version 4", reason)
	}
}

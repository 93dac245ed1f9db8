package iso20022

import (
	"cmp"
	"time"

	"korvane.example/korvane/protocol"
)

// financingCodes has the types of transaction that have a close, by kind and by the party that the account's owner is in the open.
var financingCodes = map[protocol.TradeKind]map[protocol.Party]string{
	protocol.Sale:         {protocol.SellerParty: "REPU", protocol.BuyerParty: "RVPO"},
	protocol.FreeDelivery: {protocol.SellerParty: "SECL", protocol.BuyerParty: "SECB"},
}

// FinancingCode returns the type of transaction that a repo or a loan of bonds is to one of its parties.
func FinancingCode(kind protocol.TradeKind, party protocol.Party) string {
	return financingCodes[kind][party]
}

// SupplementSpace is the namespace of the service's own elements.
const SupplementSpace = "urn:korvane:statement:1"

// closeIn finds the supplement that gives a repo's close. A sese.023 has no element of its own for that.
func closeIn(root *node) *node {
	envelope := root.find("SplmtryData/Envlp")
	if envelope == nil {
		return nil
	}
	for _, child := range envelope.children {
		if child.Name.Space == SupplementSpace && child.Name.Local == "Close" {
			return child
		}
	}
	return nil
}

// financingKind is kind for an instruction with a close, unless it is a loan of cash.
func (r *reading) financingKind(parameters *node, free, receives bool) {
	party := protocol.SellerParty
	if receives {
		party = protocol.BuyerParty
	}
	if free {
		r.Side.Kind = protocol.FreeDelivery
	}
	r.oneOf(r.require(parameters, "SctiesTxTp/Cd", "SETR"), "SETR", FinancingCode(r.Side.Kind, party))
}

// refuseLoneLeg says what a repo lacks that has only its type. Booked as two instructions, one leg could settle without the other.
func (r *reading) refuseLoneLeg(code *node) {
	for _, codes := range financingCodes {
		if text := code.take(); text == codes[protocol.BuyerParty] || text == codes[protocol.SellerParty] {
			r.refuse(code, "SETR", "one instruction gives both legs of a %s: add SplmtryData/Envlp/Close, in the namespace %s", text, SupplementSpace)
		}
	}
}

// closing reads the close, once the other terms have been read.
func (r *reading) closing(root, n *node) {
	o, currency := &r.Side, r.Network.Currency
	r.note(root, "SplmtryData/PlcAndNm")
	when := n.find("Time")
	if when == nil {
		when = r.require(n, "Date", "DDAT")
		o.CloseMS = uint64(max(1, r.date(when, "DDAT", time.DateOnly).Midnight().UnixMilli()))
	} else if t, err := time.Parse(time.RFC3339, when.take()); err == nil && t.UnixMilli() > 0 && t.Nanosecond()%int(time.Millisecond) == 0 {
		o.CloseMS = uint64(t.UnixMilli())
	} else {
		r.refuse(when, "DDAT", "%.40q is not a time with its zone, such as 2027-01-04T15:00:00Z", when.take())
	}
	lastDay := n.find("LastDay")
	if lastDay != nil {
		o.CloseLastDay = r.date(lastDay, "DDAT", time.DateOnly)
	}
	if o.Kind.HasCash() {
		cash := r.require(n, "Cash", "DMON")
		r.inCurrency(cash, "NCRR")
		o.CloseCash = r.whole(cash, "DMON", currency.MajorUnit(), 1, currency.Format(1))
	} else if cash := n.find("Cash"); cash != nil {
		r.zero(cash, "DMON", "a loan of bonds moves no cash")
	}
}

// refuseClose refuses a close whose dates the network does not take, and reports whether it has.
func (r *reading) refuseClose(n *node, reason protocol.Reason) bool {
	switch reason {
	case protocol.BadCloseTime:
		r.refuse(cmp.Or(n.find("Time"), n.find("Date")), "DDAT", "%s: it must be after the start of the settlement date, and up to %d days later", reason, protocol.MaxRepoDays)
	case protocol.BadCloseLastDay:
		r.refuse(n.find("LastDay"), "DDAT", "%s: it must be from 1 to %d days after the close", reason, protocol.MaxDays)
	case protocol.KindNotInForce:
		r.refuse(n, "OTHR", "%s: the network settles no repo until protocol version 4", reason)
	default:
		return false
	}
	return true
}

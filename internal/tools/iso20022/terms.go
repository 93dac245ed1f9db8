package iso20022

import (
	"math/big"
	"regexp"
	"strings"
	"time"

	"korvane.example/korvane/protocol"
)

// terms reads what is to be delivered and paid, and when.
func (r *reading) terms(root *node, receives bool) {
	o, currency := &r.Side, r.Network.Currency
	if moment := root.find("TradDtls/TradDt/Dt/DtTm"); moment != nil {
		o.TradeDate = r.date(moment, "DTRD", "2006-01-02T15:04:05")
	} else {
		o.TradeDate = r.date(r.require(root, "TradDtls/TradDt/Dt/Dt", "DTRD"), "DTRD", time.DateOnly)
	}
	r.refuse(root.find("TradDtls/SttlmDt/Dt/DtTm"), "DDAT", "the service settles on a date, and cannot honour a time")
	o.SettlementDate = r.date(r.require(root, "TradDtls/SttlmDt/Dt/Dt", "DDAT"), "DDAT", time.DateOnly)
	r.refuse(root.find("TradDtls/LateDlvryDt/DtTm"), "DDAT", "the service tries a trade until the end of a day, and cannot honour a time")
	if last := root.find("TradDtls/LateDlvryDt/Dt"); last != nil {
		o.LastDay = r.date(last, "DDAT", time.DateOnly)
	}

	security := r.require(root, "FinInstrmId/ISIN", "DSEC")
	o.ISIN = security.take()
	if asset, listed := r.Network.Asset(o.ISIN); !listed || asset == protocol.Cash {
		r.refuse(security, "DSEC", "%.40q is not listed", o.ISIN)
		return
	}
	quantity := r.whole
	if !o.Kind.HasQuantity() {
		quantity = func(n *node, code string, _, _ uint64, _ string) uint64 {
			return r.zero(n, code, "only a trade of the type TRAD delivers against payment")
		}
	}
	if units := root.find("QtyAndAcctDtls/SttlmQty/Qty/Unit"); units != nil {
		o.Quantity = quantity(units, "DQUA", 1, 1, "one unit")
	} else {
		face := r.Network.FaceValue(o.ISIN)
		amount := r.require(root, "QtyAndAcctDtls/SttlmQty/Qty/FaceAmt", "DQUA")
		if amount != nil && amount.attribute("Ccy") != "" {
			r.inCurrency(amount, "DQUA")
		}
		o.Quantity = quantity(amount, "DQUA", currency.MajorUnit(), face, currency.Format(face)+", the face value of one unit")
	}
	if o.Kind.HasCash() || root.find("SttlmAmt") != nil {
		r.cash(root, receives)
	}
}

// cash reads what is to be paid.
func (r *reading) cash(root *node, receives bool) {
	o, currency := &r.Side, r.Network.Currency
	cash := r.require(root, "SttlmAmt/Amt", "DMON")
	r.inCurrency(cash, "NCRR")
	if o.Kind.HasCash() {
		o.Cash = r.whole(cash, "DMON", currency.MajorUnit(), 1, currency.Format(1))
	} else {
		r.zero(cash, "DMON", "a FREE instruction moves no cash")
	}
	way := "CRDT"
	if receives {
		way = "DBIT"
	}
	r.oneOf(r.require(root, "SttlmAmt/CdtDbtInd", "DMON"), "DMON", way)
	if value := root.find("SttlmAmt/ValDt/Dt"); r.date(value, "DDAT", time.DateOnly) != o.SettlementDate {
		r.refuse(value, "DDAT", "the cash moves with the bonds, on the settlement date")
	}
}

func (r *reading) inCurrency(amount *node, code string) {
	if wanted := r.Network.Currency.Code; amount != nil && amount.attribute("Ccy") != wanted {
		r.refuse(amount, code, "its Ccy is %.10q, and the service settles in %s", amount.attribute("Ccy"), wanted)
	}
}

// date returns the day as it is written, in whatever time zone follows it.
func (r *reading) date(n *node, code, layout string) protocol.Date {
	for _, zone := range []string{"", "Z07:00"} {
		if t, err := time.Parse(layout+zone, n.take()); err == nil {
			if date := protocol.Date(t.Year()*10000 + int(t.Month())*100 + t.Day()); date.Valid() {
				return date
			}
		}
	}
	r.refuse(n, code, "%.40q is not written like %s", n.take(), layout)
	return 0
}

var decimal = regexp.MustCompile(`^\+?([0-9]{1,40}(\.[0-9]{0,40})?|\.[0-9]{1,40})$`)

// zero refuses any other amount than 0, and returns that.
func (r *reading) zero(n *node, code, why string) uint64 {
	if text := n.take(); !decimal.MatchString(text) || strings.Trim(text, "+0.") != "" {
		r.refuse(n, code, "%.40q is not zero, and %s", text, why)
	}
	return 0
}

// whole returns a decimal number times a fraction, if that is a whole number from 1 to 2^63-1. It never rounds.
func (r *reading) whole(n *node, code string, numerator, denominator uint64, step string) uint64 {
	text := n.take()
	if !decimal.MatchString(text) {
		r.refuse(n, code, "%.40q is not a decimal number such as 1000.50", text)
		return 0
	}
	number, _ := new(big.Rat).SetString(text)
	number.Mul(number, new(big.Rat).SetFrac(new(big.Int).SetUint64(numerator), new(big.Int).SetUint64(denominator)))
	switch {
	case !number.IsInt():
		r.refuse(n, code, "%s is not a multiple of %s", text, step)
	case number.Sign() == 0 || !number.Num().IsInt64():
		r.refuse(n, code, "%s is zero, or too large", text)
	}
	return number.Num().Uint64()
}

package tradefile

import (
	"errors"
	"strings"

	"korvane.example/korvane/internal/base/textfile"
	"korvane.example/korvane/protocol"
)

// tradeKindNamed has the folded names of the kinds, and what markets call them.
var tradeKindNamed = map[string]protocol.TradeKind{
	"sale": protocol.Sale, "dvp": protocol.Sale,
	"free": protocol.FreeDelivery, "fop": protocol.FreeDelivery, "freeofpayment": protocol.FreeDelivery, "freedelivery": protocol.FreeDelivery,
	"payment": protocol.PaymentAlone, "pfod": protocol.PaymentAlone, "paymentalone": protocol.PaymentAlone,
}

// ParseTradeKind reads the kind of a trade, which is a sale if the text is empty. Its error is to follow the text.
func ParseTradeKind(text string) (protocol.TradeKind, error) {
	kind, known := tradeKindNamed[textfile.Fold(text)]
	if !known && text != "" {
		return protocol.Sale, errors.New("is not sale, free or payment")
	}
	return kind, nil
}

// hasAmount reports whether a trade of some kind has a quantity, or cash.
func hasAmount(kind protocol.TradeKind, c Column) bool {
	return c == Quantity && kind.HasQuantity() || c == Cash && kind.HasCash()
}

// parseTerm is parseAmount for the quantity or the cash. One that the row's kind lacks may be empty, or a zero in any format.
func (r *cellReader) parseTerm(c Column, text, unit string) (uint64, error) {
	if !hasAmount(r.Kind, c) && strings.Trim(text, "0.,-") == "" {
		return 0, nil
	}
	return parseAmount(text, unit)
}

// kindOfSaved returns the kind of a trade in a list of outcomes, which has no column for it. The network has saved no zero without its kind.
func kindOfSaved(t protocol.Terms) protocol.TradeKind {
	switch {
	case t.Cash == 0 && t.Quantity > 0:
		return protocol.FreeDelivery
	case t.Quantity == 0 && t.Cash > 0:
		return protocol.PaymentAlone
	}
	return protocol.Sale
}

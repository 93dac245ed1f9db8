package tradefile

import (
	"slices"
	"strings"

	"korvane.example/korvane/internal/base/textfile"
)

// A Column is one of a CSV file. A file may have them in any order.
type Column int

// The columns. A file must have those from TradeID to Cash, but for one amount if it has TradeKind.
const (
	TradeDate Column = iota
	TradeID
	Buyer
	Seller
	ISIN
	Quantity
	Cash
	Cancel
	BuyerSignature
	SellerSignature
	Shape
	Venue
	SettlementDate
	LastDay
	AcceptBy
	MayHold
	TradeKind
	CloseAt
	CloseLastDay
	CloseCash
	closeMS
	closeDate
	acceptByMS
	currency
	// Only a file of sides has these three.
	Reference
	Tolerance
	Hold
	// Only a list of outcomes has these four.
	part
	parts
	tradeQuantity
	tradeCash
	columns
)

var names = [columns]string{
	"trade_date", "trade_id", "buyer", "seller", "isin", "quantity", "cash", "cancel", "buyer_signature", "seller_signature", "shape", "venue",
	"settlement_date", "last_day", "accept_by", "may_hold", "kind", "close_at", "close_last_day", "close_cash", "close_ms", "close_date",
	"accept_by_ms", "currency", "reference", "tolerance", "hold", "part", "parts", "trade_quantity", "trade_cash",
}

// ColumnNames lists every column that some file may have.
func ColumnNames() []string { return slices.Clone(names[:]) }

// columnNamed has the folded names, and those others that can mean nothing else. Amount, nominal and price are not among
// them, since they may be in other units.
var columnNamed = func() map[string]Column {
	named := map[string]Column{
		"valuedate": SettlementDate, "settledate": SettlementDate, "settlementday": SettlementDate, "intendedsettlementdate": SettlementDate,
		"repurchasedate": closeDate, "closingdate": closeDate, "closetime": CloseAt,
		"tradekind": TradeKind, "qty": Quantity, "ccy": currency, "ref": Reference, "ourref": Reference, "ourreference": Reference,
	}
	for c, name := range names {
		named[textfile.Fold(name)] = Column(c)
	}
	return named
}()

// takes reports whether a file of this kind may have a column, unless it is a list of outcomes.
func (k Kind) takes(c Column) bool {
	switch c {
	case Reference, Tolerance:
		return k != Trades
	case Hold:
		return k.OfSides()
	}
	return c < part
}

// required lists the columns in which every sale needs a value.
func (k Kind) required() []Column {
	if k.OfSides() {
		return []Column{TradeDate, Reference, Buyer, Seller, ISIN, Quantity, Cash}
	}
	return []Column{TradeDate, TradeID, Buyer, Seller, ISIN, Quantity, Cash}
}

// outcomeNotes has the folded names under which a list of outcomes says what became of a trade, in CSV or JSON.
var outcomeNotes = strings.Fields(`cycle state firstcycle reason shortmember shortasset lacked cause reference next buyerreference sellerreference final
	shortfall trieduntil matched heldby`)

// sideNotes is outcomeNotes for a list of sides, which is JSON.
var sideNotes = strings.Fields("state reason code differs expiresms savedas savedcash firstcycle uncompared")

// listsOutcomes reports whether these are the names in a list of outcomes.
func listsOutcomes(header []string) bool {
	has := func(name string) bool {
		return slices.ContainsFunc(header, func(other string) bool { return textfile.Fold(other) == name })
	}
	return has("state") && has("firstcycle")
}
